package io.oneheap.node.threads;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.core.NodeCore;
import io.oneheap.node.core.NodeSettings;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.transport.Security;
import io.oneheap.transport.SocketNetwork;
import java.io.IOException;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CoreRunnerTest {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final Turnstile mutex = new Turnstile();

  /**
   * A caller on a quiet node sends its own request, and takes the mutex again to do so. If it has
   * to sleep for the mutex, that uses up any wake-up that came in between.
   */
  @Test
  @Timeout(60)
  void aWakeUpOutlastsTheCallersWaitForTheMutex() throws Exception {
    try (SocketNetwork stripe = new SocketNetwork("stripe", 1)) {
      CoreRunner runner = quietNodeOf(stripe);
      try {
        NodeCore core = runner.core();
        CompletableFuture<Strand> strand = new CompletableFuture<>();
        AtomicBoolean granted = new AtomicBoolean();
        Thread caller =
            new Thread(
                () -> {
                  strand.complete(runner.newStrand());
                  mutex.stopAfterNextUnlock();
                  runner.blockUntil(
                      () -> {
                        core.request(core.handle(Ids.named(1)), Mode.WRITE);
                        return granted.get();
                      });
                });
        caller.setDaemon(true);
        caller.start();

        mutex.stopped.join();
        granted.set(true);
        runner.run(strand.join()::wake);
        mutex.lock();
        try {
          mutex.mayGoOn = true;
          assertThat(mutex.waitedFrom.get())
              .as("the caller waits in order to send")
              .contains("flush");
        } finally {
          mutex.unlock();
        }

        caller.join(LIMIT.toMillis());
        assertThat(caller.getState()).isEqualTo(Thread.State.TERMINATED);
      } finally {
        runner.close();
      }
    }
  }

  /** The node has checked in. Its timer is not started, so nothing else sends or wakes. */
  private CoreRunner quietNodeOf(SocketNetwork stripe) throws Exception {
    Address address = freeAddress();
    stripe.listen(address, new SilentActive(address));
    CoreRunner runner =
        new CoreRunner(
            new NodeSettings(List.of(address), 1 << 20, LIMIT, LIMIT, "node", Security.LOOPBACK));
    set(runner, "mutex", mutex);
    runner.run(runner.core()::tick);
    assertThat(runner.await(core -> core.statistics().bytesSent() > 0, LIMIT)).isTrue();
    runner.run(() -> set(runner, "sentAtNanos", System.nanoTime() - LIMIT.toNanos()));
    return runner;
  }

  private static void set(CoreRunner runner, String name, Object value) {
    try {
      Field field = CoreRunner.class.getDeclaredField(name);
      field.setAccessible(true);
      field.set(runner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("CoreRunner has changed", e);
    }
  }

  private static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  /** A mutex that can hold a thread up just after it has let go. */
  @SuppressWarnings("serial")
  private static final class Turnstile extends ReentrantLock {
    final CompletableFuture<Void> stopped = new CompletableFuture<>();

    /** The methods that the thread was in when it next had to wait. */
    final CompletableFuture<List<String>> waitedFrom = new CompletableFuture<>();

    volatile boolean mayGoOn;
    private volatile Thread target;

    void stopAfterNextUnlock() {
      target = Thread.currentThread();
    }

    @Override
    public void lock() {
      if (Thread.currentThread().equals(target) && stopped.isDone()) {
        LockSupport.parkNanos(1); // This uses up the wake-up, as a sleep in the queue does.
        waitedFrom.complete(
            StackWalker.getInstance()
                .walk(frames -> frames.map(StackWalker.StackFrame::getMethodName).toList()));
      }
      super.lock();
    }

    @Override
    public void unlock() {
      super.unlock();
      if (Thread.currentThread().equals(target) && stopped.complete(null)) {
        while (!mayGoOn) {
          Thread.onSpinWait(); // Parking here would itself use up the wake-up.
        }
      }
    }
  }

  /** Says that it is the active, and then answers nothing. */
  private record SilentActive(Address address) implements Connection.Listener {
    @Override
    public void opened(Connection connection) {
      ToNodeCodec out = new ToNodeCodec(connection);
      out.role(new Role(1, 1, true, 0, List.of(address)));
      out.flush();
    }

    @Override
    public void received(Connection connection, byte[] frame) {}

    @Override
    public void closed(Connection connection) {}
  }
}
