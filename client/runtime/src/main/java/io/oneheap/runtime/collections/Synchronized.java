package io.oneheap.runtime.collections;

import static io.oneheap.runtime.collections.contents.Contents.cast;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.Shareable;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One of {@code Collections.synchronizedList} and its kin. The wrapper is a shared object of its
 * own, since programs lock it, and its one slot is the collection.
 *
 * @param type the interface that the wrapper implements
 * @param jdk makes the JDK's own wrapper
 */
record Synchronized(Class<?> type, UnaryOperator<Object> jdk) implements Kind {
  /** Each comes before the interfaces that it extends. */
  static final List<Synchronized> ALL =
      List.of(
          new Synchronized(
              NavigableMap.class, map -> Collections.synchronizedNavigableMap(cast(map))),
          new Synchronized(SortedMap.class, map -> Collections.synchronizedSortedMap(cast(map))),
          new Synchronized(Map.class, map -> Collections.synchronizedMap(cast(map))),
          new Synchronized(
              NavigableSet.class, set -> Collections.synchronizedNavigableSet(cast(set))),
          new Synchronized(SortedSet.class, set -> Collections.synchronizedSortedSet(cast(set))),
          new Synchronized(Set.class, set -> Collections.synchronizedSet(cast(set))),
          new Synchronized(List.class, list -> Collections.synchronizedList(cast(list))),
          new Synchronized(Collection.class, all -> Collections.synchronizedCollection(cast(all))));

  static Synchronized nearestTo(Class<?> type) {
    return ALL.stream().filter(each -> each.type.isAssignableFrom(type)).findFirst().orElseThrow();
  }

  /** Returns the kind of a wrapper's class, or null for any other, a view's included. */
  static @Nullable Synchronized kindOf(Class<?> type) {
    boolean wrapper =
        Shareable.class.isAssignableFrom(type) && EarlyProxy.Replaced.class.isAssignableFrom(type);
    return wrapper ? nearestTo(type) : null;
  }

  /** A collection that could never be shared gets the JDK's own wrapper. */
  static <T> T wrap(Class<?> type, T collection) {
    return cast(
        collection instanceof Shell || collection instanceof EnumSet
            ? SynchronizedProxy.around(type, collection, null)
            : nearestTo(type).jdk.apply(collection));
  }

  @Override
  public String name() {
    return "java.util.Collections.synchronized" + type.getSimpleName();
  }

  @Override
  public @Nullable Object[] contents(Object wrapper) {
    return new Object[] {((SynchronizedProxy) Proxy.getInvocationHandler(wrapper)).target};
  }

  @Override
  public String step(int index) {
    return "";
  }

  @Override
  public Object newShell(Slots version) {
    return wrap(type, Objects.requireNonNull(Shared.get(version, 0)));
  }
}
