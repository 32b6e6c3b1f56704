package io.oneheap.node.host;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The network as the core sees it. Events come under the mutex, and writes wait until it is free.
 */
final class Frames implements Network {
  final BusyPings busyPings = new BusyPings();

  private final Network network;
  private final Executor core;
  private final Arrivals arrivals;
  private final Breakdown breakdown;

  /** Filled in order under the mutex, and emptied outside it. */
  private final Queue<Runnable> writes = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isWriting = new AtomicBoolean();

  /** {@code core} runs an event under the mutex, after the {@code arrivals}. */
  Frames(Network network, Executor core, Arrivals arrivals, Breakdown breakdown) {
    this.network = network;
    this.core = core;
    this.arrivals = arrivals;
    this.breakdown = breakdown;
  }

  @Override
  public Connection dial(Address address, Connection.Listener listener) {
    return new Socket(address, listener);
  }

  /** Needs no mutex. */
  void ping() {
    writes.add(busyPings::send);
    write();
  }

  /** One thread writes at a time, which keeps the frames in order. */
  void write() {
    while (!writes.isEmpty() && !breakdown.hasHappened() && isWriting.compareAndSet(false, true)) {
      try {
        for (Runnable frame; (frame = writes.poll()) != null; ) {
          frame.run();
        }
      } catch (Throwable e) {
        breakdown.note(e); // No later frame may follow one that was lost.
        throw e;
      } finally {
        isWriting.set(false);
      }
    }
  }

  private final class Socket implements Connection {
    private final Connection real;

    Socket(Address address, Listener listener) {
      real =
          network.dial(
              address,
              new Listener() {
                @Override
                public void opened(Connection connection) {
                  core.execute(() -> listener.opened(Socket.this));
                  // Behind the greeting, or a ping that is already in line would be the first
                  // frame.
                  core.execute(() -> writes.add(() -> busyPings.add(Socket.this.real)));
                }

                @Override
                public void received(Connection connection, byte[] frame) {
                  arrivals.add(() -> listener.received(Socket.this, frame), frame.length);
                }

                @Override
                public void closed(Connection connection) {
                  core.execute(() -> writes.add(() -> busyPings.remove(Socket.this.real)));
                  core.execute(() -> listener.closed(Socket.this));
                }
              });
    }

    @Override
    public void send(byte[] frame) {
      writes.add(() -> real.send(frame));
    }

    @Override
    public long queuedBytes() {
      return real.queuedBytes();
    }

    @Override
    public long reads() {
      return real.reads();
    }

    @Override
    public @Nullable Failure failure() {
      return real.failure();
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
