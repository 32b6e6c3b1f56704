package io.oneheap.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNodeCodec;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.transport.Security;
import io.oneheap.transport.SocketNetwork;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CoreRunnerTest {
  private static final Duration LIMIT = Duration.ofSeconds(10);

  private final CompletableFuture<Void> isSending = new CompletableFuture<>();
  private final CompletableFuture<Void> hasAnswered = new CompletableFuture<>();
  private final Semaphore framesSent = new Semaphore(0);
  private volatile boolean mayGoOn;
  private volatile Thread caller;

  /**
   * A caller on a quiet node sends its own request. If it has to sleep for a lock in doing so, as
   * TLS may make it, that uses up any wake-up that came in between.
   */
  @Test
  @Timeout(60)
  void aWakeUpOutlastsTheCallersOwnWrite() throws Exception {
    try (SocketNetwork sockets = new SocketNetwork("stripe", 1)) {
      CoreRunner runner = quietNodeOn(sockets);
      try {
        NodeCore core = runner.core();
        CompletableFuture<Strand> strand = new CompletableFuture<>();
        AtomicBoolean granted = new AtomicBoolean();
        caller =
            new Thread(
                () -> {
                  strand.complete(runner.newStrand());
                  runner.blockUntil(
                      () -> {
                        core.request(core.handle(Ids.named(1)), Mode.WRITE);
                        return granted.get();
                      });
                });
        caller.setDaemon(true);
        caller.start();

        isSending.get();
        granted.set(true);
        runner.run(strand.join()::wake);
        mayGoOn = true;

        caller.join(LIMIT.toMillis());
        assertThat(caller.getState()).isEqualTo(Thread.State.TERMINATED);
      } finally {
        runner.close();
      }
    }
  }

  @Test
  @Timeout(60)
  void theServersHearFromANodeWhoseCoreIsInOneLongCall() throws Exception {
    try (SocketNetwork sockets = new SocketNetwork("stripe", 1)) {
      CoreRunner runner = quietNodeOn(sockets);
      try {
        Runnable longCall =
            () -> {
              runner.start();
              framesSent.drainPermits();
              framesSent.acquireUninterruptibly(4);
            };
        assertThat(CompletableFuture.runAsync(() -> runner.run(longCall)))
            .succeedsWithin(Duration.ofSeconds(50));
      } finally {
        runner.close();
      }
    }
  }

  /** The node has checked in. Its timer is not started, so nothing else sends or wakes. */
  private CoreRunner quietNodeOn(SocketNetwork sockets) throws Exception {
    Address address = freeAddress();
    sockets.listen(address, new SilentActive(address));
    CoreRunner runner =
        new CoreRunner(
            new NodeSettings(List.of(address), 1 << 20, LIMIT, LIMIT, "node", Security.LOOPBACK),
            (to, listener) -> new SlowWrites(sockets.dial(to, new FirstAnswer(listener))));
    runner.run(runner.core()::tick);
    // Until then the network thread may still be writing, and would send the caller's frame too.
    assertThat(hasAnswered).succeedsWithin(LIMIT);
    assertThat(runner.await(core -> core.statistics().bytesSent() > 0, LIMIT)).isTrue();
    return runner;
  }

  private static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"))) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }

  /** Tells when the network thread is done with the active's only frame. */
  private final class FirstAnswer implements Connection.Listener {
    private final Connection.Listener node;

    FirstAnswer(Connection.Listener node) {
      this.node = node;
    }

    @Override
    public void opened(Connection connection) {
      node.opened(connection);
    }

    @Override
    public void received(Connection connection, byte[] frame) {
      node.received(connection, frame);
      hasAnswered.complete(null);
    }

    @Override
    public void closed(Connection connection) {
      node.closed(connection);
    }
  }

  /** Holds the caller up in its write. */
  private final class SlowWrites implements Connection {
    private final Connection real;

    SlowWrites(Connection real) {
      this.real = real;
    }

    @Override
    public void send(byte[] frame) {
      if (Thread.currentThread().equals(caller) && isSending.complete(null)) {
        while (!mayGoOn) {
          Thread.onSpinWait();
        }
        LockSupport.parkNanos(1); // This uses up the wake-up, as a sleep for a lock does.
      }
      real.send(frame);
      framesSent.release();
    }

    @Override
    public long queuedBytes() {
      return real.queuedBytes();
    }

    @Override
    public void close() {
      real.close();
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
