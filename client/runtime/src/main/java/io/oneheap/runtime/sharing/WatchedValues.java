package io.oneheap.runtime.sharing;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.Packages;
import java.lang.ref.Reference;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The strings, boxes, times and decimals from the heap that a weak reference watches. In one JVM,
 * the object that has such a value keeps it alive. Here the object may have only its bytes, or
 * another copy. So this holds the value until no cached object has an equal one. Not for programs.
 */
public final class WatchedValues {
  /** Searching the cache takes at most one part in this many of a core. */
  private static final int PAUSE_FACTOR = 50;

  /** Each has a token that is new whenever it is watched again. */
  private static final Map<Object, Object> HELD = new ConcurrentHashMap<>();

  /** Only the sweeper uses it. */
  private static long nextSweepNanos = System.nanoTime();

  private WatchedValues() {}

  /** Returns what a new reference is to refer to, given a string, a number or a time. */
  public static Object referentFor(Reference<?> reference, Object value) {
    if (isOurs(reference)) {
      return value;
    } else if (!mayHaveCopies(value)) {
      HashHeaders.hash(value); // An object that it is stored in then keeps it.
      return value;
    }
    Object standIn = StandIns.lasting(value);
    if (DecimalNumbers.isCarriedBy(standIn) || HeapBoxes.isTime(standIn)) {
      CountedCopies.watch(reference, standIn);
    }
    HELD.put(keyOf(standIn), new Object[] {standIn});
    return standIn;
  }

  /** Does the same for {@code refersTo}. The reference may be older than its referent's store. */
  @SuppressWarnings("ReferenceEquality")
  public static Object soughtFor(Reference<?> reference, Object value) {
    return !isOurs(reference) && mayHaveCopies(value) && reference.get() != value
        ? StandIns.monitorOf(value)
        : value;
  }

  private static boolean isOurs(Reference<?> reference) {
    return reference.getClass().getName().startsWith(Packages.RUNTIME_PREFIX);
  }

  private static boolean mayHaveCopies(Object value) {
    if (value instanceof String text) {
      return HeapStrings.hasBeenInHeap(text);
    }
    return value instanceof BigDecimal
        ? ValueInstances.hasNumber(value)
        : HeapBoxes.hasBeenInHeap(value);
  }

  /** Equal decimals are two objects, unless they have one number. */
  private static @Nullable Object keyOf(@Nullable Object value) {
    Long number = value instanceof BigDecimal ? ValueInstances.numberIfAny(value) : null;
    return number == null ? value : OptionalLong.of(number);
  }

  static void sweep(Node node) {
    CountedCopies.sweep();
    long start = System.nanoTime();
    if (HELD.isEmpty() || start - nextSweepNanos < 0) {
      return;
    }
    Map<Object, Object> unseen = new HashMap<>(HELD);
    for (Slots copy : node.lookUps.cachedCopies()) {
      int length = copy.width() == Body.VALUES ? copy.length() : 0;
      for (int slot = 0; slot < length && !unseen.isEmpty(); slot++) {
        Object value = copy.get(slot);
        if (value instanceof Composite composite) {
          unseen.remove(keyOf(LightKinds.peek(composite)));
        } else if (Shared.isSlotValue(value)) {
          unseen.remove(value);
        }
      }
    }
    unseen.forEach(HELD::remove);
    nextSweepNanos = start + PAUSE_FACTOR * (System.nanoTime() - start);
  }
}
