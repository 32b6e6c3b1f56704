package io.oneheap.runtime.stored;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Runs that one node has filed. A line's job tells whether its run is over, and only then may the
 * line change. The caller holds the page's lock to write, and needs none to read a closed page.
 */
public final class Page {
  private static final int LINES = 250;

  private final Job<?>[] jobs = new Job<?>[LINES];
  private final long[] dueNanos = new long[LINES];
  private int size;
  private boolean isClosed;

  /** How many runs are still to come, and how many different jobs the other lines keep. */
  public record Count(int waiting, int endedJobs) {}

  public Handle handle() {
    return requireNonNull(Shared.handleOf(this));
  }

  public boolean hasRoom() {
    return !isClosed && size < LINES;
  }

  /** Tells whether exactly half its lines are used. */
  public boolean isHalfFull() {
    return size == LINES / 2;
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

  /** Needs no lock, and may be late. */
  public Count count() {
    int lines = size;
    List<Integer> over = linesOver(lines);
    return new Count(lines - over.size(), (int) over.stream().map(this::job).distinct().count());
  }

  /**
   * Keeps one ended job for all the runs that are over, since every release expects a job on each
   * line. Returns how many runs are still to come. With none, the page is closed instead.
   */
  public int dropEndedJobs() {
    List<Integer> over = linesOver(size);
    if (over.size() == size) {
      close();
      return 0;
    }
    for (int line : over) {
      Job<?> kept = jobs[over.get(0)];
      if (!kept.equals(jobs[line])) {
        jobs[line] = kept;
      }
    }
    return size - over.size();
  }

  private List<Integer> linesOver(int lines) {
    List<Integer> all = IntStream.range(0, lines).boxed().toList();
    prefetch(all);
    return all.stream().filter(line -> !jobs[line].awaitsRun(dueNanos[line])).toList();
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
