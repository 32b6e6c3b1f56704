package io.oneheap.node.state;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A small object's values, kept as the bytes in which they arrived and decoded on demand.
 *
 * <p>Decoded, each string or number is one or two Java objects, which the JVM's collector copies
 * for as long as they are cached. Most objects that a node fetches are used once, so the cache has
 * them forget their decoded values until they prove to be in regular use. Thread-safe.
 */
public final class WireLeaf {
  private static final int DECODED_BYTES_PER_VALUE = 40;

  private final int length;
  private final int size;

  /** In the order of the bytes. Holding them keeps what they name from being collected. */
  private final List<Handle> references;

  private volatile byte @Nullable [] bytes;
  private volatile @Nullable Object @Nullable [] values;

  /** Checks and consumes {@code length} values. */
  public WireLeaf(Input in, int length, LongFunction<Handle> handles) {
    int start = in.position();
    List<Handle> found = new ArrayList<>(0);
    LongConsumer note = id -> found.add(handles.apply(id));
    for (int slot = 0; slot < length; slot++) {
      Values.skip(in, note);
    }
    this.length = length;
    this.size = in.position() - start;
    this.references = List.copyOf(found);
    this.bytes = Arrays.copyOfRange(in.array(), start, start + size);
  }

  List<Handle> references() {
    return references;
  }

  public @Nullable Object[] values() {
    @Nullable Object[] decoded = values;
    return decoded != null ? decoded : decode();
  }

  public @Nullable Object[] valuesIfDecoded() {
    @Nullable Object[] decoded = values;
    return decoded != null ? decoded : Slots.NO_VALUES;
  }

  /** Lets go of the decoded values, unless they are all that is left. */
  public synchronized void shrink() {
    if (bytes != null) {
      values = null;
    }
  }

  /** Decodes for good, and lets go of the bytes. */
  public synchronized void settle() {
    decode();
    bytes = null;
  }

  /** Estimates the heap that this keeps alive, apart from what it decodes for a short while. */
  long weightBytes() {
    long decoded = bytes == null ? (long) length * DECODED_BYTES_PER_VALUE : 0;
    return 48 + size + decoded + (long) references.size() * Handle.WEIGHT_BYTES;
  }

  private synchronized @Nullable Object[] decode() {
    @Nullable Object[] decoded = values;
    if (decoded == null) {
      Input in = new Input(Objects.requireNonNull(bytes));
      Iterator<Handle> next = references.iterator();
      LongFunction<Handle> handles = id -> next.next();
      decoded = new Object[length];
      for (int slot = 0; slot < length; slot++) {
        decoded[slot] = Values.read(in, handles);
      }
      values = decoded;
    }
    return decoded;
  }
}
