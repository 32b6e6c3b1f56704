package io.oneheap.runtime.stored;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs that one node has filed. A line never changes once it is written: its job tells whether the
 * run is over. The caller holds the page's lock to add or close, and needs none afterwards.
 */
public final class Page {
  private static final int LINES = 250;

  private final Job<?>[] jobs = new Job<?>[LINES];
  private final long[] dueNanos = new long[LINES];
  private int size;
  private boolean isClosed;

  public Handle handle() {
    return requireNonNull(Shared.handleOf(this));
  }

  public boolean hasRoom() {
    return !isClosed && size < LINES;
  }

  /** Files a job's next run. */
  public void add(Job<?> job) {
    jobs[size] = job;
    dueNanos[size] = job.dueNanos();
    size++;
    job.filed();
  }

  public void close() {
    if (hasRoom()) {
      isClosed = true;
    }
  }

  /** Returns when each line is due. */
  public long[] times() {
    long[] times = new long[size];
    for (int line = 0; line < times.length; line++) {
      times[line] = dueNanos[line];
    }
    return times;
  }

  public Job<?> job(int line) {
    return jobs[line];
  }

  /** Asks in one go for the jobs of these lines. */
  public void prefetch(List<Integer> lines) {
    Slots all = Shared.read(requireNonNull(Shared.handleOf(jobs)));
    List<Handle> wanted = new ArrayList<>();
    for (int line : lines) {
      wanted.add(Shared.node().resolve(all, line));
    }
    Shared.node().prefetch(wanted);
  }
}
