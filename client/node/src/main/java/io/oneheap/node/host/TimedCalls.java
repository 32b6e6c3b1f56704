package io.oneheap.node.host;

import io.oneheap.node.section.Patience;
import io.oneheap.node.section.Strand;
import org.jspecify.annotations.Nullable;

/** Runs the calls that Java lets a time limit or an interrupt end. */
public final class TimedCalls {
  private static final ThreadLocal<@Nullable Patience> CURRENT = new ThreadLocal<>();

  /** Makes blocking calls on the {@code Node}. */
  public interface Work<T, E extends Exception> {
    @Nullable T run() throws E;
  }

  private TimedCalls() {}

  /**
   * Returns the work's result, or null if its patience ends. If an interrupt ended it, the thread's
   * flag is set. Work with no patience goes on, even inside a call that has one.
   */
  public static <T, E extends Exception> @Nullable T run(
      Strand strand, @Nullable Patience patience, Work<T, E> work) throws E {
    if (strand.shipped != null || strand.body() != null) {
      return work.run(); // It is another thread's call, and never waits for long.
    }
    Patience outer = CURRENT.get();
    Patience strandsOuter = strand.stall.patience;
    try {
      CURRENT.set(patience);
      strand.stall.patience = patience;
      return work.run();
    } catch (Patience.Ended ended) {
      if (patience != null && patience.isInterrupted()) {
        Thread.currentThread().interrupt();
      }
      return null;
    } finally {
      strand.stall.patience = strandsOuter;
      CURRENT.set(outer);
    }
  }

  /** Does {@link #run}, but gives up as soon as the stripe of one of the strand's locks is away. */
  public static <T, E extends Exception> @Nullable T unlessStalled(Strand strand, Work<T, E> work)
      throws E {
    Patience outer = strand.stall.patience;
    return strand.holds.count() == 0
        ? work.run()
        : run(strand, Patience.untilStalled(strand, outer), work);
  }

  /** Repeats work that an interrupt ends, and then sets the thread's flag again. */
  public static <T> @Nullable T despiteInterrupts(Work<T, InterruptedException> work) {
    boolean interrupted = false;
    try {
      while (true) {
        try {
          return work.run();
        } catch (InterruptedException e) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Does {@link Thread#interrupted}, and tells the thread's timed call, if it is in one. */
  static boolean takeInterrupt() {
    boolean interrupted = Thread.interrupted();
    Patience patience = interrupted ? CURRENT.get() : null;
    if (patience != null) {
      patience.interrupt();
    }
    return interrupted;
  }
}
