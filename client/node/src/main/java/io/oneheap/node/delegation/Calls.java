package io.oneheap.node.delegation;

import io.oneheap.HeapException;
import io.oneheap.node.cache.Cache;
import io.oneheap.node.link.Membership;
import io.oneheap.node.sections.Sections;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Handle;
import io.oneheap.node.strand.Failures;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Stalls;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The delegated calls that this node's threads make. A call is sent once. If its connection breaks,
 * the node declines it on the next, and so learns whether it took effect.
 */
public final class Calls {
  private static final long CONFIRM_NANOS = 250_000_000;

  /** A call that has left. It keeps its objects from being collected until it is answered. */
  private static final class Call {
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

  private final Membership membership;
  private final SectionChecks checks;
  private final Stalls stalls;
  private final Cache cache;
  private final CallExecutors executors;
  private final Sections sections;
  private final LongSupplier clock;
  private final Long2ObjectLinkedOpenHashMap<Call> open = new Long2ObjectLinkedOpenHashMap<>();
  private final Map<Strand, Call> byStrand = new HashMap<>();
  private final Output scratch = new Output();
  private long lastNumber;
  private boolean unconfirmed;
  private boolean forgotten;
  private long confirmAtNanos;

  public Calls(
      Membership membership,
      SectionChecks checks,
      Stalls stalls,
      Cache cache,
      Sections sections,
      CallExecutors executors,
      LongSupplier clock) {
    this.membership = membership;
    this.checks = checks;
    this.stalls = stalls;
    this.cache = cache;
    this.executors = executors;
    this.sections = sections;
    this.clock = clock;
    this.confirmAtNanos = clock.getAsLong();
  }

  public long sent() {
    return lastNumber;
  }

  /** Returns the answer, an empty one if the call is declined, or null if the strand must wait. */
  public @Nullable Object @Nullable [] call(
      Strand strand, Handle lock, @Nullable Object[] arguments) {
    Call call = byStrand.get(strand);
    if (call == null) {
      if (!strand.section.awaitingResult
          && (strand.isAtomic() || strand.body() != null || executors.runsHere(lock))) {
        stalls.done(strand);
        return Parcels.DECLINED;
      } else if (!sections.saveAll(strand)) {
        return null;
      }
      call = send(lock, arguments);
      if (call == null) {
        return Parcels.DECLINED;
      }
      byStrand.put(strand, call);
    }
    if (!call.fate.isSettled() && !membership.isStopped() && stalls.mayWait(strand)) {
      call.fate.wakeWhenSettled(strand.waiter);
      return null;
    }
    return end(strand, call);
  }

  private @Nullable Call send(Handle lock, @Nullable Object[] arguments) {
    scratch.clear();
    if (open.size() == Answers.OPEN_CALLS
        || lock.creation != Creation.SAVED
        || !Parcels.unsavedIn(arguments).isEmpty()
        || !Parcels.write(scratch, arguments)) {
      return null;
    }
    Call call = new Call(lock, arguments);
    open.put(++lastNumber, call);
    membership.link.send(stripe -> stripe.call(lock.id(), lastNumber, scratch.toInput()));
    return call;
  }

  private @Nullable Object @Nullable [] end(Strand strand, Call call) {
    byStrand.remove(strand);
    strand.restartMoment();
    stalls.done(strand);
    if (!call.fate.isSettled()) {
      strand.section.owed = call.fate;
      throw checks.fail(strand, Failures.outcomeUnknown(checks.why()));
    }
    Supplier<HeapException> failure = call.fate.failure();
    if (failure != null) {
      throw checks.fail(strand, failure);
    }
    // Without a new try, a failover would put every caller in the lock's queue.
    boolean again = call.outlivedConnection && call.answer.length == 0;
    return again ? call(strand, call.lock, call.arguments) : call.answer;
  }

  /** Before a welcome, an expiry follows, and the caller must wait for that to void its copies. */
  public void onAnswered(long number, Input parcel, boolean welcomed) {
    Call call = open.get(number);
    if (call != null) {
      call.answer = Parcels.read(parcel, cache);
      if (call.answer.length == 0) {
        executors.expect(call.lock);
      }
      if (welcomed) {
        open.remove(number);
        unconfirmed = true;
        call.fate.settle(null);
      }
    }
  }

  public void onAnswersForgotten() {
    forgotten = true;
  }

  public void onCheckIn() {
    unconfirmed = lastNumber > 0;
    open.forEach(
        (number, call) -> {
          call.outlivedConnection = true;
          membership.link.send(stripe -> stripe.decline(membership.id(), number));
        });
  }

  public void onExpired(boolean allForgotten) {
    for (Call call : open.values()) {
      boolean unknown = (forgotten || allForgotten) && call.answer.length == 0;
      call.fate.settle(unknown ? Failures.FORGOTTEN : null);
    }
    open.clear();
    forgotten = false;
  }

  public void tick() {
    long now = clock.getAsLong();
    if (unconfirmed && now - confirmAtNanos >= 0) {
      unconfirmed = false;
      confirmAtNanos = now + CONFIRM_NANOS;
      membership.link.send(stripe -> stripe.confirmCalls(lastNumber, open.keySet().toLongArray()));
    }
  }
}
