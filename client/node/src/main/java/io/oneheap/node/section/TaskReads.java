package io.oneheap.node.section;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * What a section's tasks have read. The section may write what they worked out from it, so their
 * reads count as its own. Thread-safe.
 */
final class TaskReads {
  private static final int FEW_TASKS = 64;

  /** One task's list. A started thread is a task until it dies. */
  static final class Task {
    final TaskReads section;
    final ReadList list = new ReadList();
    private final Thread thread = Thread.currentThread();
    volatile boolean isOver;

    private Task(TaskReads section) {
      this.section = section;
    }
  }

  private final List<Task> tasks = new ArrayList<>();

  // The reads of tasks that are over, so that many tasks need little memory.
  private final ReadList onlyRead = new ReadList();
  private final ReadList alsoWritten = new ReadList();

  private int mergeAt = FEW_TASKS;
  private volatile boolean isOpen = true;

  /** Returns whether the section goes on. */
  boolean isOpen() {
    return isOpen;
  }

  /** Starts the list of the task that the current thread runs. */
  synchronized Task add(ChangeClock clock) {
    if (tasks.size() >= mergeAt) {
      tasks.removeIf(task -> mergeIfOver(task, clock));
      mergeAt = FEW_TASKS + 2 * tasks.size();
    }
    Task task = new Task(this);
    tasks.add(task);
    return task;
  }

  private boolean mergeIfOver(Task task, ChangeClock clock) {
    boolean isOver = task.isOver || !task.thread.isAlive();
    if (isOver) {
      onlyRead.absorb(task.list, false, clock);
      alsoWritten.absorb(task.list, true, clock);
    }
    return isOver;
  }

  synchronized void forEach(Consumer<ReadList> action) {
    action.accept(onlyRead);
    action.accept(alsoWritten);
    tasks.forEach(task -> action.accept(task.list));
  }

  synchronized void close() {
    isOpen = false;
    tasks.clear();
    onlyRead.clear();
    alsoWritten.clear();
  }
}
