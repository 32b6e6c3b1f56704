package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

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

  /**
   * The names that an object has been given, of these sorts, in their natural order.
   *
   * @param isOwn whether it is a service or is kept local, and so takes no name from a field
   */
  private record Name(int sorts, List<String> texts, boolean isOwn) {
    Name with(int sort, String text) {
      List<String> all =
          Stream.concat(texts.stream(), Stream.of(text)).distinct().sorted().toList();
      return new Name(sorts | sort, all, isOwn);
    }
  }

  private static final Name NONE = new Name(0, List.of(), false);
  private static final Name OWN = new Name(0, List.of(), true);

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
    return name != null && (sorts & name.sorts) != 0;
  }

  /** Takes a monitor that {@link #has} any, and returns them in their natural order. */
  public static List<String> of(Object monitor) {
    if (monitor instanceof Enum<?> constant) {
      return List.of(constant.getDeclaringClass().getName() + "." + constant.name());
    }
    return isValue(monitor)
        ? List.of("the " + monitor.getClass().getSimpleName() + " " + monitor)
        : givenTo(monitor).texts;
  }

  /** Returns no names for any other object. */
  static List<String> ofServiceOrPart(Object object) {
    boolean isNamed = CLASSES.get(object.getClass()).hasGivenNames && mayHaveName(object);
    Name name = isNamed ? givenTo(object) : NONE;
    return (name.sorts & SERVICES) != 0 ? name.texts : List.of();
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

  /** Takes a monitor that {@link #has} a name. */
  public static boolean isNamedByContent(Object monitor) {
    return !CLASSES.get(monitor.getClass()).isNoValue;
  }

  static boolean isValue(Object object) {
    return object instanceof Enum || Shared.isSlotValue(object) || HeapBoxes.isTime(object);
  }

  static void giveToConstant(Object constant, String name) {
    change(constant, old -> old.with(VALUES, name));
  }

  /** Every node has a service under its own names, so it drops those that fields have given it. */
  static void giveToService(Object service, String name) {
    change(
        service, old -> (old.isOwn || old.sorts != SERVICES ? own(old) : OWN).with(SERVICES, name));
  }

  private static Name own(Name name) {
    return new Name(name.sorts, name.texts, true);
  }

  /** Nodes may lack some of the services that have a part, so it keeps the names of all. */
  static void giveToPart(Object part, String name) {
    change(part, old -> old.isOwn ? old : old.with(SERVICES, name));
  }

  static void withhold(Object object) {
    change(object, old -> OWN);
  }

  private static synchronized void change(Object object, UnaryOperator<Name> change) {
    GIVEN.put(object, change.apply(givenTo(object)));
    HASHES[placeOf(object)] = true;
    CLASSES.get(object.getClass()).hasGivenNames = true;
  }

  private static Name givenTo(Object object) {
    return Objects.requireNonNullElse(GIVEN.get(object), NONE);
  }
}
