package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * What must be true for a batch to take effect.
 *
 * @param dependencies the numbers of earlier batches of its node, none of which may be refused
 * @param bases what the writes to each object were based on. A bucket needs none, because it is
 *     only ever written under its own lock.
 * @param locks the write locks that the batch was published under
 * @param unseen changes that the batch overwrites though its writer never saw them. The active logs
 *     only those that no lock excuses, and any of those refuses the batch.
 */
public record Premises(
    List<Long> dependencies, List<Base> bases, List<Long> locks, List<Unseen> unseen) {
  public static final Premises NONE = new Premises(List.of(), List.of());

  /** Stands for the stamp of a copy that the node knows to be out of date. */
  public static final long OUTDATED = -1;

  /** Stands for all of an object's slots. It is above the number of any one. */
  public static final int ALL_SLOTS = (1 << 27) - 1;

  private static final int FEW_LOCKS = 16;
  private static final int MAX_SLOT_CODE = 2 * ALL_SLOTS + 1;

  public Premises(List<Long> dependencies, List<Base> bases) {
    this(dependencies, bases, List.of(), List.of());
  }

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

    /** A set relies on the slots from this one to its own. */
    public int firstBehind(int slot) {
      return this == ENTRIES ? Math.max(0, slot - 1) : slot;
    }

    /** Returns the slots that these sets rely on, in order and each once. */
    public int[] slotsBehind(int[] written) {
      int[] slots = Arrays.copyOf(written, written.length * (this == ENTRIES ? 2 : 1));
      for (int i = written.length; i < slots.length; i++) {
        slots[i] = firstBehind(written[i - written.length]);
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
   * Changes to a slot, or to {@link #ALL_SLOTS}, after a stamp. The one that the batch overwrites
   * must have been made under such a lock.
   */
  public record Unseen(long id, int slot, long afterStamp, List<Long> locks) {}

  /** Returns whether a batch with the first locks was made under one of the second. */
  public static boolean shareALock(Collection<Long> ofBatch, List<Long> held) {
    return held.stream().anyMatch((held.size() > FEW_LOCKS ? indexed(ofBatch) : ofBatch)::contains);
  }

  /** Returns the same locks in a form that is quick to search many times. */
  public static Collection<Long> indexed(Collection<Long> locks) {
    return locks.size() <= FEW_LOCKS || locks instanceof Set ? locks : new HashSet<>(locks);
  }

  public Premises withUnseen(List<Unseen> changes) {
    return new Premises(dependencies, bases, locks, changes);
  }

  /**
   * Returns the digest of a scope: the length, unless the scope is {@link Scope#FIELDS}, and then
   * each slot as a {@link Body} has it. A slot past the end counts as null or zero.
   */
  public static int digest(Output seen) {
    return new Digest().add(seen).value();
  }

  /** Works out a {@link #digest} piece by piece. */
  public static final class Digest {
    private final CRC32C crc = new CRC32C();

    public Digest add(Output seen) {
      crc.update(seen.array(), 0, seen.size());
      return this;
    }

    public int value() {
      return (int) crc.getValue();
    }
  }

  public Output write(Output out) {
    writeAll(out, dependencies);
    out.writeVar(bases.size());
    for (int index = 0; index < bases.size(); index++) {
      Base base = bases.get(index);
      out.writeVar(base.id).writeVar(base.stamp - OUTDATED).writeChoice(base.scope);
      if (base.scope != Scope.WHOLE) {
        out.writeVar(0); // Unused. Stored logs have a number here.
        for (int i = 0; i < Integer.BYTES; i++) {
          out.writeByte(base.digest >> (i * Byte.SIZE));
        }
      }
    }
    out.writeVar(2L * locks.size() + (unseen.isEmpty() ? 0 : 1));
    for (int i = 0; i < locks.size(); i++) {
      out.writeVar(locks.get(i) ^ firstId(bases));
    }
    if (unseen.isEmpty()) {
      return out;
    }
    out.writeVar(unseen.size());
    for (Unseen change : unseen) {
      out.writeVar(change.id)
          .writeVar(2L * change.slot) // The lowest bit is unused. Stored logs may have it set.
          .writeVar(change.afterStamp);
      writeAll(out, change.locks);
    }
    return out;
  }

  /**
   * A lock is written as its difference from this, since it is often that object or a neighbour.
   */
  private static long firstId(List<Base> bases) {
    return bases.isEmpty() ? 0 : bases.get(0).id;
  }

  private static void writeAll(Output out, List<Long> numbers) {
    out.writeVar(numbers.size());
    for (int i = 0; i < numbers.size(); i++) {
      out.writeVar(numbers.get(i));
    }
  }

  private static List<Long> readAll(Input in) {
    return readNumbers(in, in.readCount(Limits.WINDOW_BYTES), 0);
  }

  /** Most lists here have one element or none, and then take no array. */
  private static List<Long> readNumbers(Input in, int count, long flipped) {
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(in.readVar() ^ flipped);
    }
    Long[] numbers = new Long[count];
    for (int i = 0; i < count; i++) {
      numbers[i] = in.readVar() ^ flipped;
    }
    return List.of(numbers);
  }

  public static Premises read(Input in) {
    List<Long> dependencies = readAll(in);
    List<Base> bases = readBases(in);
    int locksAndFlag = in.readInt((int) Math.min(Limits.BATCH_BYTES, 2L * in.remaining()));
    List<Long> locks = readNumbers(in, locksAndFlag / 2, firstId(bases));
    return new Premises(
        dependencies, bases, locks, locksAndFlag % 2 == 0 ? List.of() : readUnseen(in));
  }

  private static List<Base> readBases(Input in) {
    int count = in.readCount(Integer.MAX_VALUE);
    if (count <= 1) {
      return count == 0 ? List.of() : List.of(readBase(in));
    }
    Base[] bases = new Base[count];
    for (int i = 0; i < count; i++) {
      bases[i] = readBase(in);
    }
    return List.of(bases);
  }

  private static Base readBase(Input in) {
    long id = Ids.read(in);
    long stamp = in.readVar() + OUTDATED;
    Scope scope = in.readChoice(Scope.ALL);
    int digest = 0;
    if (scope != Scope.WHOLE) {
      in.readInt(MAX_SLOT_CODE);
      int at = in.skip(Integer.BYTES);
      for (int i = 0; i < Integer.BYTES; i++) {
        digest |= (in.array()[at + i] & 0xFF) << (i * Byte.SIZE);
      }
    }
    return new Base(id, stamp, scope, digest);
  }

  private static List<Unseen> readUnseen(Input in) {
    List<Unseen> unseen = new ArrayList<>();
    for (int left = in.readCount(Integer.MAX_VALUE); left > 0; left--) {
      long id = Ids.read(in);
      int code = in.readInt(MAX_SLOT_CODE);
      unseen.add(new Unseen(id, code / 2, in.readVar(), readAll(in)));
    }
    return List.copyOf(unseen);
  }
}
