package io.oneheap.transport;

import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.ResourceLeakDetector;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import java.io.UncheckedIOException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Frames over TCP for one thread, the one that makes this. Listeners and tasks run on that thread,
 * within {@link #poll}, so what it has no time to read waits at the sender.
 *
 * <p>A write costs 10 to 20 µs, mostly to wake its reader, and handing it to another thread delays
 * it by as much again. So the owner does the first two writes after each poll, which are all of
 * them when it has little to do, and other threads do the rest. While it has to wake those anyway,
 * it does only the first, which is usually the log's.
 */
public final class PolledNetwork implements Network, Executor, AutoCloseable {
  private static final int OWN_WRITES = 2;
  private static final long CLOSE_SECONDS = 2;

  /** A selector rounds a shorter wait down to none. */
  private static final long LEAST_WAIT_NANOS = 1_000_000;

  private final ManualIoEventLoop loop =
      new ManualIoEventLoop(Thread.currentThread(), NioIoHandler.newFactory());
  private final SocketNetwork sockets;
  private final Writers writers;
  private boolean sparesOwner;
  private int writesSincePoll;
  private int ownWrites = OWN_WRITES;

  public PolledNetwork(String threadName, Security security) {
    // Netty would take a stack trace for every hundredth buffer, on the owner's thread.
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    sockets = new SocketNetwork(threadName + "-accept", 1, security, FrameMemory.DIRECT);
    writers = new Writers(threadName + "-write");
  }

  /**
   * Accepts connections until this is closed. A caller's first frame must be small.
   *
   * @param strangers how many callers may be waiting to send theirs
   * @throws UncheckedIOException if the port is taken, or the host is not this machine
   */
  public void listen(Address address, Connection.Listener listener, int strangers) {
    sockets.listen(address, listener, strangers, loop, this::write);
  }

  @Override
  public Connection dial(Address address, Connection.Listener listener) {
    return sockets.dial(address, listener, loop, this::write);
  }

  /** Runs a task within a poll. Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  /** Passes on all that has arrived. If nothing has, it waits about this long for something. */
  public void poll(long waitNanos) {
    ownWrites = writesSincePoll > OWN_WRITES ? 1 : OWN_WRITES;
    writesSincePoll = 0;
    if (waitNanos > 0) {
      loop.run(Math.max(waitNanos, LEAST_WAIT_NANOS));
    } else {
      loop.runNow();
    }
  }

  /** Says whether to keep a processor busy, so that the owner neither writes nor wakes a writer. */
  public void spareOwner(boolean spares) {
    sparesOwner = spares;
  }

  private void write(Runnable write) {
    if (!loop.inEventLoop()) {
      write.run();
    } else if (sparesOwner) {
      writers.executeAndLinger(write);
    } else if (writesSincePoll++ < ownWrites) {
      write.run();
    } else {
      writers.execute(write);
    }
  }

  /** Finishes the closing of connections that has begun, and closes the rest. */
  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void close() {
    sparesOwner = false;
    sockets.close();
    loop.runNow();
    loop.shutdownGracefully(0, CLOSE_SECONDS, TimeUnit.SECONDS);
    while (!loop.isTerminated()) {
      loop.runNow();
    }
    writers.shutdown();
  }
}
