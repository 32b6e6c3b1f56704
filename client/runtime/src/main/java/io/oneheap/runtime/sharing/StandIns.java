package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.types.JoinedHeap;
import org.jspecify.annotations.Nullable;

/**
 * A node may have several copies of one string, box, time, decimal or constant. One of them stands
 * in for all, wherever the JVM itself would tell them apart. Not for programs.
 */
public final class StandIns {
  /** A stand-in must outlive its copies, or the next one would have another hash. */
  private static final WeakIdentityMap<Object> KEPT = new WeakIdentityMap<>(gone -> {});

  private StandIns() {}

  /** Returns the object that has the monitor of another. For nearly all, that is itself. */
  public static Object monitorOf(Object object) {
    if (object instanceof String text) {
      return JoinedHeap.exists() ? HeapStrings.standIn(text) : text;
    }
    if (DecimalNumbers.isCarriedBy(object)) {
      return ValueInstances.monitorOf(object);
    }
    return HeapBoxes.cover(object) ? HeapBoxes.monitorOf(object) : ConstantValues.monitorOf(object);
  }

  /** Only a string needs a stand-in for its hash. Other copies are made with the same one. */
  public static int identityHashOf(@Nullable Object object) {
    return System.identityHashCode(object instanceof String ? lasting(object) : object);
  }

  /** Does {@link #monitorOf}, for a use that goes on after the stand-in has been let go. */
  static Object lasting(Object copy) {
    Object standIn = monitorOf(copy);
    keep(copy, standIn);
    return standIn;
  }

  @SuppressWarnings("ReferenceEquality")
  static void keep(Object copy, Object standIn) {
    if (standIn != copy) {
      KEPT.putIfAbsent(copy, standIn);
    }
  }
}
