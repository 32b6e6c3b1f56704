package io.oneheap.runtime.sharing;

import io.oneheap.FrameworkHooks.Watcher;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.types.JdkState;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.AbstractCollection;
import java.util.AbstractMap;
import java.util.Formatter;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the store of web sessions that a thread is about to change an unshared object of a copied
 * attribute. Thread-safe. Not for programs.
 */
public final class WatchedWrites {
  private static final WeakIdentityMap<Watcher> WATCHERS = new WeakIdentityMap<>(gone -> {});

  /** What the JDK's and the runtime's views, iterators and buffers call what they wrap. */
  private static final Set<String> OWNER_FIELDS =
      Set.of("shell", "this$0", "root", "map", "m", "c", "hb", "bb");

  private static final ClassValue<Optional<Field>> OWNERS =
      new ClassValue<>() {
        @Override
        protected Optional<Field> computeValue(Class<?> type) {
          if (type == Formatter.class) {
            return ownerIn(type, Set.of("a"));
          }
          boolean mayBeView =
              JdkState.isJdk(type)
                  ? type.getEnclosingClass() != null || Buffer.class.isAssignableFrom(type)
                  : type.getName().startsWith("io.oneheap.runtime.");
          return mayBeView ? ownerIn(type, OWNER_FIELDS) : Optional.empty();
        }
      };

  /** Not volatile: whatever hands a watched object to a thread also shows it this. */
  private static boolean inUse;

  private WatchedWrites() {}

  /** Replaces an object's watcher, which must not refer to it. */
  public static void watch(Object object, @Nullable Watcher watcher) {
    inUse = true;
    if (watcher == null) {
      WATCHERS.remove(object);
    } else if (!watcher.equals(WATCHERS.get(object))) {
      WATCHERS.put(object, watcher);
    }
  }

  public static @Nullable Watcher watcherOf(Object object) {
    return WATCHERS.get(object);
  }

  /** Precedes a write to a field or an element. */
  public static void writing(@Nullable Object object, @Nullable Object stored) {
    if (inUse && object != null && !HashHeaders.isUnhashed(object)) {
      tell(object, stored);
    } else if (inUse && object instanceof Object[]) {
      handing(stored); // The array may be a call's variable arguments.
    }
  }

  /** Precedes a call that changes an object, or the collection of which that is a view. */
  public static void changing(@Nullable Object object, @Nullable Object stored) {
    if (inUse && object != null) {
      changingThrough(object, stored);
    }
  }

  /** Precedes a call that gives an object, and so what that wraps, to a library or the JDK. */
  public static void handing(@Nullable Object object) {
    if (inUse && object != null) {
      handingThrough(object);
    }
  }

  private static void handingThrough(Object object) {
    Watcher watcher = HashHeaders.isUnhashed(object) ? null : watcherOf(object);
    if (watcher != null) {
      watcher.handing(object);
    } else if (mayWrap(object)) {
      handing(ownerOf(object));
    }
  }

  /** Spares most operands the look-up of their class. */
  private static boolean mayWrap(Object object) {
    return object instanceof Buffer
        || object instanceof Formatter
        || object instanceof AbstractCollection
        || object instanceof AbstractMap;
  }

  private static void changingThrough(Object object, @Nullable Object stored) {
    writing(object, stored);
    changing(ownerOf(object), stored);
  }

  private static @Nullable Object ownerOf(Object view) {
    Field owner = OWNERS.get(view.getClass()).orElse(null);
    return owner == null ? null : JdkInternals.get(view, owner);
  }

  private static void tell(Object object, @Nullable Object stored) {
    Watcher watcher = watcherOf(object);
    if (watcher != null) {
      watcher.writing(object, stored);
    }
  }

  private static Optional<Field> ownerIn(@Nullable Class<?> type, Set<String> names) {
    if (type == null) {
      return Optional.empty();
    }
    for (Field field : type.getDeclaredFields()) {
      if (names.contains(field.getName()) && !Modifier.isStatic(field.getModifiers())) {
        return Optional.of(field);
      }
    }
    return ownerIn(type.getSuperclass(), names);
  }
}
