package io.oneheap.runtime.sharing;

import io.oneheap.protocol.Composite;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Has all of a node's stores of an enum constant share one slot value. Thread-safe. */
final class StoredEnums {
  private static final Map<Object, Composite> STORED = new ConcurrentHashMap<>();

  private StoredEnums() {}

  /** Returns null for anything but a constant that has been stored before. */
  static @Nullable Composite slotValueOf(@Nullable Object value) {
    return value instanceof Enum ? STORED.get(value) : null;
  }

  static void note(Composite stored, Object value) {
    if (value instanceof Enum) {
      STORED.putIfAbsent(value, stored);
    }
  }
}
