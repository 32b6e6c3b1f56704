package io.oneheap.node.object;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.OutOfLine;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Values;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A small object's values, kept as the bytes in which they arrived. Thread-safe.
 *
 * <p>Decoded, each string or number is one or two Java objects, which the JVM's collector moves for
 * as long as they are cached. Most objects that a node fetches are used once, so a value is decoded
 * only when it is read. A field's string is not even kept, until one use reads it over and over.
 */
@OutOfLine
final class WireLeaf {
  /** A body of fewer bytes would be no smaller like this. */
  private static final int MIN_BYTES = 64;

  /** A body of more has long strings, which it would hold twice. */
  private static final int MAX_BYTES = 4096;

  private static final VarHandle SHORTS =
      MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.nativeOrder());
  private static final VarHandle VALUES = MethodHandles.arrayElementVarHandle(Object[].class);
  private static final AtomicReferenceFieldUpdater<WireLeaf, Object[]> KEPT =
      AtomicReferenceFieldUpdater.newUpdater(WireLeaf.class, Object[].class, "kept");

  /**
   * Two bytes for each slot, then the values. They give a value's offset, or ~index in {@link
   * #whole}.
   */
  private final byte[] bytes;

  /** The references and composites, which are decoded once. */
  private final @Nullable Object[] whole;

  /** By slot, the strings and boxes that later reads must give again. Empty until the first. */
  private volatile @Nullable Object[] kept = Slots.NO_VALUES;

  private final int length;
  private final int weightBytes;

  /** How many strings were made in this use, and not kept. Threads that race may miscount. */
  private int unkept;

  /** Checks and consumes {@code length} values, which must {@link #suit}. */
  WireLeaf(Input in, int length, LongFunction<Handle> handles) {
    int at = length * Short.BYTES;
    int size = in.remaining();
    bytes = new byte[at + size];
    System.arraycopy(in.array(), in.position(), bytes, at, size);
    @Nullable Object[] found = Slots.NO_VALUES;
    int count = 0;
    long weight = 80L + bytes.length;
    for (int slot = 0; slot < length; slot++) {
      int valueBytes = Values.sizeOfPlain(bytes, at);
      if (valueBytes > 0) {
        SHORTS.set(bytes, slot * Short.BYTES, (short) at);
        weight += weighDecoded(valueBytes);
        at += valueBytes;
      } else {
        Input rest = new Input(bytes, at, bytes.length - at);
        found = count == 0 ? new Object[length - slot] : found;
        found[count] = Values.read(rest, handles);
        weight += 4 + Slots.weigh(found[count]);
        SHORTS.set(bytes, slot * Short.BYTES, (short) ~count++);
        at = rest.position();
      }
    }
    in.skip(size - (bytes.length - at));
    whole = count == found.length ? found : Arrays.copyOf(found, count);
    this.length = length;
    weightBytes = (int) weight;
  }

  private WireLeaf(WireLeaf before, byte[] bytes, @Nullable Object[] kept, int gainedWeight) {
    this.bytes = bytes;
    this.kept = kept;
    whole = before.whole;
    length = before.length;
    weightBytes = before.weightBytes + gainedWeight;
  }

  /** Null and booleans take one byte, and become no object. */
  private static int weighDecoded(int valueBytes) {
    return valueBytes == 1 ? 0 : 40 + valueBytes;
  }

  /** Returns whether a slot exists, and its value is in the bytes alone. */
  boolean isPlain(int slot) {
    return slot < length && offsetOf(slot) >= 0;
  }

  /** Returns a leaf with a number in a {@link #isPlain plain} slot. It decodes nothing. */
  WireLeaf withNumber(int slot, Object number) {
    Output value = new Output(16);
    Values.write(value, number);
    int at = offsetOf(slot);
    int replaced = Values.sizeOfPlain(bytes, at);
    int gained = value.size() - replaced;
    byte[] next = Arrays.copyOf(bytes, bytes.length + gained);
    System.arraycopy(value.array(), 0, next, at, value.size());
    if (gained != 0) {
      System.arraycopy(bytes, at + replaced, next, at + value.size(), bytes.length - at - replaced);
      for (int later = slot + 1; later < length; later++) {
        if (offsetOf(later) >= 0) {
          SHORTS.set(next, later * Short.BYTES, (short) (offsetOf(later) + gained));
        }
      }
    }
    @Nullable Object[] known = Arrays.copyOf(kept, length);
    known[slot] = number;
    int gainedWeight = gained + weighDecoded(value.size()) - weighDecoded(replaced);
    return new WireLeaf(this, next, known, gainedWeight);
  }

  /** Returns true only if a slot is the same in both. It decodes nothing. */
  boolean hasSameBytes(int slot, WireLeaf other) {
    if (!isPlain(slot) || !other.isPlain(slot)) {
      return false;
    }
    int at = offsetOf(slot);
    int otherAt = other.offsetOf(slot);
    int end = at + Values.sizeOfPlain(bytes, at);
    int otherEnd = otherAt + Values.sizeOfPlain(other.bytes, otherAt);
    return Arrays.equals(bytes, at, end, other.bytes, otherAt, otherEnd);
  }

  /** Returns whether the rest of a body is worth keeping as bytes. */
  static boolean suit(Input values) {
    return values.remaining() >= MIN_BYTES && values.remaining() <= MAX_BYTES;
  }

  @Nullable Object get(int slot, boolean keepsString) {
    int at = offsetOf(slot);
    if (at < 0) {
      return whole[~at];
    }
    @Nullable Object[] known = kept;
    if (slot < known.length && known[slot] != null) {
      return known[slot];
    }
    Object value = Values.readAt(bytes, at);
    boolean isKept = value != null && (keepsString || !(value instanceof String));
    return isKept || ++unkept > 2 * length ? keep(slot, value) : value;
  }

  void beginUse() {
    unkept = 0;
  }

  private @Nullable Object keep(int slot, @Nullable Object value) {
    if (kept.length == 0) {
      KEPT.compareAndSet(this, Slots.NO_VALUES, new Object[length]);
    }
    Object first =
        value == null ? null : VALUES.compareAndExchange(kept, slot, (Object) null, value);
    return first != null ? first : value;
  }

  /** Returns the {@link Boxes#bitsOf bits} of a number, which it does not box. */
  long bits(int slot) {
    int at = offsetOf(slot);
    return at < 0 ? Boxes.bitsOf(whole[~at]) : Values.bitsAt(bytes, at);
  }

  boolean isNull(int slot) {
    int at = offsetOf(slot);
    return at >= 0 && bytes[at] == Values.NULL;
  }

  private int offsetOf(int slot) {
    return (short) SHORTS.get(bytes, slot * Short.BYTES);
  }

  /** Returns the values that may refer to objects, in an array that nobody may change. */
  @Nullable Object[] referringValues() {
    return whole;
  }

  /** Counts each value as if it were kept. */
  long weightBytes() {
    return weightBytes;
  }
}
