package io.oneheap.runtime.stored;

/**
 * The one run of a job that is not periodic, as a body to be shipped. It needs the job's monitor.
 *
 * @param task is the job's own, and is named so that its copy travels along
 */
public record DueRun(Job<?> job, long dueNanos, Runnable task) implements Runnable {
  @Override
  public void run() {
    if (job.awaitsRun(dueNanos)) {
      task.run();
    }
    if (job.awaitsRun(dueNanos)) { // The task may have cancelled itself.
      job.returned(null);
    }
  }
}
