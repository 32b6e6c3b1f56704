package io.oneheap.node.section;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Maps tasks by identity, and does not keep them alive. Thread-safe, and reads never block. */
public final class TaskTable<V> {
  private final Map<Key, V> entries = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  /** Never below the number of entries. The map's own count can be, while others change it. */
  private final AtomicInteger count = new AtomicInteger();

  public void merge(Object task, V value, BinaryOperator<V> merger) {
    for (Reference<?> gone; (gone = collected.poll()) != null; ) {
      removeKey(gone);
    }
    entries.compute(
        new Key(task, collected),
        (key, earlier) -> {
          if (earlier != null) {
            return merger.apply(earlier, value);
          }
          count.incrementAndGet();
          return value;
        });
  }

  public @Nullable V get(Object task) {
    return count.get() == 0 ? null : entries.get(new Key(task, null));
  }

  public @Nullable V remove(Object task) {
    return get(task) == null ? null : removeKey(new Key(task, null));
  }

  /** Returns the task's value, if it has one, and replaces it. A null in its place removes it. */
  public @Nullable V getAndUpdate(Object task, Function<V, @Nullable V> update) {
    for (V value; (value = get(task)) != null; ) {
      Key key = new Key(task, null);
      V next = update.apply(value);
      if (next != null && entries.replace(key, value, next)) {
        return value;
      } else if (next == null && entries.remove(key, value)) {
        count.decrementAndGet();
        return value;
      }
    }
    return null;
  }

  boolean anyTask(Predicate<Object> test) {
    return entries.keySet().stream()
        .map(Key::get)
        .anyMatch(task -> task != null && test.test(task));
  }

  private @Nullable V removeKey(Reference<?> key) {
    V removed = entries.remove(key);
    if (removed != null) {
      count.decrementAndGet();
    }
    return removed;
  }

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object task, @Nullable ReferenceQueue<Object> queue) {
      super(task, queue);
      hash = System.identityHashCode(task);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object task = get();
      return this == other || (task != null && other instanceof Key key && key.refersTo(task));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }
}
