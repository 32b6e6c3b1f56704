package io.oneheap.node.delegation;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.cache.Wants;
import io.oneheap.node.commit.Batches;
import io.oneheap.node.commit.Drafting;
import io.oneheap.node.commit.EncodedBatch;
import io.oneheap.node.conflicts.Conflicts;
import io.oneheap.node.link.Memberships;
import io.oneheap.node.locks.PartlySaved;
import io.oneheap.node.sections.Sections;
import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Dependencies;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.Hold;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises.Base;
import io.oneheap.protocol.Premises.Unseen;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Shipment.HeldLock;
import io.oneheap.protocol.Want;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sections that this node's threads offer to the holders of their locks. An offer publishes
 * nothing: the thread's drafts go with it, and are saved with the body's writes or not at all.
 */
public final class Offers {
  private static final Outcome DECLINED = new Outcome(null, null);
  private static final Outcome TOO_MUCH =
      new Outcome(null, "has too many locks, inputs or unpublished writes to send");

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Conflicts conflicts;
  private final Batches batches;
  private final Drafting drafting;
  private final Sections sections;
  private final Calls calls;
  private final Footprints footprints = new Footprints();
  private final Output drafts = new Output();

  /** Publishes the first images of new objects. No thread depends on it. */
  private final Strand creator;

  private long shipped;

  public Offers(
      Memberships memberships,
      SectionChecks checks,
      Conflicts conflicts,
      Batches batches,
      Drafting drafting,
      Sections sections,
      Calls calls) {
    this.memberships = memberships;
    this.checks = checks;
    this.conflicts = conflicts;
    this.batches = batches;
    this.drafting = drafting;
    this.sections = sections;
    this.calls = calls;
    this.creator = new Strand(() -> {}, memberships);
  }

  public long shipped() {
    return shipped;
  }

  /** Returns null if the strand must wait. The parcel's first value names the section. */
  public @Nullable Outcome offer(Strand strand, Handle lock, @Nullable Object[] parcel) {
    Calls.Call call = calls.of(strand);
    if (call == null) {
      if (calls.staysHere(strand, lock)) {
        return DECLINED;
      } else if (!sections.awaitDependencies(strand)
          || (strand.hasDrafts() && !checks.finish(strand, batches.hasBases(strand)))) {
        return null;
      }
      List<Unseen> unseen = new ArrayList<>(0);
      if (conflicts.check(strand, unseen) != null || !unseen.isEmpty()) {
        return DECLINED; // In place, the release says whether anything is wrong.
      }
      call = send(strand, lock, parcel);
      if (call == null) {
        return TOO_MUCH;
      }
      call.isOffer = true;
    }
    @Nullable Object[] answer = calls.await(strand, call);
    if (answer == null) {
      return null;
    }
    // One bad call fails a whole run. If all the others then queued, the lock would visit each.
    boolean again = answer.length == 0 && !call.isQueued && !strand.section.isOfferingAgain;
    strand.section.isOfferingAgain = again;
    lock.isShipped = answer.length > 0;
    if (answer.length == 0) {
      return again ? offer(strand, lock, parcel) : DECLINED;
    } else if (answer[0] instanceof Composite receipt) {
      takeIn(strand, call, new Receipt(receipt));
      return new Outcome(Arrays.copyOfRange(answer, 1, answer.length), null);
    }
    return new Outcome(null, (String) answer[0]);
  }

  private Calls.@Nullable Call send(Strand strand, Handle lock, @Nullable Object[] parcel) {
    List<Handle> known = new ArrayList<>(strand.drafts.handles());
    Parcels.forEachHandle(parcel, known::add);
    List<Handle> unsaved = new ArrayList<>(known);
    List<Base> bases = packDrafts(strand, unsaved);
    unsaved.removeIf(handle -> handle.creation == Creation.SAVED);
    if (drafts.size() > Answers.PARCEL_BYTES
        || strand.holds.count() > Shipment.MAX_IDS
        || !calls.pack(lock, parcel)) {
      return null;
    }
    long afterBatch = unsaved.isEmpty() ? 0 : create(unsaved);
    if (afterBatch < 0) {
      return null;
    }
    Shipment shipment =
        new Shipment(
            memberships.get(0).timeline.through(),
            afterBatch,
            locksOf(strand),
            footprints.needs(parcel[0], lock, known),
            bases,
            drafts.toInput());
    // These matter only if the lock comes here.
    List<Want> wants = lock.isShipped ? List.of() : Wants.of(Wants.underLock(lock));
    return calls.send(
        strand,
        lock,
        parcel,
        (stripe, number, packed) -> stripe.offer(lock.id(), number, wants, shipment, packed));
  }

  /** Fills {@link #drafts}, adds the objects that they store to a list, and returns their bases. */
  private List<Base> packDrafts(Strand strand, List<Handle> stored) {
    drafts.clear();
    if (!strand.hasDrafts()) {
      return List.of();
    }
    List<Base> bases = Conflicts.basesOf(strand);
    strand.drafts.forEach(
        (handle, edit) -> {
          if (edit.isEmpty() || drafts.size() > Answers.PARCEL_BYTES) {
            return;
          }
          Changes.begin(drafts, handle.id());
          edit.write(drafts, value -> Parcels.forEachHandleIn(value, stored::add));
          Changes.end(drafts);
          if (handle.creation == Creation.PRIVATE) {
            bases.add(edit.base(handle.id(), Shipment.AS_CREATED));
          }
        });
    return bases;
  }

  /**
   * Publishes new objects as they were first shared. Nothing refers to them yet, so no program can
   * tell. Returns the batch's number, or -1 if there is no room for it.
   */
  private long create(List<Handle> unsaved) {
    // An empty draft makes the batch carry the creation.
    unsaved.forEach(handle -> drafting.draft(creator, handle, Slots.of()));
    EncodedBatch batch = batches.encode(creator, null);
    boolean sent = batch != null && batches.publish(batch) == null;
    long number = sent ? requireNonNull(creator.dependencies.newestUnsettled()).number : -1;
    drafting.dropDrafts(creator);
    creator.dependencies = Dependencies.NONE;
    return number;
  }

  private static List<HeldLock> locksOf(Strand strand) {
    List<HeldLock> locks = new ArrayList<>(strand.holds.count());
    for (Hold hold : strand.holds.all()) {
      locks.add(new HeldLock(hold.lock.handle.id(), hold.mode, hold.depth));
    }
    return locks;
  }

  /** Leaves the strand as if it had run the section itself. */
  private void takeIn(Strand strand, Calls.Call call, Receipt receipt) {
    shipped++;
    Object section = call.arguments[0];
    receipt.read(
        type -> footprints.learn(section, type),
        (id, slot) -> strand.reads.shippedWrites.add(id, slot, call.answeredAt));
    if (receipt.isSaved()) {
      drafting.dropDrafts(strand);
      PartlySaved.shipped(memberships, strand, call.lock, String.valueOf(section));
    }
  }
}
