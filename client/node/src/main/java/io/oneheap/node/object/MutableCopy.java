package io.oneheap.node.object;

import io.oneheap.protocol.Body;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A small object's copy whose numbers change in place. A new version for each change would live
 * until the next, and the JVM's collector would have to move it.
 *
 * <p>Any thread may read one slot. In a moment it must check {@link Handle#since} after that, which
 * is raised before a number changes. All else needs the node's mutex. Whoever wants more than one
 * slot gets an immutable {@link #version}.
 */
public final class MutableCopy implements SlotSource {
  private static final VarHandle BITS = MethodHandles.arrayElementVarHandle(long[].class);

  /** An earlier version, which differs only in its numbers. */
  private final Slots base;

  private final @Nullable Object[] values;

  /** The numbers, in the order of their slots. */
  private final long[] bits;

  /** A bit for each slot that holds a number, and for each whose number may not be the base's. */
  private final long numbers;

  private long changed;

  private final RecentVersions recent;
  private long ticket;

  /** The base has at most 64 slots. */
  MutableCopy(Slots base, RecentVersions recent) {
    this.base = base;
    this.recent = recent;
    @Nullable Object[] decoded = base.decodedValues();
    values = decoded.length == 0 ? decoded : decoded.clone();
    long found = 0;
    for (int slot = 0; slot < base.length(); slot++) {
      if (base.width() != Body.VALUES || Boxes.isBox(base.get(slot))) {
        found |= 1L << slot;
        if (slot < values.length) {
          values[slot] = this;
        }
      }
    }
    numbers = found;
    bits = new long[Long.bitCount(numbers)];
    for (long left = numbers; left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      bits[indexOf(slot)] = bitsIn(base, slot);
    }
  }

  /** Returns whether two small versions differ in nothing but their numbers. */
  static boolean differInNumbers(Slots base, Slots next) {
    if (base.length() > Long.SIZE
        || next.length() != base.length()
        || next.width() != base.width()
        || base == Slots.COLLECTED
        || next == Slots.COLLECTED) {
      return false;
    }
    for (int slot = 0; base.width() == Body.VALUES && slot < base.length(); slot++) {
      Object before = base.get(slot);
      Object after = next.get(slot);
      if (!Objects.equals(before, after) && !Boxes.areAlike(before, after)) {
        return false;
      }
    }
    return true;
  }

  /** Takes the numbers of a version that {@link #differInNumbers differs} only in those. */
  void become(Slots next) {
    for (long left = numbers; left != 0; left &= left - 1) {
      int slot = Long.numberOfTrailingZeros(left);
      long number = bitsIn(next, slot);
      if (number != bits[indexOf(slot)]) {
        changed |= 1L << slot;
        BITS.setRelease(bits, indexOf(slot), number);
      }
    }
    ticket = recent.add(next);
  }

  /** Returns the copy as it is now. Two calls may give equal versions, but never the base. */
  Slots version() {
    Slots version = recent.find(ticket);
    if (version == null) {
      version =
          base.width() == Body.VALUES
              ? base.withNumbers(changed, this::get)
              : Slots.packed(base.width(), bits.length, this::bits);
      ticket = recent.add(version);
    }
    return version;
  }

  @Override
  public @Nullable Object get(int slot) {
    Object value = base.get(slot);
    return Boxes.isBox(value) ? Boxes.like(value, bits(slot)) : value;
  }

  /** Also returns the {@link Boxes#bitsOf bits} of a boxed number. */
  @Override
  public long bits(int slot) {
    return (long) BITS.getAcquire(bits, indexOf(slot));
  }

  @Override
  public @Nullable Object[] decodedValues() {
    return values;
  }

  @Override
  public List<Handle> references() {
    return base.references();
  }

  @Override
  public long weightBytes() {
    return base.weightBytes() + 88 + 8L * bits.length + 4L * values.length;
  }

  private int indexOf(int slot) {
    return Long.bitCount(numbers & ((1L << slot) - 1));
  }

  private static long bitsIn(Slots version, int slot) {
    return version.width() == Body.VALUES ? Boxes.bitsOf(version.get(slot)) : version.bits(slot);
  }
}
