package io.oneheap.node.object;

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
 * A small object's values, kept as the bytes in which they arrived. Thread-safe.
 *
 * <p>Decoded, each string or number is one or two Java objects, which the JVM's collector moves for
 * as long as they are cached. Most objects that a node fetches are used once, so a value is decoded
 * only when it is read. It is then kept, since the next read must give the same instance.
 */
final class WireLeaf {
  /** A body of fewer bytes would be no smaller like this. */
  private static final int MIN_BYTES = 64;

  /** A body of more has long strings, which it would hold twice. */
  private static final int MAX_BYTES = 4096;

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());

  private static final VarHandle VALUES = MethodHandles.arrayElementVarHandle(Object[].class);

  /**
   * Two bytes for each slot, then the values. They give a value's offset, or ~index in {@link
   * #whole}.
   */
  private final byte[] bytes;

  /** The references and composites, which are decoded once. */
  private final @Nullable Object[] whole;

  /** By slot, the strings and numbers that have been read. */
  private final @Nullable Object[] decoded;

  private final int decodedWeight;

  /** Checks and consumes {@code length} values, which must {@link #suit}. */
  WireLeaf(Input in, int length, LongFunction<Handle> handles) {
    int start = in.position();
    int index = length * Short.BYTES;
    bytes = new byte[index + in.remaining()];
    System.arraycopy(in.array(), start, bytes, index, in.remaining());
    List<@Nullable Object> found = new ArrayList<>(0);
    int weight = 0;
    for (int slot = 0; slot < length; slot++) {
      if (Values.isStringOrPrimitive(in)) {
        int at = in.position();
        SHORTS.set(bytes, slot * Short.BYTES, (short) (index + at - start));
        Values.skip(in);
        weight += weighDecoded(in.position() - at);
      } else {
        SHORTS.set(bytes, slot * Short.BYTES, (short) ~found.size());
        found.add(Values.read(in, handles));
      }
    }
    whole = found.toArray(Slots.NO_VALUES);
    decoded = new Object[length];
    decodedWeight = weight;
  }

  /** Null and booleans take one byte, and become no object. Anything else may be a string. */
  private static int weighDecoded(int encodedBytes) {
    return encodedBytes == 1 ? 0 : 40 + encodedBytes;
  }

  /** Returns whether the rest of a body is worth keeping as bytes. */
  static boolean suit(Input values) {
    return values.remaining() >= MIN_BYTES && values.remaining() <= MAX_BYTES;
  }

  @Nullable Object get(int slot) {
    int at = (short) SHORTS.get(bytes, slot * Short.BYTES);
    if (at < 0) {
      return whole[~at];
    }
    Object known = decoded[slot];
    if (known != null) {
      return known;
    }
    Object value = Values.readAt(bytes, at);
    Object first = VALUES.compareAndExchange(decoded, slot, (Object) null, value);
    return first != null ? first : value;
  }

  /** Returns the strings and numbers that have been read, by slot. */
  @Nullable Object[] decoded() {
    return decoded;
  }

  /** Returns the values that may refer to objects, in an array that nobody may change. */
  @Nullable Object[] referringValues() {
    return whole;
  }

  /** Counts each value as if it had been read. */
  long weightBytes() {
    long sum = 64L + bytes.length + decodedWeight;
    for (Object value : whole) {
      sum += 4 + Slots.weigh(value);
    }
    return sum;
  }
}
