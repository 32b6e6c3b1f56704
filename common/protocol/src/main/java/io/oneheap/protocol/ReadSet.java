package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * What a section has read while it ran without its lock. Its batch takes effect only if no node has
 * that lock, and all of this is still so.
 */
public record ReadSet(long lock, List<Entry> entries) {
  public static final int MAX_ENTRIES = 64;

  /** The most bytes in one entry's slots. */
  public static final int MAX_SLOT_BYTES = 16 << 10;

  /**
   * One object.
   *
   * @param stamp of the version that was read
   * @param isWritten whether the batch sets some of the listed slots. It has no base for those, and
   *     its node learns of them as of another node's change.
   * @param slots in rising order. With none, the object must still have that stamp.
   */
  public record Entry(long id, long stamp, boolean isWritten, Input slots) {
    public boolean isWhole() {
      return !slots.hasRemaining();
    }

    public void visit(Visitor to) {
      int last = -1;
      for (Input in = slots.duplicate(); in.hasRemaining(); ) {
        int code = in.readInt(2 * Limits.OBJECT_SLOTS - 1);
        if (code / 2 <= last) {
          throw new MalformedException("the slots of a read set are out of order");
        }
        last = code / 2;
        if (code % 2 == 0) {
          to.read(last, in.readSized());
        } else {
          to.added(last, in.readSigned());
        }
      }
    }
  }

  /** Hears of an entry's slots. */
  public interface Visitor {
    /** The slot must still hold this, as a {@link Body} has it. */
    default void read(int slot, Input seen) {}

    /** The section has only added to this int or long, so any value will do. */
    default void added(int slot, long amount) {}
  }

  public static void addRead(Output slots, int slot, Input seen) {
    slots.writeVar(2L * slot).writeSized(seen);
  }

  public static void addAddition(Output slots, int slot, long amount) {
    slots.writeVar(2L * slot + 1).writeSigned(amount);
  }

  /** Checks the entries, which {@link #read} does not look into. */
  public void check() {
    for (Entry entry : entries) {
      if (Ids.isBucket(entry.id) || entry.stamp < 0 || entry.slots.remaining() > MAX_SLOT_BYTES) {
        throw new MalformedException("a read set cannot have the object " + entry.id);
      }
      entry.visit(new Visitor() {});
    }
  }

  public Output write(Output out) {
    out.writeVar(lock).writeVar(entries.size());
    for (Entry entry : entries) {
      out.writeVar(entry.id ^ lock).writeVar(entry.stamp).writeBoolean(entry.isWritten);
      out.writeSized(entry.slots.duplicate());
    }
    return out;
  }

  public static ReadSet read(Input in) {
    long lock = Ids.read(in);
    int count = in.readCount(MAX_ENTRIES);
    List<Entry> entries = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      entries.add(new Entry(in.readVar() ^ lock, in.readVar(), in.readBoolean(), readSlots(in)));
    }
    return new ReadSet(lock, entries);
  }

  /** A part keeps its whole entries until it is decided, so they must not keep its record. */
  private static Input readSlots(Input in) {
    Input slots = in.readSized();
    return slots.hasRemaining() ? slots : new Input(new byte[0]);
  }

  @Override
  public String toString() {
    return "lock " + lock + ", read " + entries.stream().map(Entry::id).toList();
  }
}
