package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What must be true for a batch to take effect.
 *
 * @param dependencies the numbers of earlier batches of its node, none of which may be refused
 * @param bases what the writes to each object were based on. A bucket needs none, because it is
 *     only ever written under its own lock.
 */
public record Premises(List<Long> dependencies, List<Base> bases) {
  public static final Premises NONE = new Premises(List.of(), List.of());

  /** Stands for the stamp of a copy that the node knows to be out of date. */
  public static final long OUTDATED = -1;

  /** How much of an object a write relies on. The order is part of the wire and disk formats. */
  public enum Scope {
    /** The slots that it sets. */
    FIELDS,
    /** Those, and the length. */
    ELEMENTS,
    /** Those, and the key in the slot before each. */
    ENTRIES,
    /** Everything, because it adds, removes or moves slots. */
    WHOLE;

    private static final Scope[] ALL = values();

    /** Returns the slots that these sets rely on, in order and each once. */
    public int[] slotsBehind(int[] written) {
      int[] slots = Arrays.copyOf(written, written.length * (this == ENTRIES ? 2 : 1));
      for (int i = written.length; i < slots.length; i++) {
        slots[i] = Math.max(0, written[i - written.length] - 1);
      }
      Arrays.sort(slots);
      int count = 0;
      for (int slot : slots) {
        if (count == 0 || slots[count - 1] != slot) {
          slots[count++] = slot;
        }
      }
      return count == slots.length ? slots : Arrays.copyOf(slots, count);
    }
  }

  /**
   * One object, as its writer saw it.
   *
   * @param stamp the node has checked the writes against every change up to this stamp, and against
   *     all of its own batches; or {@link #OUTDATED}
   * @param digest of what the writer saw in the scope; 0 for {@link Scope#WHOLE}
   */
  public record Base(long id, long stamp, Scope scope, int digest) {}

  /**
   * Returns the digest of a scope: the length, unless the scope is {@link Scope#FIELDS}, and then
   * each slot as a {@link Body} has it. A slot past the end counts as null or zero.
   */
  public static int digest(Output seen) {
    CRC32C crc = new CRC32C();
    crc.update(seen.array(), 0, seen.size());
    return (int) crc.getValue();
  }

  public Output write(Output out) {
    out.writeVar(dependencies.size());
    for (long number : dependencies) {
      out.writeVar(number);
    }
    out.writeVar(bases.size());
    for (Base base : bases) {
      out.writeVar(base.id).writeVar(base.stamp - OUTDATED).writeChoice(base.scope);
      for (int i = 0; base.scope != Scope.WHOLE && i < Integer.BYTES; i++) {
        out.writeByte(base.digest >> (i * Byte.SIZE));
      }
    }
    return out;
  }

  public static Premises read(Input in) {
    List<Long> dependencies = new ArrayList<>(0);
    for (int left = in.readCount(Limits.WINDOW_BYTES); left > 0; left--) {
      dependencies.add(in.readVar());
    }
    List<Base> bases = new ArrayList<>(4);
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      long id = Ids.read(in);
      long stamp = in.readVar() + OUTDATED;
      Scope scope = in.readChoice(Scope.ALL);
      int digest = 0;
      for (int i = 0; scope != Scope.WHOLE && i < Integer.BYTES; i++) {
        digest |= in.readByte() << (i * Byte.SIZE);
      }
      bases.add(new Base(id, stamp, scope, digest));
    }
    return new Premises(dependencies, bases);
  }
}
