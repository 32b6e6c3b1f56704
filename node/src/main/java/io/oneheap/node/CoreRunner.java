package io.oneheap.node;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.transport.SocketNetwork;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's core for many threads. Callers run it themselves, under one mutex, so work on
 * cached data never changes thread. One network thread runs it for frames and timers, and does the
 * writing: whatever callers add while it is busy leaves in one frame. On a quiet node, a caller
 * that is about to sleep writes for itself, which saves waking that thread.
 */
final class CoreRunner {
  private static final int SPINS = 200;
  private static final int YIELDS = 20;
  private static final long POLL_NANOS = 1_000_000;
  private static final long GATHER_NANOS = 1_000_000;
  private static final long QUIET_NANOS = 1_000_000;
  private static final System.Logger LOG = System.getLogger(CoreRunner.class.getName());

  private final ReentrantLock mutex = new ReentrantLock();
  private final SocketNetwork sockets;
  private final NodeCore core;

  // Filled in order under the mutex, and emptied outside it.
  private final Queue<Runnable> sends = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sending = new AtomicBoolean();

  // Guarded by the mutex.
  private List<Thread> woken = new ArrayList<>();
  private long sentAtNanos = System.nanoTime();
  private boolean flushScheduled;
  private boolean lateFlushScheduled;

  CoreRunner(NodeSettings settings) {
    sockets = new SocketNetwork("oneheap-node", 1, settings.security());
    core =
        new NodeCore(
            settings,
            new Environment(Socket::new, System::nanoTime, new SecureRandom(), new JvmCollector()));
  }

  NodeCore core() {
    return core;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It ends with the network; onLoop logs failures.
  void start() {
    sockets
        .loop()
        .scheduleWithFixedDelay(
            () -> onLoop(core::tick), 0, NodeCore.TICK_NANOS, TimeUnit.NANOSECONDS);
  }

  void close() {
    run(core::stop);
    sockets.close();
  }

  Strand newStrand() {
    Thread thread = Thread.currentThread();
    return core.newStrand(() -> woken.add(thread));
  }

  <T extends @Nullable Object> T call(Supplier<T> action) {
    lock();
    try {
      return action.get();
    } finally {
      unlock(false);
    }
  }

  void run(Runnable action) {
    lock();
    try {
      action.run();
    } finally {
      unlock(false);
    }
  }

  /** Repeats a call, after each wake-up, until it gives a result. */
  <T> T block(Supplier<@Nullable T> attempt) {
    return block(attempt, () -> false);
  }

  private <T> T block(Supplier<@Nullable T> attempt, BooleanSupplier wokenSoon) {
    boolean interrupted = false;
    try {
      T result;
      while ((result = callBeforeSleep(attempt)) == null) {
        if (wokenSoon.getAsBoolean()) {
          continue;
        }
        Carriers.park(this);
        interrupted |= Thread.interrupted();
      }
      return result;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private <T> @Nullable T callBeforeSleep(Supplier<@Nullable T> attempt) {
    boolean sleeps = false;
    lock();
    try {
      T result = attempt.get();
      sleeps = result == null;
      return result;
    } finally {
      unlock(sleeps);
    }
  }

  void blockUntil(BooleanSupplier attempt) {
    block(() -> attempt.getAsBoolean() ? attempt : null);
  }

  /** Sleeps between attempts only if {@code wokenSoon}, which may spin, saw no wake-up. */
  void blockUntil(BooleanSupplier attempt, BooleanSupplier wokenSoon) {
    block(() -> attempt.getAsBoolean() ? attempt : null, wokenSoon);
  }

  /** Like {@link #blockUntil}, but an interrupt or the time limit runs {@code cancel} instead. */
  boolean blockUntil(BooleanSupplier attempt, long limitNanos, Runnable cancel)
      throws InterruptedException {
    long start = System.nanoTime();
    while (!call(attempt::getAsBoolean)) {
      long leftNanos = limitNanos - (System.nanoTime() - start);
      if (leftNanos <= 0) {
        run(cancel);
        return false;
      }
      Carriers.parkNanos(this, leftNanos);
      if (Thread.interrupted()) {
        run(cancel);
        throw new InterruptedException();
      }
    }
    return true;
  }

  /** Polls for a state of the whole node, such as having joined. */
  boolean await(Predicate<NodeCore> condition, Duration limit) {
    long start = System.nanoTime();
    while (!call(() -> condition.test(core))) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return true;
  }

  /**
   * Wakes threads only after letting go, since the first thing that each does is take the mutex.
   */
  private void unlock(boolean sleeps) {
    boolean due = !flushScheduled && core.isUnflushed() && !core.isStopped();
    boolean schedule = due && !core.isGathering();
    boolean scheduleLate = due && !schedule && !lateFlushScheduled;
    flushScheduled |= schedule;
    lateFlushScheduled |= scheduleLate;
    boolean here = schedule && sleeps && System.nanoTime() - sentAtNanos > QUIET_NANOS;
    List<Thread> threads = takeWoken();
    mutex.unlock();
    if (here) {
      flush();
      // That may have parked for the mutex, and used up a wake-up. So the caller looks again.
      Carriers.unpark(Thread.currentThread());
    } else if (schedule) {
      sockets.loop().execute(this::flush);
    }
    threads.forEach(Carriers::unpark);
    if (scheduleLate) {
      flushLate();
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // onLoop logs failures.
  private void flushLate() {
    sockets
        .loop()
        .schedule(
            () -> onLoop(() -> lateFlushScheduled = false), GATHER_NANOS, TimeUnit.NANOSECONDS);
  }

  private void flush() {
    onLoop(() -> flushScheduled = false);
  }

  /** A core that threw half-way cannot be trusted, so the node stops and every call fails. */
  private void onLoop(Runnable event) {
    List<Thread> threads;
    lock();
    try {
      event.run();
      core.flush();
    } catch (RuntimeException | Error e) {
      LOG.log(System.Logger.Level.ERROR, "The OneHeap node has stopped; restart this process.", e);
      core.stop();
    } finally {
      threads = takeWoken();
      mutex.unlock();
    }
    send();
    threads.forEach(Carriers::unpark);
  }

  /** One thread sends at a time, which keeps the frames in order. */
  private void send() {
    while (!sends.isEmpty() && sending.compareAndSet(false, true)) {
      try {
        for (Runnable frame; (frame = sends.poll()) != null; ) {
          frame.run();
        }
      } finally {
        sending.set(false);
      }
    }
  }

  /**
   * The mutex is held for a microsecond or two, and sleeping for it costs tens. A longer wait
   * mostly means that its holder has no processor.
   */
  private void lock() {
    for (int spins = 0; spins < SPINS + YIELDS; spins++) {
      if (!mutex.isLocked() && mutex.tryLock()) {
        return;
      } else if (spins < SPINS) {
        Thread.onSpinWait();
      } else {
        Carriers.giveWay();
      }
    }
    Carriers.lock(mutex);
  }

  private List<Thread> takeWoken() {
    if (woken.isEmpty()) {
      return List.of();
    }
    List<Thread> threads = woken;
    woken = new ArrayList<>();
    return threads;
  }

  /** A socket as the core sees it. Its writes wait until the mutex is free. */
  private final class Socket implements Connection {
    private final Connection real;

    Socket(Address address, Listener listener) {
      real =
          sockets.dial(
              address,
              new Listener() {
                @Override
                public void opened(Connection connection) {
                  onLoop(() -> listener.opened(Socket.this));
                }

                @Override
                public void received(Connection connection, byte[] frame) {
                  onLoop(() -> listener.received(Socket.this, frame));
                }

                @Override
                public void closed(Connection connection) {
                  onLoop(() -> listener.closed(Socket.this));
                }
              });
    }

    @Override
    public void send(byte[] frame) {
      sentAtNanos = System.nanoTime();
      sends.add(() -> real.send(frame));
    }

    @Override
    public long queuedBytes() {
      return real.queuedBytes();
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
