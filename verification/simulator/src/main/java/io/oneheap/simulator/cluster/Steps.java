package io.oneheap.simulator.cluster;

import io.oneheap.HeapException;
import io.oneheap.PartlySavedException;
import io.oneheap.simulator.world.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;

/** Runs one thread's steps on its node. A step returns false to be repeated after a wake-up. */
public final class Steps {
  private enum State {
    IDLE,
    RUNNING,
    BLOCKED
  }

  private final World world;
  private final SimulatedNode node;
  private final ObjLongConsumer<HeapException> onFailure;
  private final Deque<BooleanSupplier> queue = new ArrayDeque<>();
  private LongSupplier pausesNanos = () -> 0;
  private Runnable whenIdle = () -> {};
  private State state = State.IDLE;
  private boolean woken;
  private long stepBeganNanos;

  /** {@code onFailure} hears each exception, and when the step that threw it began. */
  public Steps(World world, SimulatedNode node, ObjLongConsumer<HeapException> onFailure) {
    this.world = world;
    this.node = node;
    this.onFailure = onFailure;
  }

  public void drive(LongSupplier pauses, Runnable more) {
    pausesNanos = pauses;
    whenIdle = more;
  }

  public boolean isEmpty() {
    return queue.isEmpty();
  }

  public void add(BooleanSupplier step) {
    queue.add(step);
    if (state == State.IDLE) {
      schedule(0, this::run);
    }
  }

  /** Puts the steps that {@code more} adds ahead of all others. */
  public void insert(Runnable more) {
    int later = queue.size();
    more.run();
    for (int added = queue.size() - later; added > 0; added--) {
      queue.addFirst(queue.removeLast());
    }
  }

  public void wake() {
    woken = true;
    if (state == State.BLOCKED) {
      schedule(pausesNanos.getAsLong(), this::resume);
    }
  }

  private void schedule(long delayNanos, Runnable task) {
    state = State.RUNNING;
    if (delayNanos == 0) {
      node.execute(task);
    } else {
      node.after(delayNanos, task);
    }
  }

  private void run() {
    stepBeganNanos = world.nowNanos();
    resume();
  }

  private void resume() {
    while (!queue.isEmpty()) {
      if (!attempt(queue.remove())) {
        state = State.BLOCKED;
        if (woken) {
          wake();
        }
        return;
      }
      stepBeganNanos = world.nowNanos();
      long pauseNanos = pausesNanos.getAsLong();
      if (pauseNanos > 0) {
        schedule(pauseNanos, this::run);
        return;
      }
    }
    state = State.IDLE;
    whenIdle.run();
  }

  private boolean attempt(BooleanSupplier step) {
    woken = false;
    try {
      if (!step.getAsBoolean()) {
        queue.addFirst(step);
        return false;
      }
    } catch (HeapException e) {
      queue.clear();
      // The threads keep their own account of what an inner release has saved.
      onFailure.accept(
          e instanceof PartlySavedException && e.getCause() instanceof HeapException cause
              ? cause
              : e,
          stepBeganNanos);
    }
    return true;
  }
}
