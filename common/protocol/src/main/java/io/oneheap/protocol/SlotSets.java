package io.oneheap.protocol;

/**
 * Reads the commonest {@link Changes} into arrays: a few sets, each of its own slot, that store no
 * reference and touch no bucket. One instance serves batch after batch, so it needs no visitor and
 * makes no garbage.
 *
 * <p>Objects are numbered in the batch's order. Sets are numbered through all the objects, and
 * within each are sorted by slot.
 */
public final class SlotSets {
  public static final int MAX_OBJECTS = 16;
  public static final int MAX_SETS = 64;

  private static final int MAX_BYTES = 4 << 10;
  private static final int PLACE_BITS = 16;
  private static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

  private final long[] ids = new long[MAX_OBJECTS];
  private final int[] firstSets = new int[MAX_OBJECTS + 1];

  /** Highest bits first: a slot, where its value starts in the changes, and the value's bytes. */
  private final long[] sets = new long[MAX_SETS];

  private int objects;
  private int start;

  /**
   * Returns whether the changes are of this kind, without consuming them. If so, they are well
   * formed and name no object twice.
   *
   * @throws MalformedException at some flaws, and returns false at the others
   */
  public boolean read(Input changes) {
    if (changes.remaining() > MAX_BYTES) {
      return false;
    }
    Input in = changes.duplicate();
    start = in.skip(Answers.isRun(changes) ? answerBytes(changes) : 0);
    int count = 0;
    for (objects = 0; in.hasRemaining(); objects++) {
      long id = in.readVar();
      if (id <= 0 || objects == MAX_OBJECTS || Ids.isBucket(id) || names(id)) {
        return false;
      }
      for (long step; (step = in.readVar()) != Changes.END; count++) {
        long slot = step - Changes.FIRST_SET;
        if (slot < 0 || slot >= Limits.OBJECT_SLOTS || count == MAX_SETS) {
          return false;
        }
        int bytes = Values.sizeUnlessItRefers(in.array(), in.position(), in.remaining());
        if (bytes == 0 || !insert(count, (int) slot, in.skip(bytes) - start, bytes)) {
          return false;
        }
      }
      if (count == firstSets[objects]) {
        return false;
      }
      ids[objects] = id;
      firstSets[objects + 1] = count;
    }
    return true;
  }

  private static int answerBytes(Input run) {
    Input in = run.duplicate();
    Answers.take(in);
    return in.position() - run.position();
  }

  private boolean names(long id) {
    for (int object = 0; object < objects; object++) {
      if (ids[object] == id) {
        return true;
      }
    }
    return false;
  }

  /** Puts the next set in its place. Returns false if its object has one of that slot. */
  private boolean insert(int count, int slot, int offset, int bytes) {
    int place = count;
    for (; place > firstSets[objects] && slot(place - 1) >= slot; place--) {
      if (slot(place - 1) == slot) {
        return false;
      }
      sets[place] = sets[place - 1];
    }
    sets[place] = ((long) slot << PLACE_BITS | offset) << PLACE_BITS | bytes;
    return true;
  }

  public int objects() {
    return objects;
  }

  public long id(int object) {
    return ids[object];
  }

  public int firstSet(int object) {
    return firstSets[object];
  }

  /** Returns the number after the object's last set. */
  public int endOfSets(int object) {
    return firstSets[object + 1];
  }

  public int slot(int set) {
    return (int) (sets[set] >>> (2 * PLACE_BITS));
  }

  /** Returns a reader over a set's value, given the changes that were read. */
  public Input value(int set, Input changes) {
    int at = start + ((int) (sets[set] >>> PLACE_BITS) & PLACE_MASK);
    return new Input(changes.array(), at, (int) sets[set] & PLACE_MASK);
  }
}
