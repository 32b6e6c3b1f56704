package io.oneheap.runtime.jvm;

import static java.util.Objects.requireNonNull;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Notes a value for each of some instances, and keeps none of them alive. Thread-safe. */
public final class WeakIdentityMap<V> {
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private final Map<Key, V> entries = new ConcurrentHashMap<>();
  private final Consumer<V> onCollected;

  private static final class Key extends WeakReference<Object> {
    private final int hash;
    private final @Nullable WeakIdentityMap<?> map;

    /** With no map, it serves only for a search. */
    Key(Object instance, @Nullable WeakIdentityMap<?> map) {
      super(instance, map == null ? null : COLLECTED);
      this.map = map;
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

  /** {@link #dropCollected} tells {@code onCollected} of each value whose instance is gone. */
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
    dropCollected();
    return entries.putIfAbsent(new Key(instance, this), value);
  }

  public void put(Object instance, V value) {
    dropCollected();
    entries.put(new Key(instance, this), value);
  }

  /**
   * Drops, from all maps, the values whose instances are gone. A quiet node must do so too, since a
   * value may keep a shared object from being freed.
   */
  public static void dropCollected() {
    while (COLLECTED.poll() instanceof Key key) {
      requireNonNull(key.map).drop(key);
    }
  }

  private void drop(Key key) {
    V gone = entries.remove(key);
    if (gone != null) {
      onCollected.accept(gone);
    }
  }

  public void remove(Object instance) {
    entries.remove(new Key(instance, null));
  }
}
