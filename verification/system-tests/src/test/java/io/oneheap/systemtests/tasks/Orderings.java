package io.oneheap.systemtests.tasks;

import io.oneheap.unwoven.Pool;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The unshared things by which {@link OrderingsIT} orders two threads. */
final class Orderings {
  private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(int[].class);

  static final class Flag {
    static final AtomicIntegerFieldUpdater<Flag> COUNT =
        AtomicIntegerFieldUpdater.newUpdater(Flag.class, "count");
    static volatile Object last = "";
    static Object lastUnderLock = "";

    volatile int count;
    volatile boolean isSet;
    boolean isUp;

    synchronized void raise() {
      isUp = true;
    }

    synchronized boolean isRaised() {
      return isUp;
    }

    static synchronized void raise(Flag flag) {
      lastUnderLock = flag;
    }

    static synchronized boolean isRaised(Flag flag) {
      return lastUnderLock == flag;
    }
  }

  @SuppressWarnings("serial")
  static final class Switch extends AtomicBoolean {}

  record Signal(Runnable tell, BooleanSupplier isTold) {}

  enum Way {
    VOLATILE_FIELD,
    VOLATILE_FLAG,
    INHERITED_ATOMIC,
    STATIC_FIELD,
    FIELD_UPDATER,
    VAR_HANDLE,
    ATOMIC,
    COUNTER,
    METHOD_REFERENCE,
    BLOCK,
    METHOD,
    STATIC_METHOD,
    EXPLICIT_LOCK,
    STAMPED_LOCK,
    SEMAPHORE,
    POOL,
    TRANSFER_POOL,
    SUBCLASS_OF_A_QUEUE,
    OVERRIDDEN_QUEUE,
    DRAINED_SUBCLASS,
    WALKED_SUBCLASS,
    LIBRARYS_POOL,
    MAP,
    SET,
    LIST,
    DERIVED_FUTURE,
    ALL_FUTURES,
    FAILED_FUTURE,
    INLINE_TASK
  }

  @SuppressWarnings("serial")
  static final class Jobs extends ConcurrentLinkedQueue<Object> {}

  @SuppressWarnings("serial")
  static final class Newest extends LinkedBlockingDeque<Object> {
    @Override
    public boolean offer(Object job) {
      return super.offerFirst(job);
    }

    @Override
    public @Nullable Object poll() {
      return super.pollFirst();
    }
  }

  /** The ways for which the agent has no hook. */
  enum Unseen {
    LIBRARYS_MONITOR,
    PIPE;

    Signal signal() {
      List<Boolean> vector = new Vector<>();
      return switch (this) {
        case LIBRARYS_MONITOR -> new Signal(() -> vector.add(true), () -> !vector.isEmpty());
        case PIPE -> {
          Pipe pipe = unchecked(Pipe::open);
          yield new Signal(
              () -> unchecked(() -> pipe.sink().write(ByteBuffer.allocate(1))),
              () -> unchecked(() -> pipe.source().read(ByteBuffer.allocate(1))) > 0);
        }
      };
    }

    private static <T> T unchecked(Callable<T> step) {
      try {
        return step.call();
      } catch (Exception e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private Orderings() {}

  static Signal signal(Way way) {
    Flag flag = new Flag();
    int[] array = {0};
    Switch own = new Switch();
    AtomicBoolean atomic = new AtomicBoolean();
    AtomicInteger counter = new AtomicInteger();
    ReadWriteLock lock = new ReentrantReadWriteLock();
    Pool pool = new Pool();
    Semaphore permits = new Semaphore(1);
    permits.acquireUninterruptibly(); // As a limiter, whose permit the writer gives back.
    Map<String, Integer> map = new ConcurrentHashMap<>();
    Set<Way> set = ConcurrentHashMap.newKeySet();
    List<Way> list = new CopyOnWriteArrayList<>();
    CompletableFuture<String> future = new CompletableFuture<>();
    CompletableFuture<String> second = new CompletableFuture<>();
    CompletableFuture<Integer> derived = future.thenApply(String::length);
    CompletableFuture<Void> both = CompletableFuture.allOf(future, second);
    FutureTask<String> task = new FutureTask<>(() -> "");
    Jobs jobs = new Jobs();
    Newest newest = new Newest();
    return switch (way) {
      case VOLATILE_FIELD -> new Signal(() -> flag.count = 1, () -> flag.count > 0);
      case VOLATILE_FLAG -> new Signal(() -> flag.isSet = true, () -> flag.isSet);
      case INHERITED_ATOMIC -> new Signal(() -> own.set(true), () -> own.get());
      case STATIC_FIELD -> new Signal(() -> Flag.last = flag, () -> Flag.last == flag);
      case FIELD_UPDATER -> new Signal(() -> Flag.COUNT.set(flag, 1), () -> flag.count > 0);
      case VAR_HANDLE ->
          new Signal(
              () -> ELEMENTS.setRelease(array, 0, 1),
              () -> (int) ELEMENTS.getAcquire(array, 0) > 0);
      case ATOMIC -> new Signal(() -> atomic.set(true), () -> atomic.get());
      case COUNTER -> new Signal(() -> counter.incrementAndGet(), () -> counter.get() > 0);
      case METHOD_REFERENCE -> new Signal(counter::incrementAndGet, () -> counter.get() > 0);
      case BLOCK -> new Signal(() -> inBlock(flag, true), () -> inBlock(flag, false));
      case METHOD -> new Signal(flag::raise, flag::isRaised);
      case STATIC_METHOD -> new Signal(() -> Flag.raise(flag), () -> Flag.isRaised(flag));
      case EXPLICIT_LOCK ->
          new Signal(
              () -> under(lock.writeLock(), flag, true), () -> under(lock.readLock(), flag, false));
      case STAMPED_LOCK -> stamped(flag);
      case SEMAPHORE -> new Signal(() -> permits.release(), () -> permits.tryAcquire());
      case POOL -> givingBack(new ArrayBlockingQueue<>(1, false, List.of(flag)));
      case TRANSFER_POOL -> givingBack(new LinkedTransferQueue<>(List.of(flag)));
      case SUBCLASS_OF_A_QUEUE -> new Signal(() -> jobs.add(flag), () -> jobs.poll() != null);
      case OVERRIDDEN_QUEUE -> new Signal(() -> newest.offer(flag), () -> newest.poll() != null);
      case DRAINED_SUBCLASS ->
          new Signal(() -> newest.push(flag), () -> newest.drainTo(new ArrayList<>()) > 0);
      case WALKED_SUBCLASS ->
          new Signal(
              () -> jobs.addAll(List.of(flag)),
              () -> jobs.iterator().hasNext() && jobs.iterator().next() == flag);
      case LIBRARYS_POOL -> new Signal(() -> pool.giveBack(flag), () -> pool.borrow() != null);
      case MAP -> new Signal(() -> map.put("paid", 1), () -> map.get("paid") != null);
      case SET -> new Signal(() -> set.add(way), () -> !set.isEmpty());
      case LIST -> new Signal(() -> list.add(way), () -> list.contains(way));
      case DERIVED_FUTURE -> new Signal(() -> future.complete(""), () -> derived.join() == 0);
      case ALL_FUTURES ->
          new Signal(
              () -> future.complete(""),
              () -> {
                second.complete("");
                return both.isDone();
              });
      case FAILED_FUTURE ->
          new Signal(() -> future.completeExceptionally(new Error()), () -> fails(future));
      case INLINE_TASK -> new Signal(task, () -> task.isDone());
    };
  }

  private static Signal givingBack(Queue<Object> pool) {
    Object borrowed = pool.remove();
    return new Signal(() -> pool.add(borrowed), () -> pool.poll() != null);
  }

  private static boolean inBlock(Flag flag, boolean raise) {
    synchronized (flag) {
      return flag.isUp |= raise;
    }
  }

  private static boolean under(Lock lock, Flag flag, boolean raise) {
    lock.lock();
    try {
      return raise ? (flag.isUp = true) : flag.isUp;
    } finally {
      lock.unlock();
    }
  }

  private static Signal stamped(Flag flag) {
    StampedLock lock = new StampedLock();
    return new Signal(
        () -> {
          long stamp = lock.writeLock();
          flag.isUp = true;
          lock.unlockWrite(stamp);
        },
        () -> {
          long stamp = lock.readLock();
          boolean isUp = flag.isUp;
          lock.unlockRead(stamp);
          return isUp;
        });
  }

  private static boolean fails(CompletableFuture<?> future) {
    try {
      return future.get() == null;
    } catch (ExecutionException | InterruptedException e) {
      return true;
    }
  }
}
