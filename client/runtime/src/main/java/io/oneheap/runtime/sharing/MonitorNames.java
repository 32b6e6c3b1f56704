package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.Objects;

/**
 * Names the unshared objects that one JVM would have once, and of which each node has its own. The
 * name is the same on every node, so it can name a shared lock. Thread-safe. Not for programs.
 */
public final class MonitorNames {
  /** The sort of a string, a box, a time and a constant. Sorts combine as bits. */
  public static final int VALUES = 1;

  /** The sort of a service, and of the locks in its fields. */
  public static final int SERVICES = 2;

  /** Added to {@link #VALUES} where a value may be one of several copies. See {@link #isCopy}. */
  public static final int COPIES = 4;

  private record Name(int sort, String text) {}

  private static final WeakIdentityMap<Name> GIVEN = new WeakIdentityMap<>(gone -> {});

  /** Marks the hashes of those. An entry is set before {@link OfClass#hasGivenNames}. */
  private static final boolean[] HASHES = new boolean[1 << 15];

  /** What spares most monitors any other look. */
  private static final class OfClass {
    volatile boolean hasGivenNames;

    /** Whether an instance has shown that it has no name by its content. */
    volatile boolean isNoValue;
  }

  private static final ClassValue<OfClass> CLASSES =
      new ClassValue<>() {
        @Override
        protected OfClass computeValue(Class<?> type) {
          return new OfClass();
        }
      };

  private MonitorNames() {}

  /**
   * Takes what {@link StandIns#monitorOf} gives, and tells whether it has a name of these sorts.
   */
  public static boolean has(Object monitor, int sorts) {
    OfClass type = CLASSES.get(monitor.getClass());
    if (!type.isNoValue) {
      if (isValue(monitor)) {
        return (sorts & VALUES) != 0
            && !HeapBoxes.isMadeWithNew(monitor)
            && !HeapStrings.isMadeWithNew(monitor);
      }
      type.isNoValue = true;
    }
    Name name = type.hasGivenNames && mayHaveName(monitor) ? GIVEN.get(monitor) : null;
    return name != null && (sorts & name.sort) != 0;
  }

  /** Takes a monitor that {@link #has} one. */
  public static String of(Object monitor) {
    if (monitor instanceof Enum<?> constant) {
      return constant.getDeclaringClass().getName() + "." + constant.name();
    }
    return isValue(monitor)
        ? "the " + monitor.getClass().getSimpleName() + " " + monitor
        : Objects.requireNonNull(GIVEN.get(monitor)).text;
  }

  /**
   * Tells whether a value has been in the heap. Several instances may then stand for one, so its
   * real monitor does not even keep out the threads of this node.
   */
  public static boolean isCopy(Object monitor) {
    return monitor instanceof String text
        ? HeapStrings.hasBeenInHeap(text)
        : HeapBoxes.hasBeenInHeap(monitor);
  }

  /** Giving a name hashes the object. To hash any other would slow its monitor. */
  private static boolean mayHaveName(Object object) {
    return !HashHeaders.isUnhashed(object) && HASHES[placeOf(object)];
  }

  private static int placeOf(Object object) {
    return System.identityHashCode(object) & (HASHES.length - 1);
  }

  private static boolean isValue(Object object) {
    return object instanceof Enum || Shared.isSlotValue(object) || HeapBoxes.isTime(object);
  }

  /** Replaces any name that the object has. */
  static void give(Object object, int sort, String name) {
    GIVEN.put(object, new Name(sort, name));
    HASHES[placeOf(object)] = true;
    CLASSES.get(object.getClass()).hasGivenNames = true;
  }

  static boolean hasGivenName(Object object) {
    return GIVEN.get(object) != null;
  }
}
