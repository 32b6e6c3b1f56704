package io.oneheap.runtime.executor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.runtime.coordination.HeapClock;
import io.oneheap.runtime.monitors.Waiters;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.shipping.Counterparts;
import io.oneheap.runtime.stored.Agenda;
import io.oneheap.runtime.stored.Job;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node's end of a shared executor. Thread-safe. */
final class SharedExecutor implements ScheduledExecutorService, Counterparts.NamedExecutor {
  private final Node node = Shared.node();
  private final String name;
  private final Supplier<List<Agenda>> agendas;
  private final Failures failures;
  private final @Nullable ClassLoader loader = Thread.currentThread().getContextClassLoader();
  private final List<Dispatcher> dispatchers = new CopyOnWriteArrayList<>();
  private final AtomicBoolean isGrowing = new AtomicBoolean();

  private SharedExecutor(ExecutorBacklog backlog, Supplier<List<Agenda>> agendas) {
    this.name = backlog.executor();
    this.agendas = agendas;
    failures = new Failures(backlog);
    backlog.follow(dispatchers);
  }

  /** {@code later} gives the agendas again, once the heap has gained a stripe. */
  static SharedExecutor start(
      ExecutorBacklog backlog, List<Agenda> first, Supplier<List<Agenda>> later) {
    SharedExecutor executor = new SharedExecutor(backlog, later);
    try {
      executor.serve(first);
    } catch (OutOfMemoryError noThread) {
      executor.shutdownNow();
      throw noThread;
    }
    return executor;
  }

  /** Starts a dispatcher for each agenda that has none. */
  private synchronized void serve(List<Agenda> all) {
    if (dispatchers.isEmpty() || !isShutdown()) {
      for (Agenda agenda : all.subList(dispatchers.size(), all.size())) {
        Workers workers = new Workers(name, loader, run -> new Attempt(run, this::file, failures));
        Dispatcher added = new Dispatcher(name, agenda, workers, failures, this::followStripes);
        dispatchers.add(added);
        try {
          added.thread.start();
        } catch (OutOfMemoryError noThread) {
          dispatchers.remove(added);
          throw noThread;
        }
      }
    }
  }

  /** Other nodes may file runs on a new stripe's agenda, and then die. */
  private void followStripes() {
    if (dispatchers.size() < node.stripes() && isGrowing.compareAndSet(false, true)) {
      if (!node.health().lastingThread("oneheap-agenda-" + name, this::grow).tryStart()) {
        isGrowing.set(false);
      }
    }
  }

  private void grow() {
    try {
      serve(agendas.get());
    } catch (RuntimeException | OutOfMemoryError e) { // It may only have lacked a thread.
      failures.whileDispatching(e);
    } finally {
      isGrowing.set(false);
    }
  }

  @Override
  public <V> Job<V> schedule(Callable<V> task, long delay, TimeUnit unit) {
    return accept(new Job<>(task, dueIn(delay, unit)));
  }

  @Override
  public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
    return accept(new Job<@Nullable Object>(task, null, dueIn(delay, unit), 0));
  }

  @Override
  public ScheduledFuture<?> scheduleAtFixedRate(
      Runnable task, long delay, long period, TimeUnit unit) {
    return accept(new Job<@Nullable Object>(task, null, dueIn(delay, unit), nanos(period, unit)));
  }

  @Override
  public ScheduledFuture<?> scheduleWithFixedDelay(
      Runnable task, long delay, long period, TimeUnit unit) {
    return accept(new Job<@Nullable Object>(task, null, dueIn(delay, unit), -nanos(period, unit)));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A failure is logged.
  public void execute(Runnable task) {
    submit(task);
  }

  @Override
  public Future<?> submit(Runnable task) {
    return schedule(task, 0, NANOSECONDS);
  }

  @Override
  public <T> Future<T> submit(Runnable task, T result) {
    return accept(new Job<>(task, result, HeapClock.nanos(), 0));
  }

  @Override
  public <T> Job<T> submit(Callable<T> task) {
    return schedule(task, 0, NANOSECONDS);
  }

  private static long dueIn(long delay, TimeUnit unit) {
    return HeapClock.after(HeapClock.nanos(), Math.max(0, unit.toNanos(delay)));
  }

  private static long nanos(long period, TimeUnit unit) {
    if (period <= 0) {
      throw new IllegalArgumentException("A period must be positive, but this one is " + period);
    }
    return unit.toNanos(period);
  }

  private <V extends @Nullable Object> Job<V> accept(Job<V> job) {
    Strand strand = node.strand();
    if (isShutdown()) {
      throw new RejectedExecutionException(this + " has been shut down on this node.");
    } else if (strand.isInSnapshot()) {
      Shared.writer(toString());
    }
    // Beside the caller's lock, the job adds no stripe to its batch.
    int partition =
        strand.locks().any()
            ? Ids.partition(strand.locks().outermost().id())
            : ThreadLocalRandom.current().nextInt(Ids.PARTITIONS);
    long dueNanos = job.dueNanos();
    if (strand.shippedBody() != null) {
      job.filed(); // If the section is undone, nobody ever sees it. This spares the holder a draft.
    }
    Shared.encode(job, partition, toString());
    failures.scheduledHere(job);
    file(job);
    long delayNanos = strand.shippedBody() == null ? Long.MAX_VALUE : dueNanos - HeapClock.nanos();
    if (delayNanos < Filing.SOON_NANOS) {
      Counterparts.leaveToCaller(this, job.handle(), dueNanos, delayNanos);
    }
    return job;
  }

  @Override
  public void adopt(Handle job, long dueNanos, long delayNanos) {
    dispatcherOf(job).adopt(job, dueNanos, delayNanos);
  }

  private void file(Job<?> job) {
    dispatcherOf(job.handle()).filing.file(job);
  }

  /** Any agenda will do, but that of the job's stripe needs no other stripe. */
  private Dispatcher dispatcherOf(Handle job) {
    return dispatchers.get(node.stripeOf(job.id()) % dispatchers.size());
  }

  @Override
  public <T> List<Future<T>> invokeAll(Collection<? extends Callable<T>> tasks)
      throws InterruptedException {
    return invokeAll(tasks, Waiters.FOREVER, NANOSECONDS);
  }

  @Override
  public <T> List<Future<T>> invokeAll(
      Collection<? extends Callable<T>> tasks, long timeout, TimeUnit unit)
      throws InterruptedException {
    try (Invocation<T> invocation = new Invocation<>(unit.toNanos(timeout))) {
      return invocation.submit(tasks, this).all();
    }
  }

  @Override
  public <T> T invokeAny(Collection<? extends Callable<T>> tasks)
      throws InterruptedException, ExecutionException {
    try {
      return invokeAny(tasks, Waiters.FOREVER, NANOSECONDS);
    } catch (TimeoutException e) {
      throw new AssertionError("A wait with no limit ran out", e);
    }
  }

  @Override
  public <T> T invokeAny(Collection<? extends Callable<T>> tasks, long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try (Invocation<T> invocation = new Invocation<>(unit.toNanos(timeout))) {
      return invocation.submit(tasks, this).any();
    }
  }

  @Override
  public synchronized void shutdown() {
    long now = HeapClock.nanos();
    dispatchers.forEach(each -> each.workers.stopAfter(now));
  }

  /** Returns no tasks, since those that wait stay in the heap for other nodes. */
  @Override
  public synchronized List<Runnable> shutdownNow() {
    dispatchers.forEach(each -> each.workers.stopNow());
    return List.of();
  }

  @Override
  public boolean isShutdown() {
    return dispatchers.get(0).workers.isStopping();
  }

  @Override
  public boolean isTerminated() {
    return dispatchers.stream().noneMatch(each -> each.thread.isAlive());
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    long limitNanos = Math.max(0, unit.toNanos(timeout));
    long start = System.nanoTime();
    for (Dispatcher each : dispatchers) {
      NANOSECONDS.timedJoin(each.thread, limitNanos - (System.nanoTime() - start));
    }
    return isTerminated();
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public String toString() {
    return "Heap.executor(" + name + ")";
  }
}
