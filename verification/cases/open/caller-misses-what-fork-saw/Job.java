package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The program that {@code run} starts. */
public class Job {
  static class Result {
    int value;
  }

  int parts = 2;
  volatile boolean done;
  final Map<String, Boolean> finished = new ConcurrentHashMap<>();
  final Result result = new Result();

  void finish() {
    synchronized (result) {
      result.value = 42;
    }
    finished.put("job", true);
    done = true;
  }

  /** Returns the result if every part says that the job is done, and otherwise -1. */
  int collect(IntPredicate part) {
    int before = result.value;
    boolean all = IntStream.range(0, parts).parallel().allMatch(part);
    return all ? result.value : before - 1;
  }

  /** Stands for a computation, in which the thread neither waits nor synchronizes. */
  static void compute(int millis) {
    for (long end = System.nanoTime() + millis * 1_000_000L; System.nanoTime() - end < 0; ) {
      Math.random();
    }
  }

  static void check(String way, BiPredicate<Job, Future<?>> isDone) throws Exception {
    Job job = root(way, Job::new);
    ForkJoinPool.commonPool().submit(() -> {}).get();
    Thread caller = Thread.currentThread();
    Future<?> worker =
        start(
            () -> {
              Thread.sleep(400);
              job.finish();
              return job.done && job.finished.get("job");
            });
    try {
      int got =
          job.collect(
              part -> {
                boolean isFork = Thread.currentThread() != caller;
                compute(isFork ? 1500 : 200);
                return !isFork || isDone.test(job, worker);
              });
      say(way + ": the result is " + got);
      if (got == -1) {
        say("BROKEN: the job was not done in time");
      }
      expect("the caller sees the result once its fork has " + way, got != 0);
    } catch (HeapException e) {
      say("ok: " + way + " threw " + e);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          check("read a shared volatile field", (job, worker) -> job.done);
          check(
              "read a key of a shared concurrent map",
              (job, worker) -> job.finished.containsKey("job"));
          check(
              "waited for a future",
              (job, worker) -> {
                try {
                  return worker.get() != null;
                } catch (Exception e) {
                  throw new IllegalStateException(e);
                }
              });
        });
  }
}
