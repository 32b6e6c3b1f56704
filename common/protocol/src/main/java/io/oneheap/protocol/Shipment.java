package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * What a shipped section takes along from its caller. It names objects and has no copies, so any
 * stripe can pass it on.
 *
 * @param afterBatch the caller's batch that creates the new objects among these, or 0. The call
 *     goes on once that is saved. It is on the stripe of the call's lock.
 * @param locks those that the caller holds. They stay on its node until the call has its answer.
 * @param needs the objects that the body is likely to use, each with the caller's version
 * @param hasLearnt whether those are known from an earlier call. If not, their neighbours may be
 *     needed too.
 * @param bases what the drafts were based on
 * @param unseen what the stripe must check of the drafts
 * @param drafts the caller's unpublished writes, as {@link Changes} that create nothing
 */
public record Shipment(
    Origin origin,
    long afterBatch,
    List<HeldLock> locks,
    List<Want> needs,
    boolean hasLearnt,
    List<Premises.Base> bases,
    List<Premises.Unseen> unseen,
    Input drafts) {
  /** The most locks, and the most needs. */
  public static final int MAX_IDS = 64;

  /** The stamp of a base whose object is created by {@link #afterBatch}. */
  public static final long AS_CREATED = Long.MAX_VALUE - 1;

  /** A lock that the caller holds, so many times over. */
  public record HeldLock(long id, Mode mode, int depth) {}

  /** Makes a first one, whose drafts have missed no change. */
  public Shipment(
      Origin origin,
      long afterBatch,
      List<HeldLock> locks,
      List<Want> needs,
      List<Premises.Base> bases,
      Input drafts) {
    this(origin, afterBatch, locks, needs, false, bases, List.of(), drafts);
  }

  /** Returns one that does not keep its frame alive. */
  public Shipment withOwnDrafts() {
    return new Shipment(origin, afterBatch, locks, needs, hasLearnt, bases, unseen, drafts.copy());
  }

  public List<Long> writeLocks() {
    List<Long> ids = new ArrayList<>(locks.size());
    for (HeldLock lock : locks) {
      if (lock.mode == Mode.WRITE) {
        ids.add(lock.id);
      }
    }
    return ids;
  }

  public void write(Output out) {
    origin.write(out).writeVar(afterBatch).writeVar(locks.size());
    for (HeldLock lock : locks) {
      out.writeVar(lock.id).writeChoice(lock.mode).writeVar(lock.depth);
    }
    Want.writeAll(out, needs);
    out.writeBoolean(hasLearnt).writeSized(drafts.duplicate());
    if (drafts.hasRemaining()) {
      new Premises(List.of(), bases).withUnseen(unseen).write(out);
    }
  }

  public static Shipment read(Input in) {
    Origin origin = Origin.read(in);
    long afterBatch = in.readVar();
    List<HeldLock> locks = new ArrayList<>(0);
    for (int left = in.readCount(MAX_IDS); left > 0; left--) {
      locks.add(new HeldLock(Ids.read(in), Mode.read(in), in.readInt(Integer.MAX_VALUE)));
    }
    List<Want> needs = Want.readAll(in);
    boolean hasLearnt = in.readBoolean();
    Input drafts = in.readSized();
    if (needs.size() > MAX_IDS || drafts.remaining() > Answers.PARCEL_BYTES) {
      throw new MalformedException("a shipped section carries too much");
    }
    Premises premises = drafts.hasRemaining() ? Premises.read(in) : Premises.NONE;
    return new Shipment(
        origin, afterBatch, locks, needs, hasLearnt, premises.bases(), premises.unseen(), drafts);
  }

  @Override
  public String toString() {
    return "holds " + locks + ", needs " + needs + ", " + drafts.remaining() + " bytes of drafts";
  }

  /** Checks the drafts, and reports each id that they change or store. */
  public void checkDrafts(LongConsumer refs) {
    for (Input in = drafts.duplicate(); in.hasRemaining(); ) {
      refs.accept(Ids.read(in));
      Changes.readSteps(
          in,
          new Changes.Steps() {
            @Override
            public void set(int slot, Input value) {
              Values.skip(value, refs);
            }

            @Override
            public void splice(int index, int removed, int inserted) {}
          });
    }
  }
}
