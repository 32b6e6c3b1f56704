package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.WovenFields;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes sure that a woven hash table, such as a library's, finds on this node the keys that another
 * JVM has placed in it. Not for programs.
 */
public final class TableKeys {
  private static final int KEYS_SAMPLED = 8;
  private static final int MOST_KEYS = 64;

  /** The check itself looks keys up. */
  private static final ThreadLocal<Boolean> CHECKING = ThreadLocal.withInitial(() -> false);

  /** A wrapper has no array, and leaves the check to the table inside it. */
  private static final ClassValue<Boolean> IS_TABLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return (Map.class.isAssignableFrom(type) || Set.class.isAssignableFrom(type))
              && hasArray(type);
        }
      };

  private TableKeys() {}

  /** Begins a container's method that may look up its first argument. */
  public static void lookingUp(Object container, @Nullable Object key) {
    Handle handle = ((Shareable) container).oneheapHandle();
    if (handle == null
        || handle.findsItsKeys
        || Shared.isSlotValue(key)
        || !IS_TABLE.get(container.getClass())
        || CHECKING.get()) {
      return;
    }
    CHECKING.set(true);
    try {
      handle.findsItsKeys = check(container);
    } finally {
      CHECKING.set(false);
    }
  }

  /** Returns false if the table has no keys to judge by. */
  private static boolean check(Object table) {
    Collection<?> keys = table instanceof Map<?, ?> map ? map.keySet() : (Set<?>) table;
    List<Object> sample = new ArrayList<>();
    Iterator<?> all = keys.iterator();
    int met = 0;
    for (; met < MOST_KEYS && sample.size() < KEYS_SAMPLED && all.hasNext(); met++) {
      Object key = all.next();
      if (!Shared.isSlotValue(key)) {
        sample.add(key);
      }
    }
    for (Object key : sample) {
      if (!keys.contains(key)) {
        throw new UnshareableException(
            ("This shared %s has a key of %s that it cannot find on this node, since it hashes"
                    + " otherwise than in the JVM that stored it. The key's hashCode or the JDK has"
                    + " changed, or the hash rests on an identity. Copy the entries to a HashMap or"
                    + " a HashSet: iteration still works.")
                .formatted(table.getClass().getName(), key.getClass().getName()));
      }
    }
    return met > 0;
  }

  private static boolean hasArray(@Nullable Class<?> type) {
    return type != null
        && (WovenFields.declaredIn(type).stream().anyMatch(field -> field.getType().isArray())
            || hasArray(type.getSuperclass()));
  }
}
