package io.oneheap.spring.stored;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/** Makes anew what can be shared only if woven code has made it, as this package's is. */
public final class ImportedParts {
  private ImportedParts() {}

  /** Returns an empty one like a concurrent queue or key set, or null for anything else. */
  public static @Nullable Collection<?> emptyLike(Object original, Class<?> type) {
    if (original instanceof ConcurrentHashMap.KeySetView<?, ?> keys) {
      return keys.getMappedValue() == null ? null : newKeySet();
    } else if (type == ConcurrentLinkedQueue.class) {
      return new ConcurrentLinkedQueue<>();
    } else if (type == ConcurrentLinkedDeque.class) {
      return new ConcurrentLinkedDeque<>();
    } else if (type == LinkedBlockingQueue.class) {
      return new LinkedBlockingQueue<>(capacityOf(original));
    } else if (type == LinkedBlockingDeque.class) {
      return new LinkedBlockingDeque<>(capacityOf(original));
    } else if (type == ArrayBlockingQueue.class) {
      return new ArrayBlockingQueue<>(capacityOf(original));
    }
    return type == PriorityBlockingQueue.class
        ? new PriorityBlockingQueue<>(1, ((PriorityBlockingQueue<?>) original).comparator())
        : null;
  }

  /** The agent leaves this call alone in a method that uses the view's own class. */
  private static Set<?> newKeySet() {
    return ConcurrentHashMap.newKeySet();
  }

  private static int capacityOf(Object original) {
    BlockingQueue<?> queue = (BlockingQueue<?>) original;
    return queue.size() + queue.remainingCapacity();
  }

  /** Returns one like a lock or a semaphore of the JDK's, or null for anything else. */
  public static @Nullable Object synchronizerLike(Object original) {
    Class<?> type = original.getClass();
    if (type == ReentrantLock.class) {
      return new ReentrantLock(((ReentrantLock) original).isFair());
    } else if (type == ReentrantReadWriteLock.class) {
      return new ReentrantReadWriteLock(((ReentrantReadWriteLock) original).isFair());
    }
    return type == Semaphore.class && original instanceof Semaphore permits
        ? new Semaphore(permits.availablePermits(), permits.isFair())
        : null;
  }

  /** Returns a read-only view of the same interfaces as {@code view}, around another collection. */
  public static Object readOnlyLike(Object view, Object wrapped) {
    if (view instanceof NavigableMap) {
      return Collections.unmodifiableNavigableMap((NavigableMap<?, ?>) wrapped);
    } else if (view instanceof SortedMap) {
      return Collections.unmodifiableSortedMap((SortedMap<?, ?>) wrapped);
    } else if (view instanceof Map) {
      return Collections.unmodifiableMap((Map<?, ?>) wrapped);
    } else if (view instanceof NavigableSet) {
      return Collections.unmodifiableNavigableSet((NavigableSet<?>) wrapped);
    } else if (view instanceof SortedSet) {
      return Collections.unmodifiableSortedSet((SortedSet<?>) wrapped);
    } else if (view instanceof Set) {
      return Collections.unmodifiableSet((Set<?>) wrapped);
    }
    return view instanceof List
        ? Collections.unmodifiableList((List<?>) wrapped)
        : Collections.unmodifiableCollection((Collection<?>) wrapped);
  }

  /** The same, for a synchronized view. */
  public static Object synchronizedLike(Object view, Object wrapped) {
    if (view instanceof NavigableMap) {
      return Collections.synchronizedNavigableMap((NavigableMap<?, ?>) wrapped);
    } else if (view instanceof SortedMap) {
      return Collections.synchronizedSortedMap((SortedMap<?, ?>) wrapped);
    } else if (view instanceof Map) {
      return Collections.synchronizedMap((Map<?, ?>) wrapped);
    } else if (view instanceof NavigableSet) {
      return Collections.synchronizedNavigableSet((NavigableSet<?>) wrapped);
    } else if (view instanceof SortedSet) {
      return Collections.synchronizedSortedSet((SortedSet<?>) wrapped);
    } else if (view instanceof Set) {
      return Collections.synchronizedSet((Set<?>) wrapped);
    }
    return view instanceof List
        ? Collections.synchronizedList((List<?>) wrapped)
        : Collections.synchronizedCollection((Collection<?>) wrapped);
  }
}
