package io.oneheap.stripe.commit;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Scope;
import io.oneheap.protocol.SlotSets;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Lists the slots that a batch changes, as pairs of an id and a <i>group</i>. A group has the
 * number of a run of 32 slots in its upper half, and a bit for each of those in its lower.
 */
final class ChangedSlots implements Changes.Visitor {
  /** Stands for a change that adds, removes or moves slots. */
  static final long RESIZE = -1;

  /** Stands for slots that are not listed, because the batch has so many. */
  static final long UNLISTED = -2;

  private static final int MAX_NUMBERS = 1 << 16;

  /** Past that, each object still has this many, so that only long arrays and lists go unlisted. */
  private static final int NUMBERS_PER_OBJECT = 8;

  private final LongArrayList pairs;
  private final SlotSets sets = new SlotSets();
  private int start;
  private long id;
  private int objectStart;
  private boolean isNew;

  ChangedSlots(LongArrayList pairs) {
    this.pairs = pairs;
  }

  /** Returns how many pairs it has added. */
  int add(List<Base> bases, Input changes) {
    start = pairs.size();
    for (int i = 0; i < bases.size(); i++) {
      Base base = bases.get(i);
      if (base.scope() == Scope.WHOLE) {
        pairs.add(base.id());
        pairs.add(RESIZE);
      }
    }
    if (sets.read(changes)) {
      for (int object = 0; object < sets.objects(); object++) {
        begin(sets.id(object));
        for (int set = sets.firstSet(object); set < sets.endOfSets(object); set++) {
          addSlot(sets.slot(set));
        }
      }
    } else {
      Changes.reread(changes, this);
    }
    return (pairs.size() - start) / 2;
  }

  static long groupOf(int slot) {
    return (long) (slot / Integer.SIZE) << Integer.SIZE | 1L << (slot % Integer.SIZE);
  }

  static int runOf(long group) {
    return (int) (group >> Integer.SIZE);
  }

  @Override
  public void begin(long object) {
    id = object;
    objectStart = pairs.size();
    isNew = false;
  }

  @Override
  public void set(int slot, Input value) {
    if (!Ids.isBucket(id)) {
      addSlot(slot);
    }
  }

  private void addSlot(int slot) {
    int size = pairs.size();
    boolean hasRoom = size - start < MAX_NUMBERS || size - objectStart < NUMBERS_PER_OBJECT;
    long group = hasRoom ? groupOf(slot) : UNLISTED;
    long last = size > start && pairs.getLong(size - 2) == id ? pairs.topLong() : RESIZE;
    if (last != RESIZE && runOf(last) == runOf(group)) {
      pairs.set(size - 1, last | group);
    } else {
      pairs.add(id);
      pairs.add(group);
    }
  }

  @Override
  public void splice(int index, int removed, int inserted) {
    if (isNew) { // It has no base to say so.
      pairs.add(id);
      pairs.add(RESIZE);
      isNew = false;
    }
  }

  @Override
  public void create(int type, int hash, Input body) {
    isNew = true;
  }

  @Override
  public void end() {}
}
