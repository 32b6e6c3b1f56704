package io.oneheap.node.threads;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.oneheap.node.core.Environment;
import io.oneheap.node.core.NodeCore;
import io.oneheap.node.core.NodeSettings;
import io.oneheap.node.garbage.JvmCollector;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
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
 *
 * <p>A caller first makes sure of {@link StackRoom}. Any unexpected throw after that is a {@link
 * Breakdown}.
 */
final class CoreRunner {
  private static final int SPINS = 200;
  private static final int YIELDS = 20;
  private static final long POLL_NANOS = 1_000_000;
  private static final long GATHER_NANOS = 1_000_000;
  private static final long QUIET_NANOS = 1_000_000;
  static final System.Logger LOG = System.getLogger(CoreRunner.class.getName());

  private final ReentrantLock mutex = new ReentrantLock();
  private final Breakdown breakdown = new Breakdown();
  private final Sleepers sleepers = new Sleepers();
  private final Queue<Sleeper> posted = new ConcurrentLinkedQueue<>();
  private final SocketNetwork sockets;
  private final Network network;
  private final NodeCore core;

  // Filled in order under the mutex, and emptied outside it.
  private final Queue<Runnable> sends = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sending = new AtomicBoolean();

  private volatile boolean tickScheduled;
  private volatile boolean closed;

  // Guarded by the mutex.
  private long sentAtNanos = System.nanoTime();
  private boolean flushScheduled;
  private boolean lateFlushScheduled;

  CoreRunner(NodeSettings settings) {
    this(settings, null);
  }

  /** Dials with {@code inPlaceOfTcp}, unless that is null. */
  CoreRunner(NodeSettings settings, @Nullable Network inPlaceOfTcp) {
    sockets = new SocketNetwork("oneheap-node", 1, settings.security());
    network = inPlaceOfTcp != null ? inPlaceOfTcp : sockets;
    core =
        new NodeCore(
            settings,
            new Environment(
                Socket::new,
                System::nanoTime,
                System::currentTimeMillis,
                new SecureRandom(),
                new JvmCollector()));
  }

  NodeCore core() {
    return core;
  }

  Breakdown breakdown() {
    return breakdown;
  }

  void start() {
    Spike.start(this);
    startThread("oneheap-clock", this::keepTime);
  }

  /** Starts a thread that the node cannot do without. */
  void startThread(String name, Runnable work) {
    Runnable watched =
        () -> {
          try {
            work.run();
          } catch (Throwable e) {
            breakdown.cause(e);
          }
        };
    Thread thread = new Thread(null, watched, name, 0, false);
    thread.setDaemon(true);
    thread.start();
  }

  /** This is not left to the network thread, which a lack of memory can end. */
  private void keepTime() {
    Runnable tick =
        () -> {
          tickScheduled = false;
          onLoop(core::tick);
        };
    while (!closed) {
      try {
        if (breakdown.hasHappened()) {
          close();
          return;
        } else if (!tickScheduled) {
          tickScheduled = true;
          sockets.loop().execute(tick);
        }
      } catch (Throwable e) {
        breakdown.note(e); // Closing is tried again, until there is memory for it.
      }
      Thread.interrupted();
      LockSupport.parkNanos(NodeCore.TICK_NANOS);
    }
  }

  void close() {
    evenIfBroken(
        () -> {
          core.stop();
          sleepers.wakeAll();
          return core;
        });
    if (breakdown.hasHappened()) {
      breakdown.announce();
    }
    closed = true;
    sockets.close();
  }

  Strand newStrand() {
    Thread maker = Thread.currentThread();
    Strand[] strand = new Strand[1];
    strand[0] = core.newStrand(() -> sleepers.name(requireNonNullElse(strand[0].thread, maker)));
    return strand[0];
  }

  <T extends @Nullable Object> T call(Supplier<T> action) {
    StackRoom.forCore();
    breakdown.refuseCall();
    try {
      lock();
      try {
        breakdown.endCall();
        return action.get();
      } catch (Throwable e) {
        breakdown.note(e); // Before another thread gets in.
        throw e;
      } finally {
        unlock(false);
      }
    } catch (Throwable e) {
      breakdown.note(e);
      throw e;
    }
  }

  void run(Runnable action) {
    call(
        () -> {
          action.run();
          return action;
        });
  }

  /** Makes a call that relies on nothing in the core being whole. */
  <T> T evenIfBroken(Supplier<T> action) {
    StackRoom.forCore();
    lock();
    try {
      return action.get();
    } finally {
      mutex.unlock();
      afterUnlock();
    }
  }

  /** Repeats a call, after each wake-up, until it gives a result. */
  <T> T block(Supplier<@Nullable T> attempt) {
    var call =
        new BooleanSupplier() {
          @Nullable T result;

          @Override
          public boolean getAsBoolean() {
            result = attempt.get();
            return result != null;
          }
        };
    blockUntil(call);
    return requireNonNull(call.result);
  }

  void blockUntil(BooleanSupplier attempt) {
    StackRoom.forCore();
    repeat(attempt, () -> false, false);
  }

  /** Takes a lock. It sleeps only if {@code wokenSoon}, which may spin, saw no wake-up. */
  void blockUntil(BooleanSupplier attempt, BooleanSupplier wokenSoon) {
    StackRoom.forLock();
    repeat(attempt, wokenSoon, false);
  }

  /**
   * Leaves a lock, in the room that taking it made sure of. The thread that hears the result
   * finishes the call, so the caller needs no mutex when it wakes.
   */
  void leave(BooleanSupplier attempt) {
    repeat(attempt, () -> false, Spike.finish == 1);
  }

  void leave(BooleanSupplier attempt, boolean sleeps) {
    if (sleeps && Spike.combine == 1 && mutex.isLocked()) {
      Sleeper sleeper = new Sleeper(attempt);
      posted.add(sleeper);
      if (mutex.tryLock()) {
        unlock(true);
      }
      while (!sleepers.sleep(sleeper, () -> Carriers.park(this))) {}
      if (sleeper.failure != null) throw sleeper.failure;
    } else {
      leave(attempt);
    }
  }

  private void repeat(BooleanSupplier attempt, BooleanSupplier wokenSoon, boolean byAnyThread) {
    breakdown.refuseCall();
    boolean interrupted = false;
    try {
      for (Sleeper sleeper; (sleeper = tryOnce(attempt, byAnyThread)) != null; ) {
        if (!wokenSoon.getAsBoolean()) {
          while (!sleepers.sleep(sleeper, () -> Carriers.park(this))) {
            interrupted |= Thread.interrupted();
          }
        }
        if (sleeper.wasFinished()) {
          return;
        }
      }
    } catch (Throwable e) {
      breakdown.note(e);
      throw e;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Like {@link #blockUntil}, but an interrupt or the time limit runs {@code cancel} instead. */
  boolean blockUntil(BooleanSupplier attempt, long limitNanos, Runnable cancel)
      throws InterruptedException {
    StackRoom.forLock();
    breakdown.refuseCall();
    long start = System.nanoTime();
    Runnable withdraw =
        () -> {
          sleepers.remove(Thread.currentThread());
          cancel.run();
        };
    try {
      for (Sleeper sleeper; (sleeper = tryOnce(attempt, false)) != null; ) {
        long leftNanos = limitNanos - (System.nanoTime() - start);
        if (leftNanos <= 0) {
          run(withdraw);
          return false;
        }
        if (!sleepers.sleep(sleeper, () -> Carriers.parkNanos(this, leftNanos))) {
          run(() -> sleepers.remove(Thread.currentThread()));
        }
        if (Thread.interrupted()) {
          run(withdraw);
          throw new InterruptedException();
        }
      }
      return true;
    } catch (RuntimeException | Error e) {
      breakdown.note(e);
      throw e;
    }
  }

  /** Returns null if the call is done, or else its wait for the next wake-up. */
  private @Nullable Sleeper tryOnce(BooleanSupplier attempt, boolean byAnyThread) {
    Sleeper sleeper = null;
    lock();
    try {
      breakdown.endCall();
      if (!attempt.getAsBoolean()) {
        sleeper = new Sleeper(byAnyThread ? attempt : null);
        sleepers.add(sleeper);
      }
      return sleeper;
    } catch (Throwable e) {
      breakdown.note(e); // Before another thread gets in.
      throw e;
    } finally {
      unlock(sleeper != null);
    }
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

  /** Wakes threads and writes only after letting go, since both take microseconds. */
  private void unlock(boolean sleeps) {
    boolean wakes = false;
    boolean here = false;
    boolean schedule = false;
    boolean scheduleLate = false;
    try {
      if (breakdown.hasHappened()) {
        return;
      }
      takePosted();
      wakes = sleepers.endWaits();
      if (!flushScheduled && core.isUnflushed() && !core.isStopped()) {
        long idle = System.nanoTime() - sentAtNanos;
        boolean paced = Spike.pace > 0 && sleepers.saving() >= Spike.crowd;
        boolean late = core.isGathering() || (paced && idle < Spike.pace * 1000L);
        scheduleLate = late && !lateFlushScheduled;
        lateFlushScheduled |= scheduleLate;
        here = !late && sleeps && (paced || idle > QUIET_NANOS);
        schedule = !late && !here;
        flushScheduled = schedule;
        if (here) {
          core.flush();
          wakes |= sleepers.endWaits();
        }
      }
    } catch (Throwable e) {
      breakdown.cause(e); // Before another thread gets in.
    } finally {
      mutex.unlock();
    }
    if (here) {
      send();
    } else if (schedule) {
      sockets.loop().execute(this::flush);
    }
    if (wakes) {
      sleepers.wakeSome();
    }
    if (scheduleLate) {
      flushLate();
    }
    afterUnlock();
  }

  private void afterUnlock() {
    if (!posted.isEmpty() && mutex.tryLock()) {
      unlock(false);
    }
  }

  private void takePosted() {
    for (Sleeper s; (s = posted.poll()) != null; ) {
      sleepers.add(s);
      sleepers.name(s.thread);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // onLoop notes failures.
  private void flushLate() {
    sockets
        .loop()
        .schedule(
            () -> onLoop(() -> lateFlushScheduled = false), GATHER_NANOS, TimeUnit.NANOSECONDS);
  }

  private void flush() {
    onLoop(() -> flushScheduled = false);
  }

  /** Nothing is thrown on purpose here, so whatever is thrown is a breakdown. */
  private void onLoop(Runnable event) {
    try {
      boolean wakes = false;
      lock();
      try {
        if (!breakdown.hasHappened()) {
          event.run();
          takePosted();
          wakes = sleepers.endWaits();
          core.flush();
          wakes |= sleepers.endWaits();
        }
      } catch (Throwable e) {
        breakdown.cause(e); // Before another thread gets in.
      } finally {
        mutex.unlock();
      }
      send();
      if (wakes) {
        sleepers.wakeSome();
      }
      afterUnlock();
    } catch (Throwable e) {
      breakdown.cause(e);
    }
  }

  /** One thread sends at a time, which keeps the frames in order. */
  private void send() {
    while (!sends.isEmpty() && !breakdown.hasHappened() && sending.compareAndSet(false, true)) {
      try {
        for (Runnable frame; (frame = sends.poll()) != null; ) {
          frame.run();
        }
      } catch (Throwable e) {
        breakdown.note(e); // No later frame may follow one that was lost.
        throw e;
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
    for (int spins = 0; spins < Spike.spins + Spike.yields; spins++) {
      if (!mutex.isLocked() && mutex.tryLock()) {
        return;
      } else if (spins < Spike.spins) {
        for (int i = Spike.back; i > 0; i--) Thread.onSpinWait();
      } else {
        Carriers.giveWay();
      }
    }
    Carriers.lock(mutex);
  }

  /** A socket as the core sees it. Its writes wait until the mutex is free. */
  private final class Socket implements Connection {
    private final Connection real;

    Socket(Address address, Listener listener) {
      real =
          network.dial(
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
      Spike.writes++;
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
