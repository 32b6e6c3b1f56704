package io.oneheap.simulator.world;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * One life of a program: an event loop and a monotonic clock with its own origin and drift. A
 * restart is a new process on the same host.
 */
public final class FakeProcess implements Executor {
  /** How a process ends. */
  public enum Death {
    /** Its connections are closed for it, and what it wrote stays in the host's cache. */
    KILL,
    /** Its peers hear nothing, and what it had not forced may be lost or torn. */
    POWER_LOSS
  }

  private static final long MAX_PASS_GAP_NANOS = 30 * World.MICROSECOND;

  private final World world;
  private final String host;
  private final long originNanos;
  private final double clockRate;
  private final Queue<Runnable> inbox = new ArrayDeque<>();
  private final List<Consumer<Death>> mourners = new ArrayList<>();
  private Runnable endOfPass = () -> {};
  private boolean alive = true;
  private boolean paused;
  private long missedNanos;
  private boolean passQueued;
  private long starvedPeriodNanos;
  private long busyUntilNanos;

  /** Starts a process whose clock runs fast or slow by up to {@code maxDrift}, such as 0.01. */
  public FakeProcess(World world, String host, double maxDrift) {
    this.world = world;
    this.host = host;
    this.originNanos = world.between(-(1L << 60), 1L << 60);
    this.clockRate = 1 + maxDrift * world.random().nextDouble(-1, 1);
  }

  public String host() {
    return host;
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Reads the process's clock. Like {@code System.nanoTime}, it may be negative. */
  public long clockNanos() {
    return originNanos + (long) ((world.nowNanos() - missedNanos) * clockRate);
  }

  /** Reads the time of day, which counts suspensions too. */
  public long wallMillis() {
    return (long) (world.nowNanos() * clockRate) / World.MILLISECOND;
  }

  /** Takes time off the clock of a paused process, as a suspension of its machine does. */
  public void miss(long nanos) {
    missedNanos += nanos;
  }

  /** Sets what runs after each pass over the tasks that were waiting, such as a flush. */
  public void afterEachPass(Runnable action) {
    endOfPass = action;
  }

  /** Queues a task for the next pass. A paused process holds it, and a dead one drops it. */
  @Override
  public void execute(Runnable task) {
    if (alive) {
      inbox.add(task);
      queuePass();
    }
  }

  /** Runs a task after a delay on the process's own clock. */
  public void after(long delayNanos, Runnable task) {
    world.after((long) Math.ceil(delayNanos / clockRate), () -> execute(task));
  }

  /** Runs a task again and again, with a fixed delay between runs. */
  public void every(long delayNanos, Runnable task) {
    after(
        delayNanos,
        () -> {
          task.run();
          every(delayNanos, task);
        });
  }

  /** Freezes the process. Its clock runs on. */
  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    queuePass();
  }

  /** Lets the process run only in the first fifth of each period, or always if that is 0. */
  public void starve(long periodNanos) {
    starvedPeriodNanos = periodNanos;
  }

  /** Has the present pass take so much longer, which delays the next. */
  public void spend(long nanos) {
    busyUntilNanos = Math.max(busyUntilNanos, world.nowNanos()) + nanos;
  }

  /** Ends the process, if it is alive. */
  public void die(Death death) {
    if (alive) {
      alive = false;
      inbox.clear();
      mourners.forEach(mourner -> mourner.accept(death));
    }
  }

  void onDeath(Consumer<Death> mourner) {
    mourners.add(mourner);
  }

  private void queuePass() {
    if (!passQueued && !paused) {
      passQueued = true;
      world.after(starvedNanos() + world.between(0, MAX_PASS_GAP_NANOS), this::pass);
    }
  }

  private long starvedNanos() {
    long intoNanos = starvedPeriodNanos == 0 ? 0 : world.nowNanos() % starvedPeriodNanos;
    return intoNanos <= starvedPeriodNanos / 5 ? 0 : starvedPeriodNanos - intoNanos;
  }

  private void pass() {
    passQueued = false;
    if (paused) {
      return;
    } else if (busyUntilNanos > world.nowNanos()) {
      passQueued = true;
      world.after(busyUntilNanos - world.nowNanos(), this::pass);
      return;
    }
    for (int waiting = inbox.size(); waiting > 0 && alive; waiting--) {
      inbox.remove().run();
    }
    if (alive) {
      endOfPass.run();
    }
  }
}
