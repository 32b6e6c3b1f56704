package io.oneheap.runtime.jvm;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Notes a value for each of some instances, and keeps none of them alive. Thread-safe. */
public final class WeakIdentityMap<V> {
  private final Map<Key, V> entries = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();
  private final Consumer<V> onCollected;

  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object instance, @Nullable ReferenceQueue<Object> queue) {
      super(instance, queue);
      hash = System.identityHashCode(instance);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object instance = get();
      return other == this
          || (instance != null && other instanceof Key key && key.refersTo(instance));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** Some later change tells {@code onCollected} of each value whose instance is gone. */
  public WeakIdentityMap(Consumer<V> onCollected) {
    this.onCollected = onCollected;
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** It hashes no instance, which may yet be given a chosen hash. Every key has been hashed. */
  public @Nullable V get(Object instance) {
    return isEmpty() || HashHeaders.isUnhashed(instance)
        ? null
        : entries.get(new Key(instance, null));
  }

  /** Returns the value that the instance had already, or null. */
  public @Nullable V putIfAbsent(Object instance, V value) {
    purge();
    return entries.putIfAbsent(new Key(instance, collected), value);
  }

  public void put(Object instance, V value) {
    purge();
    entries.put(new Key(instance, collected), value);
  }

  private void purge() {
    for (Object key = collected.poll(); key != null; key = collected.poll()) {
      V gone = entries.remove((Key) key);
      if (gone != null) {
        onCollected.accept(gone);
      }
    }
  }

  public void remove(Object instance) {
    entries.remove(new Key(instance, null));
  }
}
