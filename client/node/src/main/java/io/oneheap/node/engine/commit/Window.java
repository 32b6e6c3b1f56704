package io.oneheap.node.engine.commit;

import static io.oneheap.protocol.Invariants.check;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToStripe;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The batches and parts that the node has sent to one stripe. Each is kept, and resent on every new
 * connection, until the stripe answers it. Answers come in order.
 */
public final class Window {
  /** With more than this under way, results come so often that a batch can leave on the next. */
  private static final int BUSY_BATCHES = 8;

  /** A stripe may keep the commits of about this many parts behind one that stays open. */
  private static final int KEPT_PARTS = 1 << 10;

  final Membership membership;

  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();

  /** Other nodes' batches that have come with grants, and are not known to be saved. */
  private final List<HeldBatch> inherited = new ArrayList<>();

  // The last held batch that the node has relied on since its welcome.
  private long reliedEra;
  private long reliedStamp;

  /** The parts that some stripe may yet be asked about, by number. */
  private final Long2ObjectLinkedOpenHashMap<SentPart> parts = new Long2ObjectLinkedOpenHashMap<>();

  /** The parts that were undecided when an earlier incarnation expired. */
  private final List<SentPart> formerParts = new ArrayList<>(0);

  /** What is retold ahead of a welcome or an expiry. It waits for that. */
  private final Map<Long, Consumer<Sent>> retold = new HashMap<>();

  private final Set<Strand> waitingForRoom = new LinkedHashSet<>();
  private long unansweredBytes;
  private long lastNumber;
  private int partsSinceGaps;

  Window(Membership membership) {
    this.membership = membership;
  }

  long nextNumber() {
    return lastNumber + 1;
  }

  long confirmed() {
    return lastNumber - unanswered.size();
  }

  /** Returns the number up to which the stripe may forget this node's parts. One must be open. */
  long done() {
    return parts.firstLongKey() - 1;
  }

  /** Hears that a part's attempt is over. After an expiry, its number may be another's. */
  void forget(SentPart part) {
    parts.remove(part.number, part);
  }

  boolean hasRoom() {
    return unansweredBytes < Limits.WINDOW_BYTES;
  }

  void wakeWithRoom(Strand strand) {
    waitingForRoom.add(strand);
  }

  void add(Sent sent) {
    lastNumber++;
    unanswered.add(sent);
    membership.link.batchAdded();
    unansweredBytes += sent.share.bytes;
    if (sent instanceof SentPart part) {
      parts.put(part.number, part);
      if (++partsSinceGaps >= Math.max(KEPT_PARTS, parts.size())) {
        partsSinceGaps = 0;
        tellGaps();
      }
    }
  }

  /** Lets the stripe forget the parts between the open ones, if an old one holds {@link #done}. */
  private void tellGaps() {
    long open = parts.firstLongKey();
    if (lastNumber - open < KEPT_PARTS || !membership.isWelcomed()) {
      return;
    }
    for (long next : parts.keySet()) {
      long first = open + 1;
      if (first < next) {
        membership.link.send(stripe -> stripe.done(first, next - 1));
      }
      open = next;
    }
  }

  boolean isEmpty() {
    return unanswered.isEmpty() && parts.isEmpty() && formerParts.isEmpty() && !hasInherited();
  }

  boolean hasInherited() {
    return !inherited.isEmpty();
  }

  void inherit(HeldBatch held) {
    inherited.add(held);
    relyOn(held.batch.heldStamp);
  }

  /** Notes that the node acts on a batch which only a power cut could still undo. */
  void relyOn(long stamp) {
    reliedEra = membership.era();
    reliedStamp = Math.max(reliedStamp, stamp);
  }

  /** Begins a check-in. The stripe welcomes the node only if it still has all such batches. */
  public void nameReliedOn(ToStripe stripe) {
    if (reliedStamp != 0) {
      stripe.reliedOn(reliedEra, reliedStamp);
    }
  }

  /** Returns the inherited batch that is now saved. Those of two locks may have crossed. */
  public HeldBatch takeInherited(long stamp) {
    int index = 0;
    while (inherited.get(index).batch.heldStamp != stamp) {
      index++;
    }
    return inherited.remove(index);
  }

  boolean isBusy() {
    return unanswered.size() > BUSY_BATCHES;
  }

  /** The stripe will refuse the batches that were sent behind a failed one. */
  void doomDependents(Batch failed) {
    for (Sent later : unanswered) {
      if (later instanceof SentBatch sent && sent.batch.dependencies.contains(failed)) {
        sent.batch.doom(Failures.refused(Refusal.DEPENDS_ON_REFUSED));
      }
    }
  }

  public void resendAll(ToStripe stripe) {
    retold.clear();
    formerParts.forEach(part -> stripe.askOutcome(part.incarnation, part.number));
    parts.values().forEach(part -> part.sendOutcome(stripe));
    unanswered.forEach(sent -> sent.send(stripe));
  }

  public void onSaved(long number, long stamp) {
    if (answered(number) instanceof SentBatch sent) {
      sent.onSaved(stamp, true);
    } else {
      check(false, "only a whole batch is saved, and once");
    }
  }

  /**
   * A moment may lie between a batch's own stamp and the stripe's latest, and must have it once.
   */
  public void onCounted(long number, long stamp) {
    retold.put(number, sent -> sent.onCounted(stamp));
  }

  public void onRefused(long number, Refusal reason) {
    hear(number, sent -> sent.onRefused(reason));
  }

  public void onPrepared(long number, long vote) {
    hear(number, sent -> ((SentPart) sent).onPrepared(vote));
  }

  public void onDecided(long number, long stamp) {
    boolean followed = membership.isWelcomed();
    hear(number, sent -> ((SentPart) sent).onDecided(stamp, followed));
  }

  public void onDecidedLate(long incarnation, long number, long stamp) {
    for (SentPart part : List.copyOf(formerParts)) {
      if (part.incarnation == incarnation && part.number == number) {
        formerParts.remove(part);
        if (stamp == ToNode.FORGOTTEN) {
          part.onLost(true);
        } else {
          part.onDecided(stamp, false);
        }
      }
    }
  }

  private void hear(long number, Consumer<Sent> answer) {
    if (!membership.isWelcomed()) {
      retold.put(number, answer);
      return;
    }
    Sent sent = answered(number);
    if (sent != null) {
      answer.accept(sent);
    }
  }

  /** Returns what an answer is about, or null if the node is through with that. */
  private @Nullable Sent answered(long number) {
    Sent next = unanswered.peek();
    if (next == null || number < next.number) {
      return parts.get(number);
    }
    check(number == next.number, "results come in order");
    unanswered.remove();
    membership.link.batchAnswered();
    unansweredBytes -= next.share.bytes;
    if (!waitingForRoom.isEmpty() && hasRoom()) {
      waitingForRoom.forEach(Strand::wake);
      waitingForRoom.clear();
    }
    return next;
  }

  /** Reports the objects of all that {@link #onWelcome} will settle, or leave undecided. */
  public void forEachUnsettled(long lastBatch, Consumer<Handle> action) {
    for (HeldBatch held : inherited) {
      held.share.created.forEach(action);
      held.share.edited.forEach(action);
    }
    for (Sent sent : open()) {
      if (sent.number <= lastBatch) {
        sent.share.created.forEach(action);
        sent.share.edited.forEach(action);
      }
    }
  }

  /** Settles what lost its answer with a connection. None of its objects is followed now. */
  public void onWelcome(long lastBatch, long through) {
    settleInherited(held -> true);
    for (Sent sent : open()) {
      if (sent.number <= lastBatch) {
        answered(sent.number);
        retold.getOrDefault(sent.number, counted -> counted.onCounted(through)).accept(sent);
      }
    }
    retold.clear();
  }

  /** These lie beneath the node's own batches, so they go first. */
  private void settleInherited(Predicate<Batch> isSaved) {
    reliedStamp = 0;
    List<HeldBatch> all = List.copyOf(inherited);
    inherited.clear();
    for (HeldBatch held : all) {
      if (isSaved.test(held.batch)) {
        held.onSaved(false);
      } else {
        held.onUnknown();
      }
    }
  }

  /** Returns whether a batch that reached the log was sent behind an inherited one. */
  private boolean isLoggedBehind(Batch held, long lastBatch) {
    return unanswered.stream()
        .anyMatch(
            later ->
                later.number <= lastBatch
                    && later instanceof SentBatch sent
                    && sent.batch.dependencies.contains(held));
  }

  /**
   * A part that is undecided outlives the incarnation. Until this stripe has its outcome, the node
   * lets no other stripe forget that.
   */
  public void onExpired(long lastBatch, long through) {
    parts.values().forEach(part -> part.hasExpired = true);
    settleInherited(held -> isLoggedBehind(held, lastBatch));
    onWelcome(lastBatch, through);
    for (Sent sent : open()) {
      if (sent.number <= lastBatch) {
        formerParts.add((SentPart) sent);
      } else {
        answered(sent.number);
        sent.onLost(lastBatch == ToNode.FORGOTTEN);
      }
    }
    parts.clear();
    lastNumber = 0;
  }

  /** The stripe is gone, and will never say what became of the parts of earlier incarnations. */
  public void onRemoved() {
    settleInherited(held -> false);
    List.copyOf(formerParts)
        .forEach(part -> onDecidedLate(part.incarnation, part.number, ToNode.FORGOTTEN));
  }

  /** Returns all that awaits a word from the stripe, in order. */
  private List<Sent> open() {
    List<Sent> open = new ArrayList<>();
    parts.values().stream().filter(part -> part.vote != 0 && !part.isOver).forEach(open::add);
    open.addAll(unanswered);
    return open;
  }
}
