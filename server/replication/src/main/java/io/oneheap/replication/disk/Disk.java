package io.oneheap.replication.disk;

import java.io.IOException;
import java.util.function.Consumer;

/** A directory, and a way to work on it while the owner's thread goes on. */
public interface Disk {
  /** Tasks in one lane run in order. Lanes run side by side, so bulk work never delays the log. */
  enum Lane {
    LOG,
    SEGMENTS,
    SNAPSHOTS
  }

  /** Runs on another thread, so it may touch only the directory and values that never change. */
  @FunctionalInterface
  interface Task<T> {
    T run(Directory directory) throws IOException;
  }

  /** Returns the directory itself, for work before the owner's loop starts. */
  Directory directory();

  /** Queues a task. One of the two callbacks runs later, on the owner's thread. */
  <T> void submit(Lane lane, Task<T> task, Consumer<T> done, Consumer<IOException> failed);
}
