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
import org.jspecify.annotations.Nullable;

/**
 * A small object's values, kept as the bytes in which they arrived. Thread-safe.
 *
 * <p>Decoded, each string or number is one or two Java objects, which the JVM's collector moves for
 * as long as they are cached. Most objects that a node fetches are used once, so a value is decoded
 * only when it is read. A field's string is not even kept, until one use reads it over and over.
 *
 * <p>A leaf with one of the {@link LightValues} would be several times as heavy decoded. So it is
 * <i>lean</i>: it weighs only its bytes, and keeps values only while a loop reads them over and
 * over.
 */
@OutOfLine
final class WireLeaf {
  /** A body of fewer bytes would be no smaller like this. */
  private static final int MIN_BYTES = 64;

  /** A body of more has long strings, which it would hold twice. */
  private static final int MAX_BYTES = 4096;

  /** Room for the values of most objects. */
  private static final int ROOM_BYTES = 384;

  /** After reading each of a lean leaf's values this often, the cache should look at it again. */
  private static final int READS_IF_BUSY = 32;

  /** After a few more, with no such look, the reader is in a loop. */
  private static final int READS_IF_LOOPING = READS_IF_BUSY + 4;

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

  /** The references and the composites that are not light, which are decoded once. */
  private final @Nullable Object[] whole;

  /** By slot, the strings and boxes that later reads must give again. Empty until the first. */
  private volatile @Nullable Object[] kept = Slots.NO_VALUES;

  final boolean isLean;
  private final byte length;
  private final int weightBytes;

  /**
   * How many values were made since {@link #beginUse}, and not kept. Threads that race may
   * miscount.
   */
  private int unkept;

  /** Consumes a value that is to be in {@link #whole}, and returns it. */
  interface WholeValues {
    @Nullable Object read(Input in, int slot);
  }

  /** Checks and consumes {@code length} values, which must {@link #suit}. */
  WireLeaf(Input in, int length, WholeValues others) {
    int at = length * Short.BYTES;
    int size = in.remaining();
    byte[] all = new byte[at + size];
    System.arraycopy(in.array(), in.position(), all, at, size);
    @Nullable Object[] found = Slots.NO_VALUES;
    int count = 0;
    long weight = 80L + all.length;
    long ifKept = 0;
    boolean hasLight = false;
    for (int slot = 0; slot < length; slot++) {
      int plainBytes = Values.sizeOfPlain(all, at);
      int valueBytes = plainBytes > 0 ? plainBytes : LightValues.sizeAt(all, at);
      if (valueBytes > 0) {
        SHORTS.set(all, slot * Short.BYTES, (short) at);
        ifKept += weighDecoded(valueBytes);
        hasLight |= plainBytes == 0;
        at += valueBytes;
      } else {
        Input rest = new Input(all, at, all.length - at);
        found = count == 0 ? new Object[length - slot] : found;
        found[count] = others.read(rest, slot);
        weight += 4 + Weights.of(found[count]);
        SHORTS.set(all, slot * Short.BYTES, (short) ~count++);
        at = rest.position();
      }
    }
    in.skip(size - (all.length - at));
    bytes = at == all.length ? all : Arrays.copyOf(all, at);
    whole = count == found.length ? found : Arrays.copyOf(found, count);
    this.length = (byte) length;
    isLean = hasLight;
    weightBytes = (int) (hasLight ? weight : weight + ifKept);
  }

  /** Returns null unless a small version has a light value. */
  static @Nullable WireLeaf leanCopyOf(Slots version) {
    Output out = new Output(ROOM_BYTES);
    Runnable writes =
        () -> {
          for (int slot = 0; slot < version.length(); slot++) {
            version.write(out, slot);
          }
        };
    if (!out.writeWithin(MAX_BYTES, writes)) {
      return null;
    }
    WholeValues same =
        (rest, slot) -> {
          Values.skip(rest);
          return version.get(slot);
        };
    WireLeaf leaf = new WireLeaf(out.toInput(), version.length(), same);
    return leaf.isLean ? leaf : null;
  }

  private WireLeaf(WireLeaf before, byte[] bytes, @Nullable Object[] kept, int gainedWeight) {
    this.bytes = bytes;
    this.kept = kept;
    whole = before.whole;
    length = before.length;
    isLean = false;
    weightBytes = before.weightBytes + gainedWeight;
  }

  /** Null and booleans take one byte, and become no object. */
  private static int weighDecoded(int valueBytes) {
    return valueBytes == 1 ? 0 : 40 + valueBytes;
  }

  /** Returns whether a slot exists, and {@link #withNumber} can set it. */
  boolean takesNumber(int slot) {
    return !isLean && isInBytes(slot);
  }

  private boolean isInBytes(int slot) {
    return slot < length && offsetOf(slot) >= 0;
  }

  void write(Output out) {
    out.writeBytes(bytes, length * Short.BYTES, bytes.length - length * Short.BYTES);
  }

  /** Returns a leaf with a number in a slot. It decodes nothing. */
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
    if (!isInBytes(slot) || !other.isInBytes(slot)) {
      return false;
    }
    int at = offsetOf(slot);
    int otherAt = other.offsetOf(slot);
    int end = Values.skipChecked(bytes, at, 1);
    int otherEnd = Values.skipChecked(other.bytes, otherAt, 1);
    return Arrays.equals(bytes, at, end, other.bytes, otherAt, otherEnd);
  }

  /** Returns whether the rest of a body is worth keeping as bytes. */
  static boolean suit(Input values, int length) {
    return values.remaining() <= MAX_BYTES
        && (values.remaining() >= MIN_BYTES || haveLight(values.duplicate(), length));
  }

  private static boolean haveLight(Input values, int length) {
    for (int slot = 0; slot < length; slot++) {
      if (LightValues.sizeAt(values.array(), values.position()) > 0) {
        return true;
      }
      Values.skip(values);
    }
    return false;
  }

  /** Given the handle, it reads a field. See {@link SlotSource#field}. */
  @Nullable Object get(int slot, @Nullable Handle ofField) {
    int at = offsetOf(slot);
    if (at < 0) {
      return whole[~at];
    }
    @Nullable Object[] known = kept;
    if (slot < known.length && known[slot] != null) {
      return known[slot];
    }
    boolean isField = ofField != null;
    boolean isRepeated = unkept >= (isLean ? READS_IF_LOOPING : 2) * length;
    Object value =
        isField && !isRepeated && bytes[at] == Values.COMPOSITE
            ? LightValues.make(bytes, at)
            : null;
    value = value != null ? value : Values.readAt(bytes, at);
    if (value == null) {
      return null;
    } else if (isRepeated || !(isLean || (isField && value instanceof String))) {
      return keep(slot, value);
    }
    if (++unkept == READS_IF_BUSY * length && ofField != null) {
      ofField.watched = true;
    }
    return value;
  }

  boolean isBusy() {
    return unkept >= READS_IF_BUSY * length;
  }

  void beginUse() {
    unkept = 0;
    if (isLean && kept.length != 0) {
      kept = Slots.NO_VALUES;
    }
  }

  private Object keep(int slot, Object value) {
    if (kept.length == 0) {
      KEPT.compareAndSet(this, Slots.NO_VALUES, new Object[length]);
    }
    @Nullable Object[] known = kept;
    Object first =
        known.length == 0 ? null : VALUES.compareAndExchange(known, slot, (Object) null, value);
    return first != null ? first : value;
  }

  /** Loads the bytes into the processor's cache, and returns a number that depends on them. */
  int touch() {
    int sum = 0;
    for (int at = 0; at < Math.min(bytes.length, ROOM_BYTES); at += 64) {
      sum += bytes[at];
    }
    return sum;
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

  /** Counts each value as if it were kept, unless this is lean. */
  long weightBytes() {
    return weightBytes;
  }
}
