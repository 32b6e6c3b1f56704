package io.oneheap.runtime.stored;

import java.util.ArrayList;
import java.util.List;

/** One executor's tasks that have thrown, for {@code oneheap tasks}, which reads these fields. */
public final class FailedTasks {
  public static final int MOST_LINES = 20;

  private final List<String> latest = new ArrayList<>();

  @SuppressWarnings("UnusedVariable") // The command reads it.
  private long count;

  public synchronized void add(long failures, List<String> lines) {
    count += failures;
    latest.addAll(lines);
    latest.subList(0, Math.max(0, latest.size() - MOST_LINES)).clear();
  }
}
