package io.oneheap.spring.support;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps a value for as long as its key lives. A value must not refer to its key. Thread-safe. */
public final class WeakIdentityMap<V> {
  private static final ReferenceQueue<Object> COLLECTED = new ReferenceQueue<>();

  private final Map<Object, V> values = new ConcurrentHashMap<>();

  private static final class Key extends WeakReference<Object> {
    private final int hash;
    private final Map<Object, ?> map;

    Key(Object object, Map<Object, ?> map) {
      super(object, COLLECTED);
      this.map = map;
      hash = System.identityHashCode(object);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      Object object = get();
      return other == this || (object != null && other instanceof Key key && key.refersTo(object));
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** Finds a key without making a weak reference. A map asks it, and not its keys, for equality. */
  private record Probe(Object object) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key key && key.refersTo(object);
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(object);
    }
  }

  public @Nullable V get(Object key) {
    return values.get(new Probe(key));
  }

  public V computeIfAbsent(Object key, Supplier<V> value) {
    V known = get(key);
    return known != null ? known : values.computeIfAbsent(keep(key), same -> value.get());
  }

  public void put(Object key, V value) {
    if (!value.equals(get(key))) {
      values.put(keep(key), value);
    }
  }

  public void remove(Object key) {
    values.remove(new Probe(key));
  }

  private Key keep(Object key) {
    dropCollected();
    return new Key(key, values);
  }

  /** Drops, from all maps, the values whose keys are gone. Any addition does that too. */
  public static void dropCollected() {
    for (Reference<?> gone = COLLECTED.poll(); gone != null; gone = COLLECTED.poll()) {
      ((Key) gone).map.remove(gone);
    }
  }
}
