package promises.load;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.UnshareableException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicLong;

/** Writes this node's part of the record. judge/Record.java lists the lines. */
final class Journal {
  private static final AtomicLong ids = new AtomicLong();

  private static final ThreadLocal<Boolean> timedCallThrew = ThreadLocal.withInitial(() -> false);

  /** The thread's latest call, until it has an outcome. */
  private static final ThreadLocal<long[]> open = ThreadLocal.withInitial(() -> new long[1]);

  static void open(String file) throws IOException {
    // Any other output inside a block would count as work that the block has set off.
    System.setOut(new PrintStream(new FileOutputStream(file, true)));
  }

  /** Microseconds of CLOCK_MONOTONIC, which all processes of a machine share. */
  static long now() {
    return System.nanoTime() / 1000;
  }

  /** Each line is one write, so that a kill loses none. */
  static void log(Object... words) {
    StringBuilder line = new StringBuilder();
    for (Object word : words) {
      line.append(word).append(' ');
    }
    line.setCharAt(line.length() - 1, '\n');
    if (System.out.checkError()) { // This call also saves the additions that wait.
      throw new UncheckedIOException(new IOException("The record lacks a line"));
    }
    byte[] bytes = line.toString().getBytes();
    System.out.write(bytes, 0, bytes.length);
  }

  static long begin(String kind, String keys) {
    return begin(kind, keys, 0);
  }

  /** Begins a call that may be saved only if the call {@code after} is. */
  static long begin(String kind, String keys, long after) {
    long id = announce(kind, keys, after);
    Section.add(id);
    return open.get()[0] = id;
  }

  /** Records a call that need not be this thread's. */
  static long announce(String kind, String keys, long after) {
    long id = Load.number * 1_000_000_000L + ids.incrementAndGet();
    log("call", id, kind, now(), keys, after);
    return id;
  }

  static long openCall() {
    return open.get()[0];
  }

  static void ok(long id, Object result) {
    end(id, "ok", result);
  }

  static void failed(long id, String why) {
    end(id, "failed", why);
  }

  static void unknown(long id, Throwable e) {
    end(id, "unknown", e.getClass().getSimpleName());
  }

  private static void end(long id, String outcome, Object result) {
    log("done", id, outcome, now(), result);
    if (open.get()[0] == id) {
      open.get()[0] = 0;
    }
  }

  /** Logs an exception, and ends the open call with what the manual says that it means. */
  static void threw(Throwable e, long start, String loop) {
    long id = open.get()[0];
    Throwable reason = Section.reason(e);
    boolean dropped =
        reason instanceof LeaseExpiredException
            || reason instanceof HeapUnavailableException
            || reason instanceof BatchRefusedException
            || reason instanceof UnshareableException;
    if (id != 0) {
      end(id, dropped ? "failed" : "unknown", e.getClass().getSimpleName());
    }
    caught(e, start, loop, id);
  }

  /** Makes a call with a time limit of its own, which may fail sooner than others. */
  static <T, E extends Exception> T timed(Section.Body<T, E> call) throws E {
    timedCallThrew.set(true);
    T result = call.run();
    timedCallThrew.remove();
    return result;
  }

  static void caught(Throwable e, long start, String loop, long id) {
    String message =
        String.valueOf(e.getMessage()).replaceAll("\\s+", " ")
            + (timedCallThrew.get() ? " (timed)" : "");
    timedCallThrew.remove();
    log("threw", Section.reason(e).getClass().getSimpleName(), start, now(), loop, id, message);
    Section.caught(e, id);
    if (!(e instanceof LeaseExpiredException || loop.startsWith("wrong"))) {
      System.err.print(now() + " " + loop + ": ");
      e.printStackTrace();
    }
  }
}
