package io.oneheap.node.object;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One leaf of a collection that is too heavy to cache decoded. It keeps the bytes in which its
 * values arrived, where a reference takes about six and needs no handle. What a read decodes lasts
 * until the JVM's next collection. Immutable.
 *
 * <p>The static methods take any leaf of values: a piece, or an {@code Object[]}.
 */
public final class Piece {
  private static final int OWN_BYTES = 120;

  private final Pieces all;
  private final byte[] bytes;
  private final int length;

  /** By slot, what has been written since. The bytes have null there. Empty until the first. */
  private final @Nullable Object[] written;

  /** How much more it would weigh decoded. */
  private final long savedBytes;

  private volatile @Nullable WeakReference<@Nullable Object[]> decoded;

  private Piece(Pieces all, byte[] bytes, int length, @Nullable Object[] written, long savedBytes) {
    this.all = all;
    this.bytes = bytes;
    this.length = length;
    this.written = written;
    this.savedBytes = savedBytes;
  }

  /** Checks and consumes {@code length} values. */
  static Piece read(Input in, int length, Pieces all) {
    int start = in.position();
    long weight = 0;
    for (int slot = 0; slot < length; slot++) {
      weight += Weights.of(Values.read(in));
    }
    byte[] bytes = Arrays.copyOfRange(in.array(), start, in.position());
    long saved = weight - OWN_BYTES - bytes.length;
    return all.add(new Piece(all, bytes, length, Slots.NO_VALUES, saved));
  }

  /** Returns the weight of a piece that has just been read. */
  long firstWeightBytes() {
    return OWN_BYTES + (long) bytes.length;
  }

  /** Reports the ids in the bytes. What has been written since has handles. */
  public void forEachId(LongConsumer action) {
    Values.skipMany(new Input(bytes), length, action);
  }

  /** Returns an array that nobody may change. */
  static @Nullable Object[] values(Object leaf) {
    return leaf instanceof Piece piece ? piece.decode() : (Object[]) leaf;
  }

  private @Nullable Object[] decode() {
    WeakReference<@Nullable Object[]> known = decoded;
    @Nullable Object[] values = known == null ? null : known.get();
    if (values == null) {
      values = Arrays.copyOf(written, length);
      Input in = new Input(bytes);
      for (int slot = 0; slot < length; slot++) {
        Object value = Values.read(in, id -> new PieceRef(id, this));
        values[slot] = value != null ? value : values[slot];
      }
      decoded = new WeakReference<>(values);
    }
    return values;
  }

  static long savedBytes(Object leaf) {
    return leaf instanceof Piece piece ? piece.savedBytes : 0;
  }

  /** Returns how much of {@link #savedBytes} a write to one slot gives up. */
  static long lostByWrite(Object leaf, int slot) {
    if (!(leaf instanceof Piece piece)
        || (piece.written.length > 0 && piece.written[slot] != null)) {
      return 0;
    }
    return Weights.of(piece.decode()[slot]) + 4L * (piece.length - piece.written.length);
  }

  static Object with(Object leaf, int slot, @Nullable Object value) {
    if (leaf instanceof Piece piece) {
      return piece.rewrite(slot, value);
    }
    @Nullable Object[] copy = ((Object[]) leaf).clone();
    copy[slot] = value;
    return copy;
  }

  /** The old value leaves the bytes, or it could never become garbage. */
  private Piece rewrite(int slot, @Nullable Object value) {
    Input in = new Input(bytes);
    Values.skipMany(in, slot, id -> {});
    int start = in.position();
    Values.skip(in);
    byte[] rest = Arrays.copyOf(bytes, start + 1 + in.remaining());
    rest[start] = Values.NULL;
    System.arraycopy(bytes, in.position(), rest, start + 1, in.remaining());
    @Nullable Object[] values = Arrays.copyOf(written, length);
    values[slot] = value;
    try {
      return all.add(new Piece(all, rest, length, values, savedBytes - lostByWrite(this, slot)));
    } finally {
      Reference.reachabilityFence(this); // One of the two must be listed at all times.
    }
  }
}
