package io.oneheap.runtime.collections.values;

import static io.oneheap.runtime.collections.contents.Contents.cast;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.spi.Shareable;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A result of {@code Collections.unmodifiableList} or its kin: a value that refers to a shell. */
@SuppressWarnings("JdkObsolete")
public // A list that is not RandomAccess has its own wrapper.
record ReadOnlyView(Class<?> type, Function<Object, Object> wrap) implements CollectionValue {
  public static final List<ReadOnlyView> ALL =
      List.of(
          of(new ArrayList<>(), wrapped -> Collections.unmodifiableCollection(cast(wrapped))),
          of(new ArrayList<>(), wrapped -> Collections.unmodifiableList(cast(wrapped))),
          of(new LinkedList<>(), wrapped -> Collections.unmodifiableList(cast(wrapped))),
          of(new TreeSet<>(), wrapped -> Collections.unmodifiableSet(cast(wrapped))),
          of(new TreeSet<>(), wrapped -> Collections.unmodifiableSortedSet(cast(wrapped))),
          of(new TreeSet<>(), wrapped -> Collections.unmodifiableNavigableSet(cast(wrapped))),
          of(new TreeMap<>(), wrapped -> Collections.unmodifiableMap(cast(wrapped))),
          of(new TreeMap<>(), wrapped -> Collections.unmodifiableSortedMap(cast(wrapped))),
          of(new TreeMap<>(), wrapped -> Collections.unmodifiableNavigableMap(cast(wrapped))));

  /** The fields of the wrappers' base classes, which are found on first use. */
  private static final class Wrapped {
    static final VarHandle COLLECTION =
        PrivateFields.find(Collections.unmodifiableCollection(List.of()).getClass(), "c");
    static final VarHandle MAP =
        PrivateFields.find(Collections.unmodifiableMap(Map.of()).getClass(), "m");
  }

  /** The classes are private, so they are known by their instances. */
  private static ReadOnlyView of(Object sample, Function<Object, Object> wrap) {
    return new ReadOnlyView(wrap.apply(sample).getClass(), wrap);
  }

  @Override
  public boolean covers(Class<?> candidate) {
    return candidate == type;
  }

  @Override
  public String name() {
    return type.getName();
  }

  @Override
  public @Nullable Object[] parts(Object view) {
    Object wrapped = wrappedBy(view);
    if (!(wrapped instanceof Shareable
        || wrapped instanceof EnumSet
        || ArrayAsList.KIND.covers(wrapped.getClass()))) {
      throw new UnshareableException(
          "An unmodifiable view can be shared only if it wraps a whole collection that woven code"
              + " created with `new`. Store a copy, as List.copyOf makes.");
    }
    return new Object[] {wrapped};
  }

  @Override
  public @Nullable Object[] referents(Object view) {
    return new Object[] {wrappedBy(view)};
  }

  private static Object wrappedBy(Object view) {
    return (view instanceof Map ? Wrapped.MAP : Wrapped.COLLECTION).get(view);
  }

  @Override
  public Object make(@Nullable Object[] parts) {
    return wrap.apply(cast(parts[0]));
  }
}
