package io.oneheap.runtime.collections.contents;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.runtime.calls.CallMoments;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.ArrayView;
import io.oneheap.runtime.spi.Shareable;
import java.lang.invoke.VarHandle;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Makes one call of a stream or a {@code forEach} that the JDK's own code runs over shared state. A
 * {@code List.of} is a value, so only its elements tell whether it has any. Not for programs.
 */
public final class SharedElements {
  /** Every stream in the JVM asks, so only the first elements are looked at. */
  private static final int MAX_ELEMENTS = 16;

  private static final int MAX_DEPTH = 3;

  private static final Class<?> ENTRY = Map.entry(1, 1).getClass();

  // Set before the JDK's code first asks. Until then no value is looked into.
  private static Set<Class<?>> values = Set.of();

  /** The views that {@code AbstractMap} gives any map, each with its field for that map. */
  private static Map<Class<?>, VarHandle> views = Map.of();

  private SharedElements() {}

  /** Returns an instance of each of the JDK's immutable collections, maps and views of those. */
  public static List<Object> link() {
    List<Object> samples =
        new ArrayList<>(
            List.of(
                List.of(1),
                List.of(1, 2, 3),
                List.of(1, 2, 3).subList(0, 2),
                Set.of(1),
                Set.of(1, 2, 3),
                Collections.singletonList(new Object[1]),
                Collections.singleton(1)));
    Set<Class<?>> foundValues = new HashSet<>();
    Map<Class<?>, VarHandle> foundViews = new HashMap<>();
    for (Map<?, ?> map :
        List.of(Map.of(1, 1), Map.of(1, 1, 2, 2), Collections.singletonMap(1, 1))) {
      samples.addAll(List.of(map, map.keySet(), map.values(), map.entrySet()));
    }
    for (Object sample : samples) {
      Class<?> type = sample.getClass();
      if (type.getName().startsWith("java.util.AbstractMap$")) {
        foundViews.put(type, PrivateFields.find(type, "this$0"));
      } else {
        foundValues.add(type);
      }
    }
    values = foundValues;
    views = foundViews;
    // Loading a class may itself run a stream. So all that a stream asks is linked first.
    for (Object sample : samples) {
      if (enterForEach(sample) != null) {
        throw new IllegalStateException("A new collection is never shared");
      }
    }
    return samples;
  }

  /** Begins a {@code forEach}, as {@link CallMoments} does a call. */
  public static boolean @Nullable [] enterForEach(Object container) {
    return isOrHoldsShared(container, MAX_DEPTH) ? CallMoments.enterSharedCall() : null;
  }

  /** Returns the source for a collection's stream. */
  public static Object sourceOf(Object spliterator, Object collection) {
    return spliterator instanceof SharedSpliterator || !isOrHoldsShared(collection, MAX_DEPTH)
        ? spliterator
        : new SharedSpliterator<>((Spliterator<?>) spliterator);
  }

  /** Stands in for {@code Arrays.stream} and {@code Stream.of}. */
  public static Stream<@Nullable Object> stream(@Nullable Object[] array) {
    return stream(array, 0, array.length);
  }

  /** As in the JDK, the elements are read by the terminal operation, and so in its moment. */
  public static Stream<@Nullable Object> stream(@Nullable Object[] array, int from, int to) {
    Spliterator<@Nullable Object> plain = Arrays.spliterator(array, from, to); // Checks the range.
    Handle handle = Shared.handleOf(array);
    if (handle == null) {
      boolean isCall = holdsShared(array, from, to, MAX_DEPTH);
      return StreamSupport.stream(isCall ? new SharedSpliterator<>(plain) : plain, false);
    }
    return ArrayStreams.ofObjects(array, handle, from, to);
  }

  private static boolean isOrHoldsShared(@Nullable Object object, int depth) {
    if (object == null || object instanceof String || object instanceof Integer) {
      return false;
    } else if (values.contains(object.getClass())) {
      return depth > 0 && holdsShared(object, depth - 1);
    } else if (object instanceof Shareable shareable) {
      return shareable.oneheapHandle() != null;
    } else if (object.getClass().isArray()) {
      return Shared.handleOf(object) != null
          || (depth > 0
              && object instanceof Object[] array
              && holdsShared(array, 0, array.length, depth - 1));
    } else if (object instanceof ArrayView view) {
      return isOrHoldsShared(view.oneheapArray(), depth);
    }
    VarHandle map = views.get(object.getClass());
    return map != null && isOrHoldsShared((Object) map.get(object), depth);
  }

  @OutOfLine
  private static boolean holdsShared(@Nullable Object[] array, int from, int to, int depth) {
    for (int i = from; i < to && i - from < MAX_ELEMENTS; i++) {
      if (isOrHoldsShared(array[i], depth)) {
        return true;
      }
    }
    return false;
  }

  @OutOfLine
  private static boolean holdsShared(Object value, int depth) {
    Iterator<?> elements =
        (value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value).iterator();
    for (int i = 0; i < MAX_ELEMENTS && elements.hasNext(); i++) {
      Object element = elements.next();
      // Only the JDK's own entries are asked, so that none of the program's code runs here.
      if ((element instanceof Map.Entry<?, ?> entry && isImmutableEntry(entry))
          ? isOrHoldsShared(entry.getKey(), depth) || isOrHoldsShared(entry.getValue(), depth)
          : isOrHoldsShared(element, depth)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isImmutableEntry(Map.Entry<?, ?> entry) {
    return entry.getClass() == AbstractMap.SimpleImmutableEntry.class || entry.getClass() == ENTRY;
  }
}
