package io.oneheap.runtime.jvm;

import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Has one instance for each key, for as long as anything else refers to it. Thread-safe. */
public final class WeakValueMap {
  private final Map<Object, Entry> entries = new ConcurrentHashMap<>();
  private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

  private static final class Entry extends WeakReference<Object> {
    final Object key;

    Entry(Object key, Object instance, ReferenceQueue<Object> queue) {
      super(instance, queue);
      this.key = key;
    }
  }

  public @Nullable Object get(Object key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.get();
  }

  /** Returns the key's instance, which is the offered one if it had none. No key may reach it. */
  public Object offer(Object key, Object offered) {
    while (collected.poll() instanceof Entry gone) {
      entries.remove(gone.key, gone);
    }
    while (true) {
      Entry entry = entries.get(key);
      Object present = entry == null ? null : entry.get();
      if (present != null) {
        return present;
      } else if (entry != null) {
        entries.remove(key, entry);
      } else if (entries.putIfAbsent(key, new Entry(key, offered, collected)) == null) {
        return offered;
      }
    }
  }
}
