package check;

import io.oneheap.Heap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** A stream that uses a shared array through a buffer, or in the control by index. */
public class Fill extends InputStream {
  static final class Doc {
    final byte[] data = new byte[1];
    final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    volatile boolean ready;

    synchronized boolean set(int value) {
      data[0] = (byte) value;
      ready = true;
      notifyAll();
      return true;
    }
  }

  /** Has its own monitor around the shared one, and serves two threads. */
  static final class Counter extends InputStream {
    final Doc doc = Kit.root(mode, Doc::new);

    @Override
    public synchronized int read() {
      return 1;
    }

    @Override
    public synchronized int read(byte[] into, int from, int count) {
      synchronized (doc) {
        if (mode.equals("wrap")) {
          ByteBuffer buffer = ByteBuffer.wrap(into);
          buffer.put(0, (byte) (buffer.get(0) + read()));
        } else {
          into[0] += (byte) read();
        }
      }
      return count;
    }

    boolean count() {
      for (int i = 0; i < 25; i++) {
        InputStream stream = this;
        try {
          stream.read(doc.data, 0, 1);
        } catch (IOException e) {
          return false;
        }
      }
      return true;
    }
  }

  private static final List<String> SAVES =
      List.of("monitor", "inner", "lock", "downgrade", "wait", "volatile", "body");
  private static String mode;

  private final String what;
  private final Doc doc;
  private final CountDownLatch done = new CountDownLatch(1);
  private byte[] array;
  private ByteBuffer buffer;

  Fill(String what) {
    this.what = what;
    doc = Kit.root(mode + what, Doc::new);
  }

  public static void main(String[] arguments) {
    mode = arguments[0];
    Kit.main(arguments[1].equals("write") ? Fill::write : Fill::look);
  }

  private static void write() throws Exception {
    Counter counter = new Counter();
    for (var each : List.of(Kit.start(counter::count), Kit.start(counter::count))) {
      Kit.outcome(30, each);
    }
    synchronized (counter.doc) {
      Kit.expect("a synchronized read counts to 50", counter.doc.data[0] == 50);
    }
    for (List<String> names : List.of(List.of("undo", "fresh"), SAVES)) {
      for (String what : names) {
        Fill fill = new Fill(what);
        InputStream stream = fill;
        Kit.start(() -> stream.read(fill.doc.data, 0, 1));
        fill.done.await();
      }
    }
  }

  private static void look() {
    for (String what : SAVES) {
      Doc doc = new Fill(what).doc;
      Kit.expect(what + " saves the byte", doc.data[0] == 7);
    }
  }

  @Override
  public int read() {
    return -1;
  }

  /** Never returns, so the node halts before the call's end could save anything. */
  @Override
  public int read(byte[] into, int from, int count) {
    array = into;
    buffer = mode.equals("wrap") ? ByteBuffer.wrap(into) : null;
    Kit.main(
        () -> {
          use();
          stay();
        });
    return count;
  }

  private void stay() throws InterruptedException {
    done.countDown();
    Thread.sleep(Long.MAX_VALUE);
  }

  private void put(int value) {
    if (buffer == null) {
      array[0] = (byte) value;
    } else {
      buffer.put(0, (byte) value);
    }
  }

  private int get() {
    return buffer == null ? array[0] : buffer.get(0);
  }

  private void use() throws Exception {
    switch (what) {
      case "monitor" -> {
        synchronized (doc) {
          put(7);
        }
      }
      case "inner" -> {
        synchronized (Kit.root(mode + "outer", Doc::new)) {
          synchronized (doc) {
            put(7);
          }
          stay();
        }
      }
      case "lock", "downgrade" -> {
        doc.lock.writeLock().lock();
        if (what.equals("downgrade")) {
          doc.lock.readLock().lock();
        }
        put(7);
        doc.lock.writeLock().unlock();
      }
      case "wait", "volatile" -> {
        synchronized (doc) {
          put(7);
          if (what.equals("wait")) {
            doc.wait(1);
          } else {
            doc.ready = true;
          }
          stay();
        }
      }
      case "body" -> Heap.connect().atomically(List.of(doc), () -> put(7));
      case "undo" -> undo();
      default -> readFresh();
    }
  }

  private void undo() {
    Runnable failing =
        () -> {
          put(2);
          throw new IllegalStateException();
        };
    synchronized (doc) {
      put(1);
      try {
        Heap.connect().atomically(List.of(doc), failing);
      } catch (IllegalStateException e) {
        Kit.expect("only the body is undone", get() == 1 && doc.data[0] == 1);
      }
    }
  }

  private void readFresh() throws Exception {
    Kit.start(() -> doc.set(1)).get();
    synchronized (doc) {
      Kit.expect("it is fresh in a monitor", get() == 1);
    }
    Kit.start(() -> doc.set(2)).get();
    doc.lock.readLock().lock();
    Kit.expect("it is fresh under a read lock", get() == 2);
    doc.lock.readLock().unlock();
    Kit.start(() -> doc.set(3)).get();
    Kit.expect("it is fresh in a body", Heap.connect().atomically(List.of(doc), () -> get() == 3));
    synchronized (doc) {
      doc.ready = false;
      Kit.start(() -> doc.set(4));
      while (!doc.ready) {
        doc.wait();
      }
      Kit.expect("it is fresh after a wait", get() == 4);
    }
  }
}
