package io.oneheap.protocol;

import java.util.function.LongPredicate;

/**
 * The encoding of a batch's changes: for each object, once, its id and then its steps in order.
 *
 * <p>Every step is defined on every object, so that racing batches give one result everywhere.
 * Steps on an object that is neither created nor a bucket do nothing. {@link Answers} may come
 * first.
 */
public final class Changes {
  static final int END = 0;
  private static final int CREATE = 1;
  private static final int SPLICE = 2;
  static final int FIRST_SET = 3;

  /** A creation has the hash above the type, in one number. Logs before format 5 have 0 there. */
  private static final int TYPE_BITS = 31;

  private Changes() {}

  /** Hears one object's steps. Each {@link Input} covers exactly one checked value. */
  public interface Steps {
    /**
     * Sets a slot, first padding the object to that length with nulls or zeros. A packed slot takes
     * the low bytes of {@link Values#readBits}.
     */
    void set(int slot, Input value);

    /**
     * Replaces {@code removed} slots at {@code index} with {@code inserted} nulls or zeros. The
     * index, and then the number removed, are first cut down to what the object has.
     */
    void splice(int index, int removed, int inserted);
  }

  /** Hears a batch's changes. */
  public interface Visitor extends Steps {
    void begin(long id);

    /**
     * Creates the object unless it exists. Only ever an object's first step; never a bucket's.
     *
     * @param hash its identity hash, or 0 for none
     */
    void create(int type, int hash, Input body);

    void end();
  }

  public static void begin(Output out, long id) {
    out.writeVar(id);
  }

  public static void create(Output out, int type, int hash, Input body) {
    out.writeVar(CREATE).writeVar((long) hash << TYPE_BITS | type).writeSized(body);
  }

  /** The caller writes the value next. */
  public static void set(Output out, int slot) {
    out.writeVar(FIRST_SET + slot);
  }

  public static void splice(Output out, int index, int removed, int inserted) {
    out.writeVar(SPLICE).writeVar(index).writeVar(removed).writeVar(inserted);
  }

  public static void end(Output out) {
    out.writeVar(END);
  }

  /** Consumes and checks {@code in}; a visitor may hear some steps before a flaw is found. */
  public static void read(Input in, Visitor visitor) {
    read(in, visitor, true);
  }

  /** Reads changes that have been checked, without consuming them. New bodies cost nothing. */
  public static void reread(Input changes, Visitor visitor) {
    read(changes.duplicate(), visitor, false);
  }

  /**
   * Returns the part of some checked changes that concerns certain objects, without consuming them.
   */
  public static Input select(Input changes, LongPredicate isWanted) {
    Input in = changes.duplicate();
    Output selected = new Output();
    Visitor copier =
        new Visitor() {
          private long id;
          private int start;

          @Override
          public void begin(long object) {
            id = object;
            start = in.position();
          }

          @Override
          public void create(int type, int hash, Input body) {}

          @Override
          public void set(int slot, Input value) {}

          @Override
          public void splice(int index, int removed, int inserted) {}

          @Override
          public void end() {
            if (isWanted.test(id)) {
              selected.writeVar(id).writeBytes(in.array(), start, in.position() - start);
            }
          }
        };
    read(in, copier, false);
    return selected.toInput();
  }

  private static void read(Input in, Visitor visitor, boolean checksBodies) {
    if (Answers.isRun(in)) {
      Answers.take(in);
    }
    while (in.hasRemaining()) {
      long id = Ids.read(in);
      visitor.begin(id);
      int step = readStep(in);
      if (step == CREATE && !Ids.isBucket(id)) {
        long hashAndType = in.readVar();
        if (hashAndType >>> TYPE_BITS > Integer.MAX_VALUE) {
          throw new MalformedException("a creation's hash is out of range");
        }
        Input body = in.readSized();
        if (checksBodies) {
          Body.skip(body.duplicate(), ref -> {});
        }
        visitor.create(
            (int) hashAndType & Integer.MAX_VALUE, (int) (hashAndType >>> TYPE_BITS), body);
        step = readStep(in);
      }
      readSteps(in, step, visitor);
      visitor.end();
    }
  }

  /** Consumes and checks one object's steps, which must not create it, and their end. */
  public static void readSteps(Input in, Steps visitor) {
    readSteps(in, readStep(in), visitor);
  }

  private static void readSteps(Input in, int first, Steps visitor) {
    for (int step = first; step != END; step = readStep(in)) {
      if (step == CREATE) {
        throw new MalformedException("a creation is out of place");
      } else if (step == SPLICE) {
        int max = Limits.OBJECT_SLOTS;
        visitor.splice(in.readInt(max), in.readInt(max), in.readInt(max));
      } else {
        int start = in.position();
        Values.skip(in);
        visitor.set(step - FIRST_SET, new Input(in.array(), start, in.position() - start));
      }
    }
  }

  static int readStep(Input in) {
    return in.readInt(FIRST_SET + Limits.OBJECT_SLOTS - 1);
  }
}
