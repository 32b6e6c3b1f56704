package io.oneheap.server;

import io.oneheap.protocol.net.Connection;
import io.oneheap.transport.SocketNetwork;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Carries events from the network's and the disk's threads to the owner's, in order.
 *
 * <p>Those threads must not block. So past the bound a connection is paused when its next frame
 * arrives, and is resumed when the owner gets to that frame. The owner never waits for anything but
 * the inbox, so a pause lasts only as long as the work ahead of it.
 */
final class Inbox implements Executor {
  static final long MAX_BYTES = 64 << 20;

  /** Roughly the memory that a waiting frame takes beyond its bytes. */
  private static final int EVENT_BYTES = 80;

  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();
  private final Thread owner;
  private volatile boolean ownerWaits;

  Inbox(Thread owner) {
    this.owner = owner;
  }

  @Override
  public void execute(Runnable event) {
    events.add(event);
    if (ownerWaits) {
      LockSupport.unpark(owner);
    }
  }

  /** Returns a listener for the network's threads, which passes events on as the owner. */
  Connection.Listener relayTo(Connection.Listener listener) {
    return new Connection.Listener() {
      @Override
      public void opened(Connection connection) {
        execute(() -> listener.opened(connection));
      }

      @Override
      public void received(Connection connection, byte[] frame) {
        boolean pause = bytes.addAndGet(EVENT_BYTES + frame.length) > MAX_BYTES;
        if (pause) {
          SocketNetwork.setReading(connection, false);
        }
        execute(
            () -> {
              bytes.addAndGet(-EVENT_BYTES - frame.length);
              if (pause) {
                SocketNetwork.setReading(connection, true);
              }
              listener.received(connection, frame);
            });
      }

      @Override
      public void closed(Connection connection) {
        execute(() -> listener.closed(connection));
      }
    };
  }

  /** Waits for an event, or until the time is up. Only the owner calls this. */
  void await(long nanos) {
    ownerWaits = true;
    if (events.isEmpty()) {
      LockSupport.parkNanos(this, nanos);
    }
    ownerWaits = false;
  }

  /** Runs events until there are none, or the clock reaches the deadline. Only for the owner. */
  void runUntil(long deadlineNanos) {
    for (Runnable event = events.poll(); event != null; event = events.poll()) {
      event.run();
      if (System.nanoTime() - deadlineNanos >= 0) {
        return;
      }
    }
  }
}
