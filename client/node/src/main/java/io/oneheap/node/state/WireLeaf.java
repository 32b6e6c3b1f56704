package io.oneheap.node.state;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A small object's values, kept as the bytes in which they arrived. It is immutable.
 *
 * <p>Decoded, each string or number is one or two Java objects, which the JVM's collector moves for
 * as long as they are cached. Most objects that a node fetches are used once, so each read decodes
 * one value and keeps nothing.
 */
final class WireLeaf {
  /** A body of fewer bytes would be no smaller like this. */
  private static final int MIN_BYTES = 64;

  /** A body of more has long strings, which each read would copy. */
  private static final int MAX_BYTES = 4096;

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());

  /**
   * Two bytes for each slot, then the values. They give a value's offset, or ~index in {@link
   * #whole}.
   */
  private final byte[] bytes;

  /** The references and composites, which are decoded once. */
  private final @Nullable Object[] whole;

  /** Checks and consumes {@code length} values, which must {@link #suit}. */
  WireLeaf(Input in, int length, LongFunction<Handle> handles) {
    int start = in.position();
    int index = length * Short.BYTES;
    bytes = new byte[index + in.remaining()];
    System.arraycopy(in.array(), start, bytes, index, in.remaining());
    List<@Nullable Object> found = new ArrayList<>(0);
    for (int slot = 0; slot < length; slot++) {
      if (Values.isStringOrPrimitive(in)) {
        SHORTS.set(bytes, slot * Short.BYTES, (short) (index + in.position() - start));
        Values.skip(in);
      } else {
        SHORTS.set(bytes, slot * Short.BYTES, (short) ~found.size());
        found.add(Values.read(in, handles));
      }
    }
    whole = found.toArray(Slots.NO_VALUES);
  }

  /** Returns whether the rest of a body is worth keeping as bytes. */
  static boolean suit(Input values) {
    return values.remaining() >= MIN_BYTES && values.remaining() <= MAX_BYTES;
  }

  @Nullable Object get(int slot) {
    int at = (short) SHORTS.get(bytes, slot * Short.BYTES);
    return at < 0 ? whole[~at] : Values.readAt(bytes, at);
  }

  /** Returns the values that may refer to objects, in an array that nobody may change. */
  @Nullable Object[] referringValues() {
    return whole;
  }

  long weightBytes() {
    long sum = 48L + bytes.length;
    for (Object value : whole) {
      sum += 4 + Slots.weigh(value);
    }
    return sum;
  }
}
