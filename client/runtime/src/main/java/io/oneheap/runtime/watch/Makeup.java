package io.oneheap.runtime.watch;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.coordination.CoordinationCatalog;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.types.Kinds;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Where the objects of a type keep their state. */
enum Makeup {
  /** A class of the program's. */
  FIELDS,

  /** An array, a collection, an atomic or the like. All that it refers to is a part of it. */
  CONTAINER,

  /** A concurrent map or its key set, whose entries lie in buckets on every stripe. */
  BUCKETS,

  /** A concurrent queue. The first object that it refers to counts its changes. */
  QUEUE;

  private static final List<Class<?>> CONTAINERS =
      List.of(Collection.class, Map.class, Map.Entry.class, Date.class, Calendar.class);

  private static final Map<Integer, Makeup> BY_TYPE = new ConcurrentHashMap<>();

  /** The first call for a type may wait for the heap. */
  static Makeup of(int type) {
    Makeup makeup = BY_TYPE.get(type);
    if (makeup == null) {
      makeup = classify(type);
      BY_TYPE.put(type, makeup);
    }
    return makeup;
  }

  private static Makeup classify(int type) {
    Kind kind;
    try {
      kind = Kinds.kindOf(type);
    } catch (UnshareableException unknownHere) {
      return FIELDS;
    }
    if (kind instanceof Layout layout) {
      return isInContainer(layout.javaClass()) ? CONTAINER : FIELDS;
    } else if (kind.hasPendingEntries()) {
      return BUCKETS;
    }
    return CoordinationCatalog.isQueue(kind) ? QUEUE : CONTAINER;
  }

  /** A library's collection may keep its elements in nodes of a nested class. */
  private static boolean isInContainer(@Nullable Class<?> type) {
    return type != null
        && (CONTAINERS.stream().anyMatch(each -> each.isAssignableFrom(type))
            || isInContainer(type.getEnclosingClass()));
  }
}
