package io.oneheap.node.engine.garbage;

import io.oneheap.node.engine.cache.Handles;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Stalls;
import io.oneheap.protocol.Limits;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Finds out, after an expiry, which of the node's objects were collected meanwhile. A stripe
 * refuses a batch that stores a collected object of its own, but cannot check another's. So with
 * several stripes a batch that stores an object waits for this, and the node refuses it if need be.
 *
 * <p>Between expiries it can ask the same about objects of which the node has only the ids.
 */
public final class Revalidation {
  private final Memberships memberships;
  private final Handles handles;
  private final Stalls stalls;
  private final Map<Membership, IdWalk> walks = new HashMap<>();

  /** The set of stripes that owe an answer on their present connection. */
  private long asked;

  /** The ids that {@link #findFreed} has yet to send to each stripe. */
  private final Map<Membership, LongArrayFIFOQueue> questions = new HashMap<>();

  private LongConsumer onFreed = id -> {};

  public Revalidation(Memberships memberships, Handles handles, Stalls stalls) {
    this.memberships = memberships;
    this.handles = handles;
    this.stalls = stalls;
  }

  /** What the stripes said before this is of no use. */
  public void onExpired(Membership stripe) {
    asked &= ~stripe.bit();
    walks.clear();
    memberships.unchecked = !memberships.isStriped() ? 0 : memberships.everyStripe();
  }

  /** The targets answer for what the sources had yet to. Both are sets of stripes. */
  public void onMoved(long sources, long targets) {
    memberships.unchecked |= (memberships.unchecked & sources) == 0 ? 0 : targets;
  }

  public void onCheckIn(Membership stripe) {
    asked &= ~stripe.bit();
    walks.remove(stripe);
  }

  public void onRemoved(Membership stripe) {
    onCheckIn(stripe);
    questions.remove(stripe);
    memberships.unchecked &= ~stripe.bit();
  }

  /** Replaces the last such request. An outage may leave some ids unanswered. */
  public void findFreed(long[] ids, LongConsumer listener) {
    onFreed = listener;
    questions.clear();
    for (long id : ids) {
      questions.computeIfAbsent(memberships.of(id), any -> new LongArrayFIFOQueue()).enqueue(id);
    }
  }

  private void askNextQuestion(Membership stripe) {
    LongArrayFIFOQueue ids = questions.get(stripe);
    if (ids != null
        && ((memberships.unchecked | asked) & stripe.bit()) == 0
        && stripe.isWelcomed()
        && stripe.hasJoined()) {
      long[] piece = new long[Math.min(ids.size(), Limits.IDS_PER_MESSAGE)];
      Arrays.setAll(piece, any -> ids.dequeueLong());
      if (ids.isEmpty()) {
        questions.remove(stripe);
      }
      send(stripe, piece);
    }
  }

  /** Asks only once the node is a member again, so that what is there now will stay. */
  public void tick() {
    if (!questions.isEmpty()) {
      memberships.all().forEach(this::askNextQuestion);
    }
    if ((memberships.unchecked & ~asked) == 0 || memberships.leased() == 0) {
      return;
    }
    for (Membership stripe : memberships.all()) {
      if ((memberships.unchecked & ~asked & stripe.bit()) != 0
          && stripe.isWelcomed()
          && stripe.hasJoined()) {
        IdWalk walk = new IdWalk(handles, memberships, stripe.bit());
        walks.put(stripe, walk);
        ask(stripe, walk);
      }
    }
  }

  public void onCollected(Membership stripe, long[] ids) {
    asked &= ~stripe.bit();
    for (long id : ids) {
      Handle handle = handles.existing(id);
      if (handle == null) {
        onFreed.accept(id);
      } else if (handle.creation == Creation.SAVED) {
        handles.markCollected(handle);
      }
    }
    IdWalk walk = walks.get(stripe);
    if (walk != null && walk.hasMore()) {
      ask(stripe, walk);
    } else if (walk != null) {
      walks.remove(stripe);
      memberships.unchecked &= ~stripe.bit();
      stalls.wakeAll();
    }
  }

  /** A stripe rightly lacks an unsaved object, and might say so only after it is saved. */
  private boolean isSaved(long id) {
    Handle handle = handles.existing(id);
    return handle != null && handle.creation == Creation.SAVED;
  }

  private void ask(Membership stripe, IdWalk walk) {
    long[] piece =
        Arrays.stream(walk.nextPiece(Limits.IDS_PER_MESSAGE)).filter(this::isSaved).toArray();
    send(stripe, piece);
  }

  private void send(Membership stripe, long[] piece) {
    asked |= stripe.bit();
    stripe.link.sendUpkeep(out -> out.revalidate(piece));
  }
}
