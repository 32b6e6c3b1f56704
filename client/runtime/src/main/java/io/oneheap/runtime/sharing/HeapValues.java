package io.oneheap.runtime.sharing;

import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import io.oneheap.runtime.jvm.HashHeaders;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.jvm.WeakValueMap;
import io.oneheap.runtime.types.JdkConstants;
import java.util.Arrays;

/**
 * Gives a node one instance of each value that comes from the heap, such as an {@code Optional} or
 * a {@code List.of}: the JDK's constant, if there is one, or else the first that the node read or
 * stored. Those with a number are left to {@link ValueInstances}, and times to {@link HeapBoxes}.
 */
final class HeapValues {
  private static final WeakValueMap INSTANCES = new WeakValueMap();

  /** A value as it is stored. Unlike a {@link Composite}, it keeps no handle or instance alive. */
  private static final class Encoding {
    private final byte[] bytes;

    Encoding(Composite value) {
      Output out = new Output();
      Values.write(out, value);
      bytes = out.toArray();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Encoding that && Arrays.equals(bytes, that.bytes);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  private HeapValues() {}

  /** Returns the instance that a program gets for a slot's value, given a new one. */
  static Object read(Composite stored, Object made) {
    if (hasOwnIdentity(made)) {
      return made;
    }
    Object constant = ConstantValues.contain(made) ? null : JdkConstants.equalTo(made);
    if (constant != null) {
      return constant;
    } else if (isCopiedTime(made)) {
      return HeapBoxes.mark(made) ? CountedCopies.read(made) : made;
    }
    ValueInstances.leaveUnnumbered(made);
    return INSTANCES.offer(new Encoding(stored), made);
  }

  /** Precedes the store of a value. If the node has no equal one, later reads all give this one. */
  static void storing(Composite stored, Object value) {
    if (!hasOwnIdentity(value) && !markIfTime(value)) {
      INSTANCES.offer(new Encoding(stored), value);
    }
  }

  /** Marks a time, which then needs no entry in the table. */
  static boolean markIfTime(Object value) {
    boolean isTime = isCopiedTime(value);
    if (isTime && !HeapBoxes.hasBeenInHeap(value)) {
      HeapBoxes.meet(value);
      CountedCopies.add(value);
    }
    return isTime;
  }

  private static boolean isCopiedTime(Object value) {
    return HeapBoxes.isTime(value) && HashHeaders.canBeWritten() && !ConstantValues.contain(value);
  }

  private static boolean hasOwnIdentity(Object value) {
    return value instanceof Enum
        || Shared.isSlotValue(value)
        || (OwnCode.comparesByIdentity(value.getClass()) && !ConstantValues.contain(value));
  }
}
