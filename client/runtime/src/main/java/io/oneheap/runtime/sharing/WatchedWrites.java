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
 * attribute. Each hook before a change returns what {@link #done} must get after it. Thread-safe.
 * Not for programs.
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
  public static @Nullable Runnable writing(@Nullable Object object, @Nullable Object stored) {
    if (inUse && object != null && !HashHeaders.isUnhashed(object)) {
      return tell(object, stored);
    }
    // The array may be a call's variable arguments.
    return inUse && object instanceof Object[] ? handing(stored, null) : null;
  }

  /** Precedes a call that changes an object, or the collection of which that is a view. */
  public static @Nullable Runnable changing(@Nullable Object object, @Nullable Object stored) {
    return inUse && object != null ? changingThrough(object, stored) : null;
  }

  /**
   * Precedes a call that gives an object, and so what that wraps, to a library or the JDK.
   *
   * @param earlier what the same call's last hook has returned
   */
  public static @Nullable Runnable handing(@Nullable Object object, @Nullable Runnable earlier) {
    return inUse && object != null ? both(earlier, handingThrough(object)) : earlier;
  }

  /** The same, for a call's variable arguments. */
  public static @Nullable Runnable handingEach(@Nullable Object array, @Nullable Runnable earlier) {
    Runnable after = handing(array, earlier);
    if (inUse && array instanceof Object[] arguments) {
      for (Object argument : arguments) {
        after = handing(argument, after);
      }
    }
    return after;
  }

  /** Follows the write or the call. */
  public static void done(@Nullable Runnable after) {
    if (after != null) {
      after.run();
    }
  }

  /** Follows a call that has thrown. That its change is dropped is the graver news. */
  public static void threw(Throwable thrown, @Nullable Runnable after) {
    try {
      done(after);
    } catch (RuntimeException refusal) {
      refusal.addSuppressed(thrown);
      throw refusal;
    }
  }

  private static @Nullable Runnable both(@Nullable Runnable first, @Nullable Runnable second) {
    if (first == null || second == null) {
      return first == null ? second : first;
    }
    return () -> {
      try {
        first.run();
      } finally {
        second.run();
      }
    };
  }

  private static @Nullable Runnable handingThrough(Object object) {
    Watcher watcher = HashHeaders.isUnhashed(object) ? null : watcherOf(object);
    if (watcher != null) {
      return watcher.handing(object);
    }
    return mayWrap(object) ? handing(ownerOf(object), null) : null;
  }

  /** Spares most operands the look-up of their class. */
  private static boolean mayWrap(Object object) {
    return object instanceof Buffer
        || object instanceof Formatter
        || object instanceof AbstractCollection
        || object instanceof AbstractMap;
  }

  private static @Nullable Runnable changingThrough(Object object, @Nullable Object stored) {
    return both(writing(object, stored), changing(ownerOf(object), stored));
  }

  private static @Nullable Object ownerOf(Object view) {
    Field owner = OWNERS.get(view.getClass()).orElse(null);
    return owner == null ? null : JdkInternals.get(view, owner);
  }

  private static @Nullable Runnable tell(Object object, @Nullable Object stored) {
    Watcher watcher = watcherOf(object);
    return watcher == null ? null : watcher.writing(object, stored);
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
