package io.oneheap.runtime.collections.early;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.Maker;
import io.oneheap.runtime.sharing.Shared;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.ConcurrentModificationException;
import java.util.Enumeration;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.BiFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Guards what a plain {@link Shell} hands out. The JDK's views and iterators read their
 * collection's private state, which is empty once it is shared. So views and their entries move
 * over to the backing, and whatever has a position in the old state throws. Each looks again after
 * its call, since another thread may share the collection at any moment.
 */
public final class Early {
  private static final Pattern WRITES =
      Pattern.compile(
          "(add|and|clear|compute|flip|merge|offer|or|poll|pop|push|put|remove|replace|retain|set|sort|xor).*");

  /** Spares a node the fences until it first shares a collection. */
  private static volatile boolean fencing;

  private static volatile boolean announced;

  private Early() {}

  public static boolean mayWrite(Method call) {
    return WRITES.matcher(call.getName()).matches();
  }

  /** Precedes the sharing of a collection, which other threads may be writing. */
  public static void announce() {
    if (!announced) {
      fencing = true;
      JdkInternals.stopEveryThreadOnce(); // A write that missed the flag is visible after this.
      announced = true;
    }
  }

  /**
   * Follows a write. The sharer sets the backing and then compares the contents, so with a fence on
   * each side one of the two sees the other.
   */
  public static void fence(@Nullable Object maker) {
    if (fencing && !Maker.exempts(maker)) {
      VarHandle.fullFence();
    }
  }

  public static void requirePlainAfterWrite(Shell shell) {
    fence(shell.oneheapMaker());
    requirePlain(shell);
  }

  /** Returns the name of the method here that guards the result of a JDK method, if one does. */
  public static @Nullable String guardFor(Method call) {
    Class<?> result = call.getReturnType();
    if (call.getDeclaringClass() == CopyOnWriteArrayList.class
        || call.getDeclaringClass() == CopyOnWriteArraySet.class) {
      return null; // Its iterators keep the array that they began with.
    } else if (result == Iterator.class) {
      return "iterator";
    } else if (result == Enumeration.class) {
      return "enumeration";
    } else if (call.getDeclaringClass() == ArrayList.class && call.getName().equals("subList")) {
      return "subList"; // Other lists' sublists call the shell's methods.
    }
    boolean named =
        result == ListIterator.class
            || result == Spliterator.class
            || result == Set.class
            || result == Collection.class;
    return named ? call.getName() : null;
  }

  /** Returns whether the result is one of the rarer views, which a proxy guards. */
  public static boolean needsProxy(Method call) {
    Class<?> result = call.getReturnType();
    return result.isInterface()
        && (result != List.class || call.getDeclaringClass() == CopyOnWriteArrayList.class)
        && (Collection.class.isAssignableFrom(result) || Map.class.isAssignableFrom(result));
  }

  public static <E> Iterator<E> iterator(Iterator<E> plain, Shell shell) {
    return plain instanceof EarlyIterator || shell instanceof CopyOnWriteArrayList
        ? plain
        : new EarlyIterator<>(plain, shell);
  }

  public static <E> List<E> subList(List<E> plain, Shell shell) {
    return new EarlySubList<>(plain, shell);
  }

  public static <E> ListIterator<E> listIterator(ListIterator<E> plain, Shell shell) {
    return plain instanceof EarlyIterator ? plain : new EarlyIterator.OfList<>(plain, shell);
  }

  public static <E> Enumeration<E> enumeration(Enumeration<E> plain, Shell shell) {
    return new EarlyIterator<>(plain.asIterator(), shell);
  }

  public static <E> Spliterator<E> spliterator(Spliterator<E> plain, Shell shell) {
    return new EarlySpliterator<>(plain, shell);
  }

  /** A sorted map gets its keys from its own {@code navigableKeySet}, so they have a guard. */
  public static <K> Set<K> keySet(Set<K> plain, Shell shell) {
    if (shell instanceof ConcurrentSkipListMap<?, ?> map) {
      return Contents.cast(map.navigableKeySet());
    }
    return shell instanceof TreeMap
        ? plain
        : new EarlyView.OfSet<>(plain, shell, ((Map<?, ?>) shell)::keySet);
  }

  public static <V> Collection<V> values(Collection<V> plain, Shell shell) {
    return new EarlyView<>(plain, shell, ((Map<?, ?>) shell)::values);
  }

  public static <K, V> Set<Map.Entry<K, V>> entrySet(Set<Map.Entry<K, V>> plain, Shell shell) {
    return new EarlyEntries<>(plain, shell, ((Map<?, ?>) shell)::entrySet);
  }

  public static void requirePlain(Shell shell) {
    if (shell.oneheapBacking() != null) {
      throw outdated();
    }
  }

  /** Throws unless a plain collection's Java values are {@code now} those that were shared. */
  public static void requireUnchanged(
      String name, @Nullable Object[] now, @Nullable Object[] shared) {
    if (now.length != shared.length
        || !IntStream.range(0, now.length).allMatch(i -> isImageOf(now[i], shared[i]))) {
      throw new UnshareableException(
          "One thread changed a "
              + name
              + " while another was sharing it, and the change is lost. Share a collection before"
              + " other threads use it, or hold its lock while you share it.");
    }
  }

  private static boolean isImageOf(@Nullable Object value, @Nullable Object slotValue) {
    return Shared.isSlotValue(slotValue)
        ? Objects.equals(value, slotValue)
        : value == Shared.decode(slotValue);
  }

  public static RuntimeException outdated() {
    return new ConcurrentModificationException(
        "The collection has been shared since this iterator or view of it was made."
            + " Ask the collection for a new one.");
  }

  public static RuntimeException sharedDuring(String call) {
    return new ConcurrentModificationException(
        "The collection became shared during a call of "
            + call
            + ", which may or may not have taken effect. Share it before other threads use it.");
  }

  /**
   * Ends the JDK's {@code replaceAll}, which would retry for ever in the table that sharing
   * empties.
   */
  public static <K, V> BiFunction<K, V, V> untilShared(Shell map, BiFunction<K, V, V> function) {
    Objects.requireNonNull(function);
    return (key, value) -> {
      if (map.oneheapBacking() != null) {
        throw new ConcurrentModificationException();
      }
      return function.apply(key, value);
    };
  }

  /** The heap's own errors come from a nested call that already went to the backing. */
  public static RuntimeException failedDuring(RuntimeException cause, String call) {
    return cause instanceof HeapException
        ? cause
        : (RuntimeException) sharedDuring(call).initCause(cause);
  }

  public static RuntimeException notOnceShared(String call) {
    return new UnshareableException(
        call
            + " cannot be tracked once the collection is shared. "
            + (call.endsWith(".keySet")
                ? "Call it with no argument, and declare the result as a Set."
                : "Call it on a copy."));
  }
}
