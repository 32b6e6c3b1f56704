package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What must be true for a batch to take effect.
 *
 * @param dependencies the numbers of earlier batches of its node, none of which may be refused
 * @param bases what the writes to each object were based on. A bucket needs none, because it is
 *     only ever written under its own lock.
 * @param locks the write locks that the batch was published under
 * @param unseen changes that the batch overwrites though its writer never saw them. The active logs
 *     only the first that no lock excuses, which refuses the batch.
 * @param sharesLocks whether the locks of those are written once, as {@link LockLists}. That needs
 *     level 3.
 */
public record Premises(
    List<Long> dependencies,
    List<Base> bases,
    List<Long> locks,
    List<Unseen> unseen,
    boolean sharesLocks) {
  public static final Premises NONE = new Premises(List.of(), List.of());

  /** Stands for the stamp of a copy that the node knows to be out of date. */
  public static final long OUTDATED = -1;

  /** Stands for all of an object's slots. It is above the number of any one. */
  public static final int ALL_SLOTS = (1 << 27) - 1;

  /** Stands in place of the number of unseen changes, which is never 0 where it is written. */
  private static final int LISTS_FOLLOW = 0;

  private static final int FEW_LOCKS = 16;
  private static final int MAX_SLOT_CODE = 2 * ALL_SLOTS + 1;

  public Premises(List<Long> dependencies, List<Base> bases) {
    this(dependencies, bases, List.of(), List.of());
  }

  public Premises(
      List<Long> dependencies, List<Base> bases, List<Long> locks, List<Unseen> unseen) {
    this(dependencies, bases, locks, unseen, false);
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
  public record Unseen(long id, int slot, long afterStamp, List<Long> locks) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Unseen that
          && id == that.id
          && slot == that.slot
          && afterStamp == that.afterStamp
          && Objects.equals(locks, that.locks);
    }

    /** Leaves out the locks, which may be thousands. */
    @Override
    public int hashCode() {
      return Objects.hash(id, slot, afterStamp);
    }
  }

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

  /** Returns how many bytes {@link #write} takes, or some number past the limit of a batch. */
  public int measure(Output scratch) {
    scratch.clear();
    if (unseen.isEmpty()) {
      return write(scratch).size();
    }
    boolean fits = scratch.writeWithin(Limits.BATCH_BYTES, () -> write(scratch));
    int size = fits ? scratch.size() : Limits.BATCH_BYTES + 1;
    scratch.clear(); // That lets a long array go.
    return size;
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
    if (!unseen.isEmpty()) {
      writeUnseen(out);
    }
    return out;
  }

  private void writeUnseen(Output out) {
    LockLists lists = new LockLists();
    if (sharesLocks) {
      unseen.forEach(change -> lists.share(change.locks));
      lists.write(out.writeVar(LISTS_FOLLOW));
    }
    out.writeVar(unseen.size());
    for (Unseen change : unseen) {
      out.writeVar(change.id)
          .writeVar(2L * change.slot) // The lowest bit is unused. Stored logs may have it set.
          .writeVar(change.afterStamp);
      if (sharesLocks) {
        out.writeVar(lists.numberOf(change.locks));
      } else {
        out.writeVar(change.locks.size());
        change.locks.forEach(out::writeVar);
      }
    }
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
    if (locksAndFlag % 2 == 0) {
      return new Premises(dependencies, bases, locks, List.of());
    }
    int count = in.readCount(Integer.MAX_VALUE);
    if (count != LISTS_FOLLOW) {
      LockLists lists = new LockLists();
      return new Premises(
          dependencies, bases, locks, readUnseen(in, count, () -> lists.share(readAll(in))));
    }
    List<? extends List<Long>> lists = LockLists.read(in);
    List<Unseen> unseen =
        readUnseen(
            in, in.readCount(Integer.MAX_VALUE), () -> lists.get(in.readInt(lists.size() - 1)));
    return new Premises(dependencies, bases, locks, unseen, true);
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

  private static List<Unseen> readUnseen(Input in, int count, Supplier<List<Long>> readLocks) {
    List<Unseen> unseen = new ArrayList<>();
    for (int left = count; left > 0; left--) {
      long id = Ids.read(in);
      int code = in.readInt(MAX_SLOT_CODE);
      unseen.add(new Unseen(id, code / 2, in.readVar(), readLocks.get()));
    }
    return List.copyOf(unseen);
  }
}
