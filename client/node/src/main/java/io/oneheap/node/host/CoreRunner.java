package io.oneheap.node.host;

import static java.util.Objects.requireNonNullElse;

import io.oneheap.node.engine.core.Environment;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.engine.garbage.JvmCollector;
import io.oneheap.node.object.NodeThread;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import io.oneheap.transport.SocketNetwork;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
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
public final class CoreRunner {
  private static final long POLL_NANOS = 1_000_000;
  private static final long GATHER_NANOS = 1_000_000;
  private static final long QUIET_NANOS = 1_000_000;
  static final System.Logger LOG = System.getLogger(CoreRunner.class.getName());

  private final Mutex mutex = new Mutex();
  private final Breakdown breakdown = new Breakdown();
  private final Parker parker = new Parker();
  private final BusyPings busyPings = new BusyPings();
  private final SocketNetwork sockets;
  private final Network network;
  private final NodeCore core;

  // Filled in order under the mutex, and emptied outside it.
  private final Queue<Runnable> sends = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean sending = new AtomicBoolean();

  /** Filled under the mutex too. Any thread that has just let go of it, or woken, empties it. */
  private final Queue<Thread> toWake = new ConcurrentLinkedQueue<>();

  private volatile boolean tickScheduled;
  private volatile boolean closed;

  // Guarded by the mutex.
  private final List<Thread> woken = new ArrayList<>();
  private long sentAtNanos = System.nanoTime();
  private boolean flushScheduled;
  private boolean lateFlushScheduled;

  public CoreRunner(NodeSettings settings) {
    this(settings, null);
  }

  /** Dials with {@code inPlaceOfTcp}, unless that is null. */
  public CoreRunner(NodeSettings settings, @Nullable Network inPlaceOfTcp) {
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
    core.keptGrants().askForReview = this::reviewKeptGrants;
  }

  @SuppressWarnings("EmptyCatch")
  private void reviewKeptGrants() {
    try {
      StackRoom.forCore();
      sockets.loop().execute(() -> onLoop(core.keptGrants()::review));
    } catch (StackOverflowError | RejectedExecutionException e) {
      // Leaving an unshared lock must not throw. The next tick, if any, does the same.
    }
  }

  public NodeCore core() {
    return core;
  }

  public Breakdown breakdown() {
    return breakdown;
  }

  public void start() {
    startThread("oneheap-clock", this::keepTime);
  }

  /** Starts a thread that the node cannot do without. */
  public void startThread(String name, Runnable work) {
    startThread(watched -> new NodeThread(watched, name), name, work);
  }

  public void startThread(ThreadFactory threads, String name, Runnable work) {
    Runnable watched =
        () -> {
          try {
            work.run();
          } catch (Throwable e) {
            breakdown.cause(e);
          }
        };
    Thread thread = threads.newThread(watched);
    thread.setName(name);
    thread.setDaemon(true);
    thread.start();
  }

  /** This is not left to the network thread, which a lack of memory can end. */
  private void keepTime() {
    Runnable tick =
        () -> {
          onLoop(core::tick);
          tickScheduled = false; // Only now, so that the sockets are read between any two.
        };
    while (!closed) {
      try {
        if (breakdown.hasHappened()) {
          close();
          return;
        } else if (!tickScheduled) {
          tickScheduled = true;
          sockets.loop().execute(tick);
          busyPings.ticked();
        } else if (busyPings.missedTick()) {
          sends.add(busyPings::send);
          send();
        }
      } catch (Throwable e) {
        breakdown.note(e); // Closing is tried again, until there is memory for it.
      }
      Thread.interrupted();
      LockSupport.parkNanos(NodeCore.TICK_NANOS);
    }
  }

  public void close() {
    evenIfBroken(
        () -> {
          core.stop();
          return passOnWoken();
        });
    wake();
    if (breakdown.hasHappened()) {
      parker.ringAll(); // A broken core may have lost track of its sleepers.
      breakdown.announce();
    }
    closed = true;
    sockets.close();
  }

  public Strand newStrand() {
    Thread maker = Thread.currentThread();
    Strand[] strand = new Strand[1];
    strand[0] = core.newStrand(() -> woken.add(requireNonNullElse(strand[0].thread, maker)));
    return strand[0];
  }

  public <T extends @Nullable Object> T call(Supplier<T> action) {
    StackRoom.forCore();
    breakdown.refuseCall();
    try {
      return inMutex(action, false);
    } catch (Throwable e) {
      breakdown.note(e);
      throw e;
    }
  }

  public void run(Runnable action) {
    call(
        () -> {
          action.run();
          return action;
        });
  }

  /** Makes a call that relies on nothing in the core being whole. */
  public <T> T evenIfBroken(Supplier<T> action) {
    StackRoom.forCore();
    mutex.lock();
    try {
      return action.get();
    } finally {
      mutex.unlock();
    }
  }

  /** Repeats a call, after each wake-up, until it gives a result. */
  public <T> T block(Supplier<@Nullable T> attempt) {
    StackRoom.forCore();
    return repeat(attempt, null);
  }

  /** Does {@link #block} for a call on a lock, whose holder may need the thread's carrier. */
  public <T> T blockForAnswer(Supplier<@Nullable T> attempt, Strand caller) {
    StackRoom.forCore();
    return repeat(attempt, caller);
  }

  public void blockUntil(BooleanSupplier attempt) {
    block(() -> attempt.getAsBoolean() ? attempt : null);
  }

  /** Takes a lock. The strand may spin for a wake-up before it sleeps. */
  public void blockUntil(BooleanSupplier attempt, @Nullable Strand locker) {
    StackRoom.forLock();
    repeat(() -> attempt.getAsBoolean() ? attempt : null, locker);
  }

  /** Leaves a lock, in the room that taking it made sure of. */
  public void leave(BooleanSupplier attempt) {
    repeat(() -> attempt.getAsBoolean() ? attempt : null, null);
  }

  private <T> T repeat(Supplier<@Nullable T> attempt, @Nullable Strand locker) {
    return Objects.requireNonNull(repeat(attempt, locker, Parker.FOREVER));
  }

  /** Does {@link #block}, but returns null once the time has passed, with the call pending. */
  public <T> @Nullable T blockFor(
      Supplier<@Nullable T> attempt, @Nullable Strand locker, long limitNanos) {
    StackRoom.forLock();
    return repeat(attempt, locker, limitNanos);
  }

  private <T> @Nullable T repeat(
      Supplier<@Nullable T> attempt, @Nullable Strand locker, long limitNanos) {
    breakdown.refuseCall();
    boolean isTimed = limitNanos != Parker.FOREVER;
    long start = isTimed ? System.nanoTime() : 0;
    boolean waited = false;
    boolean interrupted = false;
    try {
      T result;
      while ((result = inMutex(attempt, true)) == null) {
        waited = true;
        long leftNanos = isTimed ? limitNanos - (System.nanoTime() - start) : limitNanos;
        if (leftNanos <= 0) {
          break;
        } else if ((locker == null || !locker.waiter.standBy()) && !breakdown.hasHappened()) {
          if (locker == null) {
            parker.sleep(leftNanos);
          } else {
            parker.sleepForLock(locker, leftNanos);
          }
          wake();
          interrupted |= TimedCalls.takeInterrupt();
        }
      }
      return result;
    } catch (Throwable e) {
      breakdown.note(e);
      throw e;
    } finally {
      if (waited) {
        parker.takeDown();
      }
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Like {@link #blockUntil}, but an interrupt or the time limit runs {@code cancel} instead. */
  public boolean blockUntil(BooleanSupplier attempt, long limitNanos, Runnable cancel)
      throws InterruptedException {
    StackRoom.forLock();
    breakdown.refuseCall();
    long start = System.nanoTime();
    boolean waited = false;
    try {
      while (inMutex(() -> attempt.getAsBoolean() ? attempt : null, true) == null) {
        waited = true;
        long leftNanos = limitNanos - (System.nanoTime() - start);
        if (leftNanos <= 0) {
          run(cancel);
          return false;
        } else if (!breakdown.hasHappened()) {
          parker.sleepLong(limitNanos == Parker.FOREVER ? limitNanos : leftNanos);
        }
        if (TimedCalls.takeInterrupt()) {
          run(cancel);
          throw new InterruptedException();
        }
      }
      return true;
    } catch (RuntimeException | Error e) {
      breakdown.note(e);
      throw e;
    } finally {
      if (waited) {
        parker.takeDown();
      }
    }
  }

  private <T extends @Nullable Object> T inMutex(Supplier<T> action, boolean sleepsOnNull) {
    boolean sleeps = false;
    mutex.lock();
    try {
      breakdown.endCall();
      T result = action.get();
      sleeps = sleepsOnNull && result == null;
      if (sleeps) {
        parker.hang(); // Before another thread can get in and wake this one.
      }
      return result;
    } catch (Throwable e) {
      breakdown.note(e); // Before another thread gets in.
      throw e;
    } finally {
      unlock(sleeps);
    }
  }

  /** Polls for a state of the whole node, such as having joined. */
  public boolean await(Predicate<NodeCore> condition, Duration limit) {
    long start = System.nanoTime();
    while (!call(() -> condition.test(core))) {
      if (System.nanoTime() - start > limit.toNanos()) {
        return false;
      }
      Parker.pause(POLL_NANOS);
    }
    return true;
  }

  /**
   * Wakes threads only after letting go, since the first thing that each does is take the mutex.
   */
  private void unlock(boolean sleeps) {
    boolean schedule;
    boolean scheduleLate;
    boolean here;
    boolean wakes;
    try {
      boolean due = !flushScheduled && core.isUnflushed() && !core.isStopped();
      schedule = due && !core.isGathering();
      scheduleLate = due && !schedule && !lateFlushScheduled;
      lateFlushScheduled |= scheduleLate;
      here = schedule && sleeps && System.nanoTime() - sentAtNanos > QUIET_NANOS;
      flushScheduled |= schedule && !here;
      if (here) {
        core.flush();
      }
      wakes = passOnWoken();
    } catch (Throwable e) {
      breakdown.cause(e); // Before another thread gets in.
      throw e;
    } finally {
      mutex.unlock();
    }
    if (here) {
      send();
    } else if (schedule) {
      sockets.loop().execute(this::flush);
    }
    if (wakes) {
      wake();
    }
    if (scheduleLate) {
      flushLate();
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
      mutex.lockFirst();
      try {
        if (!breakdown.hasHappened()) {
          event.run();
          core.flush();
          passOnWoken();
        }
      } catch (Throwable e) {
        breakdown.cause(e); // Before another thread gets in.
      } finally {
        mutex.unlock();
      }
      send();
      wake();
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

  /** Returns whether the core has asked for any wake-ups, for which {@link #wake} must follow. */
  private boolean passOnWoken() {
    boolean any = !woken.isEmpty() && toWake.addAll(woken);
    woken.clear();
    return any;
  }

  /** A wake-up takes microseconds, and one frame can end hundreds of waits. So the woken help. */
  private void wake() {
    for (Thread thread; (thread = toWake.poll()) != null; ) {
      parker.ring(thread);
    }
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
                  busyPings.add(Socket.this.real);
                }

                @Override
                public void received(Connection connection, byte[] frame) {
                  onLoop(() -> listener.received(Socket.this, frame));
                }

                @Override
                public void closed(Connection connection) {
                  busyPings.remove(Socket.this.real);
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
