package io.oneheap.replication.base;

import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.disk.LostFileException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Gives tasks to the disk, and reports and paces their failures. */
public final class DiskQueue {
  private record Setback(long atNanos, Runnable callback) {}

  private final Disk disk;
  private final Timing timing;
  private final RecentWarnings warnings;
  private final Queue<Setback> setbacks = new ArrayDeque<>();
  private boolean closed;

  public DiskQueue(Disk disk, Timing timing, RecentWarnings warnings) {
    this.disk = disk;
    this.timing = timing;
    this.warnings = warnings;
  }

  /** A failure is told only after a pause, so its callback may simply try again. */
  public <T> void submit(Disk.Lane lane, Disk.Task<T> task, Consumer<T> done, Runnable failed) {
    disk.submit(
        lane,
        task,
        result -> {
          if (!closed) {
            done.accept(result);
          }
        },
        e -> {
          warnings.report("disk", describe(e));
          setbacks.add(new Setback(timing.nowNanos(), failed));
        });
  }

  // Java has no exception of its own for EMFILE and ENFILE.
  private static String describe(IOException e) {
    if (e instanceof LostFileException) {
      return String.valueOf(e.getMessage());
    }
    return e.toString().contains("Too many open files")
        ? "The server has run out of file descriptors: "
            + e
            + ". Raise its limit on open files, or find what holds so many connections to it."
        : "The disk failed: " + e + ". Free some space, or repair it.";
  }

  public void change(Disk.Lane lane, Change change, Runnable done, Runnable failed) {
    submit(
        lane,
        directory -> {
          change.run(directory);
          return true;
        },
        unused -> done.run(),
        failed);
  }

  /** Repeats a change until it succeeds. */
  public void insist(Disk.Lane lane, Change change, Runnable done) {
    change(lane, change, done, () -> insist(lane, change, done));
  }

  public void tick() {
    while (!setbacks.isEmpty() && timing.since(setbacks.element().atNanos) >= timing.beatNanos()) {
      setbacks.remove().callback.run();
    }
  }

  /** Drops the callbacks of the tasks under way. */
  public void close() {
    closed = true;
  }

  /** A task with no result. */
  @FunctionalInterface
  public interface Change {
    void run(Directory directory) throws IOException;
  }
}
