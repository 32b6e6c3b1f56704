package io.oneheap.runtime.collections;

import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.values.ArrayAsList;
import io.oneheap.runtime.collections.values.CollectionValue;
import io.oneheap.runtime.collections.values.Immutable;
import io.oneheap.runtime.collections.values.Ordering;
import io.oneheap.runtime.collections.values.ReadOnlyView;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.ValueKind;
import java.util.BitSet;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The collections that can be shared, and what to do about those that cannot. */
public final class CollectionCatalog implements Catalog {
  private static final List<CollectionValue> VALUES =
      Stream.of(Immutable.ALL, ReadOnlyView.ALL, List.of(ArrayAsList.KIND))
          .<CollectionValue>flatMap(List::stream)
          .toList();

  @Override
  public @Nullable Kind kindOf(Class<?> type) {
    if (EnumSet.class.isAssignableFrom(type)) {
      return EnumSetKind.INSTANCE;
    } else if (type == BitSet.class) {
      return BitSetKind.INSTANCE;
    }
    return Shell.class.isAssignableFrom(type)
        ? kindNamed(type.getSuperclass().getName())
        : Synchronized.kindOf(type);
  }

  @Override
  public @Nullable Kind kindNamed(String name) {
    return Stream.<Kind>concat(
            Synchronized.ALL.stream(), Stream.of(EnumSetKind.INSTANCE, BitSetKind.INSTANCE))
        .filter(kind -> kind.name().equals(name))
        .findAny()
        .orElse(Substitute.named(name));
  }

  @Override
  public @Nullable ValueKind valueKindOf(Class<?> type) {
    return Stream.concat(VALUES.stream(), Ordering.candidatesFor(type))
        .filter(kind -> kind.covers(type))
        .findAny()
        .orElse(null);
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return Stream.concat(VALUES.stream(), Ordering.candidatesFor(name))
        .filter(kind -> kind.name().equals(name))
        .findAny()
        .orElse(null);
  }

  @Override
  public @Nullable String remedyFor(Class<?> type) {
    if (type == ConcurrentHashMap.KeySetView.class) {
      return "Make it in the woven packages, and declare the result as a Set. In a lambda, that may"
          + " take a type argument: heap.<Set<String>>root(name, ConcurrentHashMap::newKeySet).";
    }
    for (Class<?> base = type; base != null; base = base.getSuperclass()) {
      if (Substitute.named(base.getName()) != null) {
        String name = base.getSimpleName();
        return base == type
            ? ("It was created outside the woven packages, where changes to it cannot be tracked."
                    + " Store a copy, new %s<>(it), or add its creator to the agent's packages.")
                .formatted(name)
            : "Keep the elements in a field that holds a plain %s, and do not extend it."
                .formatted(name);
      }
    }
    boolean builtIn =
        type.getClassLoader() == null
            || type.getPackageName().startsWith(getClass().getPackageName());
    return builtIn && (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
        ? "Store a copy in a collection that can be shared, such as an ArrayList or a HashMap."
        : null;
  }
}
