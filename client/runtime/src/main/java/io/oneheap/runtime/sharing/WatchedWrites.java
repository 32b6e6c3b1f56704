package io.oneheap.runtime.sharing;

import io.oneheap.FrameworkHooks.Watches;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a framework of the program's writes to chosen unshared objects. Thread-safe. Not for
 * programs.
 */
public final class WatchedWrites implements Watches {
  public static final Watches WATCHES = new WatchedWrites();

  /** The fields by which a view, an iterator or an entry reaches its collection. */
  private static final Set<String> LINKS =
      Set.of("this$0", "shell", "root", "map", "m", "c", "list");

  private static final int MOST_LINKS = 8;
  private static final long NO_LINK = -1;

  /** Plain, so that they cost a loop nothing. An object is watched before a thread is given it. */
  private static boolean watching;

  private static boolean awaitingExits;

  /** Loaded with the first watch, since every woven setter loads the outer class. */
  private static final class Tables {
    static final WeakIdentityMap<AtomicReference<@Nullable Runnable>> LISTENERS =
        new WeakIdentityMap<>(gone -> {});

    static final ClassValue<Kind> KINDS =
        new ClassValue<>() {
          @Override
          protected Kind computeValue(Class<?> type) {
            return new Kind(linkOf(type));
          }
        };

    static final ThreadLocal<@Nullable List<Exit>> EXITS = new ThreadLocal<>();
  }

  /** What is known of one class. */
  private static final class Kind {
    final long link;
    volatile boolean hasWatched;

    Kind(long link) {
      this.link = link;
    }

    @Nullable Object behind(Object object) {
      return link == NO_LINK ? null : JdkInternals.reference(object, link);
    }
  }

  private record Exit(Object monitor, Runnable work) {}

  private WatchedWrites() {}

  /** Follows a write to an object's field or element, or a call that changes the object. */
  public static void written(@Nullable Object object) {
    if (watching) {
      tell(object);
    }
  }

  private static void tell(@Nullable Object object) {
    for (int links = 0; object != null && links < MOST_LINKS; links++) {
      Kind kind = Tables.KINDS.get(object.getClass());
      // A watched object has a hash. No other should be given one.
      if (kind.hasWatched && !HashHeaders.isUnhashed(object)) {
        AtomicReference<@Nullable Runnable> found = Tables.LISTENERS.get(object);
        Runnable listener = found == null ? null : found.get();
        if (listener != null) {
          listener.run();
          return;
        }
      }
      object = kind.behind(object);
    }
  }

  @Override
  public void watch(Object object, Runnable listener) {
    AtomicReference<@Nullable Runnable> known = Tables.LISTENERS.get(object);
    AtomicReference<@Nullable Runnable> slot =
        known != null ? known : add(object, new AtomicReference<>());
    slot.set(listener);
    if (object instanceof Set) { // The iterator of a HashSet or a TreeSet is that of its map.
      Object map = Tables.KINDS.get(object.getClass()).behind(object);
      if (map instanceof Map) {
        add(map, slot);
      }
    } else if (object instanceof Map<?, ?> map) {
      addEntries(map, slot);
    }
    if (!watching) {
      // Links the hook's path first, since loaders and other agents call it while a class loads.
      HashHeaders.isUnhashed(object);
      tell(Collections.unmodifiableList(new ArrayList<>()));
      watching = true;
    }
  }

  /** Most of the JDK's entries have no link to their map. */
  @SuppressWarnings("EmptyCatch")
  private static void addEntries(Map<?, ?> map, AtomicReference<@Nullable Runnable> slot) {
    try {
      for (Object entry : map.entrySet()) {
        if (Tables.KINDS.get(entry.getClass()).link != NO_LINK) {
          return;
        }
        add(entry, slot);
      }
    } catch (ConcurrentModificationException changingNow) {
      // The save of that change watches the map again.
    }
  }

  private static AtomicReference<@Nullable Runnable> add(
      Object object, AtomicReference<@Nullable Runnable> slot) {
    Tables.KINDS.get(object.getClass()).hasWatched = true;
    AtomicReference<@Nullable Runnable> earlier = Tables.LISTENERS.putIfAbsent(object, slot);
    return earlier != null ? earlier : slot;
  }

  @Override
  public void unwatch(Object object, Runnable listener) {
    AtomicReference<@Nullable Runnable> slot = Tables.LISTENERS.get(object);
    if (slot != null) {
      slot.compareAndSet(listener, null);
    }
  }

  private static long linkOf(Class<?> type) {
    if (Stream.of(Collection.class, Map.class, Iterator.class, Map.Entry.class)
        .noneMatch(each -> each.isAssignableFrom(type))) {
      return NO_LINK;
    }
    for (Class<?> owner = type; owner != null; owner = owner.getSuperclass()) {
      String name = owner.getName().replace('.', '/');
      if (name.startsWith("java/util/") || Packages.isReserved(name)) {
        for (Field field : owner.getDeclaredFields()) {
          if (LINKS.contains(field.getName())
              && !Modifier.isStatic(field.getModifiers())
              && !field.getType().isPrimitive()) {
            return JdkInternals.offsetOf(field);
          }
        }
      }
    }
    return NO_LINK;
  }

  @Override
  public void afterMonitor(Object monitor, Runnable work) {
    List<Exit> exits = Tables.EXITS.get();
    if (exits == null) {
      exits = new ArrayList<>(1);
      Tables.EXITS.set(exits);
    }
    exits.add(new Exit(monitor, work));
    awaitingExits = true;
  }

  /** Follows the thread's outermost block on an unshared monitor. */
  @SuppressWarnings("ReferenceEquality")
  public static void left(Object monitor) {
    List<Exit> exits = awaitingExits ? Tables.EXITS.get() : null;
    for (int i = 0; exits != null && i < exits.size(); i++) {
      if (exits.get(i).monitor == monitor) {
        exits.remove(i--).work.run();
      }
    }
  }
}
