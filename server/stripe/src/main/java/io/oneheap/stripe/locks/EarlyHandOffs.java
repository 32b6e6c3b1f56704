package io.oneheap.stripe.locks;

import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Want;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.commit.SureBatches;
import io.oneheap.stripe.commit.UnsavedBatches;
import io.oneheap.stripe.commit.UnsavedBatches.Entry;
import io.oneheap.stripe.copies.CopyTracker;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.pipeline.Pipeline;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a write lock pass on while its return still rides behind unsaved batches. Those must be
 * held, and sure to be accepted. The next holder inherits them with its grant, so the store and
 * every other message still show saved changes only. It is the front's.
 *
 * <p>An offer speaks for all the returns of its lock that ride, since its node has inherited the
 * batches of the earlier ones. So a later ride, or a grant, ends it.
 */
public final class EarlyHandOffs {
  private static final Logger LOG = LoggerFactory.getLogger(EarlyHandOffs.class);

  private static final class Offer {
    final NodeLocks node;
    final NodeStream stream;
    final long lock;
    final long lastBatch;
    final List<Entry> chain;
    boolean isSure;
    boolean isHeld;
    boolean isReturned;
    Exposures exposed = Exposures.NONE;

    Offer(NodeLocks node, long lock, long lastBatch, List<Entry> chain) {
      this.node = node;
      this.stream = node.stream();
      this.lock = lock;
      this.lastBatch = lastBatch;
      this.chain = chain;
    }

    Entry last() {
      return chain.get(chain.size() - 1);
    }

    boolean isReady() {
      return isSure && isHeld;
    }
  }

  /** Hears of a lock that may now pass on. */
  LongConsumer onReady = lock -> {};

  /** Gives a lock's queue. */
  LongFunction<@Nullable ArrayDeque<LockRequest>> queueOf = lock -> null;

  private final SavedState saved;
  private final Appender log;
  private final Pipeline pipeline;
  private final UnsavedBatches unsaved;
  private final CopyTracker copies;
  private final boolean isStriped;
  private final Long2ObjectMap<Offer> offers = new Long2ObjectOpenHashMap<>();

  public EarlyHandOffs(
      SavedState saved,
      Appender log,
      Pipeline pipeline,
      UnsavedBatches unsaved,
      CopyTracker copies) {
    this.saved = saved;
    this.log = log;
    this.pipeline = pipeline;
    this.unsaved = unsaved;
    this.copies = copies;
    this.isStriped = saved.stripes().isStriped();
  }

  /** Takes a holder's offer. The back judges the batches while a mirror is asked to hold them. */
  public void offer(NodeLocks node, long lock, long[] batches) {
    long incarnation = node.member.incarnation;
    List<Entry> chain =
        node.mode(lock) == Mode.WRITE
            ? unsaved.chainOf(incarnation, batches, node.batches)
            : List.of();
    if (chain.isEmpty()) {
      return;
    }
    Offer offer = new Offer(node, lock, batches[batches.length - 1], chain);
    offers.put(lock, offer);
    log.afterHeld(
        () -> {
          offer.isHeld = true;
          advance(offer);
        });
    pipeline.ask(() -> judge(offer));
    ArrayDeque<LockRequest> queue = queueOf.apply(lock);
    if (queue != null && queue.getFirst().mode == Mode.WRITE) {
      prepare(queue.getFirst(), lock);
    }
  }

  /** Lets the next holder take in the saved copies, and wake its thread, in the meantime. */
  private void prepare(LockRequest next, long lock) {
    NodeStream stream = next.node.stream();
    List<Want> wants = next.wants;
    pipeline.toBack(() -> copies.fetchUnlessFollowed(stream, wants));
    next.node.sendNear(lock);
  }

  /** It runs at the back. */
  private void judge(Offer offer) {
    if (SureBatches.are(offer.chain, offer.node.member.incarnation, saved)) {
      copies.heirs.expect(offer.chain);
      pipeline.toFront(
          () -> {
            offer.isSure = true;
            advance(offer);
          });
    }
  }

  private void advance(Offer offer) {
    if (!offer.isReady() || offer.last().isSaved()) {
      return;
    } else if (offer.isReturned) {
      onReady.accept(offer.lock);
    } else if (isStriped && offer.stream.equals(offer.node.member.stream())) {
      // The node has kept the lock, in case a batch were turned away.
      offer.node.sendHeld(offer.lock, offer.lastBatch, offer.last().batch().stamp());
    }
  }

  /** Hears of a return that rides, before the node's grant is lowered. */
  void returned(NodeLocks node, NodeLocks.RidingReturn ride, Mode keep) {
    Offer offer = offers.get(ride.lock());
    if (offer != null
        && offer.node.equals(node)
        && offer.lastBatch == ride.afterBatch()
        && node.mode(ride.lock()) == Mode.WRITE
        && keep == Mode.NONE) {
      offer.isReturned = true;
      offer.exposed = ride.exposed();
    } else {
      forget(ride.lock());
    }
  }

  void forget(long lock) {
    if (!offers.isEmpty()) {
      offers.remove(lock);
    }
  }

  /** Returns whether a node may have a lock, though returns of it still ride. */
  boolean mayPass(NodeLocks node, long lock, Mode mode) {
    Offer offer = offers.get(lock);
    if (offer == null || !offer.isReady() || !offer.isReturned || mode != Mode.WRITE) {
      return false;
    }
    for (Entry entry : offer.chain) {
      if (!entry.isSaved() && entry.isKnownTo(node.member.incarnation)) {
        return false; // The node could not lay the rest in their order.
      }
    }
    return true;
  }

  /** Precedes a grant, and sends what it depends on if it is early. */
  void granting(NodeLocks node, long lock, boolean isEarly, LockStamps stamps) {
    Offer offer = offers.isEmpty() ? null : offers.remove(lock);
    if (offer == null || !isEarly) {
      return;
    }
    LOG.debug("A lock passes on early");
    List<Entry> batches = new ArrayList<>(offer.chain);
    batches.removeIf(Entry::isSaved);
    batches.forEach(entry -> entry.addHeir(node.member.incarnation));
    stamps.expose(lock, offer.exposed, offer.last().batch().stamp());
    NodeStream stream = node.stream();
    pipeline.toBack(() -> copies.heirs.send(stream, lock, batches));
  }

  void tick() {
    offers.values().removeIf(offer -> offer.last().isSaved());
  }
}
