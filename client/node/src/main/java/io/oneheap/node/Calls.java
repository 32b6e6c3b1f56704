package io.oneheap.node;

import io.oneheap.HeapException;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The delegated calls that this node's threads make. A call is sent once. If its connection breaks,
 * the node declines it on the next, and so learns whether it took effect.
 */
final class Calls {
  private static final long CONFIRM_NANOS = 250_000_000;

  /** A call that has left. It keeps its objects from being collected until it is answered. */
  static final class Call {
    private final Batch fate = new Batch(0, 0);
    private final Handle lock;
    private final @Nullable Object[] arguments;
    private @Nullable Object[] answer = Parcels.DECLINED;
    private boolean outlivedConnection;

    private Call(Handle lock, @Nullable Object[] arguments) {
      this.lock = lock;
      this.arguments = arguments;
    }
  }

  private final Incarnation node;
  private final Sections sections;
  private final LongSupplier clock;
  private final Long2ObjectLinkedOpenHashMap<Call> open = new Long2ObjectLinkedOpenHashMap<>();
  private final Output scratch = new Output();
  private long lastNumber;
  private boolean unconfirmed;
  private boolean forgotten;
  private long confirmAtNanos;

  Calls(Incarnation node, Sections sections, LongSupplier clock) {
    this.node = node;
    this.sections = sections;
    this.clock = clock;
    this.confirmAtNanos = clock.getAsLong();
  }

  long sent() {
    return lastNumber;
  }

  /** See {@link NodeCore#call}. */
  @Nullable Object @Nullable [] call(Strand strand, Handle lock, @Nullable Object[] arguments) {
    Call call = strand.call;
    if (call == null) {
      if (!strand.awaitingResult
          && (strand.isAtomic() || strand.body != null || node.desks.runsHere(lock))) {
        node.stalls.done(strand);
        return Parcels.DECLINED;
      } else if (!sections.saveAll(strand)) {
        return null;
      }
      call = send(lock, arguments);
      if (call == null) {
        return Parcels.DECLINED;
      }
      strand.call = call;
    }
    if (!call.fate.isSettled() && !node.isStopped() && node.stalls.mayWait(strand)) {
      call.fate.wakeWhenSettled(strand);
      return null;
    }
    return end(strand, call);
  }

  private @Nullable Call send(Handle lock, @Nullable Object[] arguments) {
    scratch.clear();
    if (open.size() == Answers.OPEN_CALLS
        || lock.creation != Handle.Creation.SAVED
        || !Parcels.unsavedIn(arguments).isEmpty()
        || !Parcels.write(scratch, arguments)) {
      return null;
    }
    Call call = new Call(lock, arguments);
    open.put(++lastNumber, call);
    node.link.send(stripe -> stripe.call(lock.id(), lastNumber, scratch.toInput()));
    return call;
  }

  private @Nullable Object @Nullable [] end(Strand strand, Call call) {
    strand.call = null;
    Moments.restart(strand);
    node.stalls.done(strand);
    if (!call.fate.isSettled()) {
      strand.owed = call.fate;
      throw sections.fail(strand, Failures.outcomeUnknown(sections.why()));
    }
    Supplier<HeapException> failure = call.fate.failure();
    if (failure != null) {
      throw sections.fail(strand, failure);
    }
    // Without a new try, a failover would put every caller in the lock's queue.
    boolean again = call.outlivedConnection && call.answer.length == 0;
    return again ? call(strand, call.lock, call.arguments) : call.answer;
  }

  /** Before a welcome, an expiry follows, and the caller must wait for that to void its copies. */
  void onAnswered(long number, Input parcel, boolean welcomed) {
    Call call = open.get(number);
    if (call != null) {
      call.answer = Parcels.read(parcel, node.cache);
      if (call.answer.length == 0) {
        node.desks.expect(call.lock);
      }
      if (welcomed) {
        open.remove(number);
        unconfirmed = true;
        call.fate.settle(null);
      }
    }
  }

  void onAnswersForgotten() {
    forgotten = true;
  }

  void onCheckIn() {
    unconfirmed = lastNumber > 0;
    open.forEach(
        (number, call) -> {
          call.outlivedConnection = true;
          node.link.send(stripe -> stripe.decline(node.id(), number));
        });
  }

  void onExpired(boolean allForgotten) {
    for (Call call : open.values()) {
      boolean unknown = (forgotten || allForgotten) && call.answer.length == 0;
      call.fate.settle(unknown ? Failures.FORGOTTEN : null);
    }
    open.clear();
    forgotten = false;
  }

  void tick() {
    long now = clock.getAsLong();
    if (unconfirmed && now - confirmAtNanos >= 0) {
      unconfirmed = false;
      confirmAtNanos = now + CONFIRM_NANOS;
      node.link.send(stripe -> stripe.confirmCalls(lastNumber, open.keySet().toLongArray()));
    }
  }
}
