package io.oneheap.node.delegation;

import io.oneheap.HeapException;
import io.oneheap.node.cache.Cache;
import io.oneheap.node.conflicts.Conflicts;
import io.oneheap.node.link.Memberships;
import io.oneheap.node.locks.Locks;
import io.oneheap.node.locks.Occupants;
import io.oneheap.node.sections.Sections;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Creation;
import io.oneheap.node.state.Dependencies;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.HeldLock;
import io.oneheap.node.strand.ChangeClock;
import io.oneheap.node.strand.Failures;
import io.oneheap.node.strand.Hold;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Stalls;
import io.oneheap.node.strand.Strand;
import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.message.ToStripe;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls, delegated or shipped, that this node's threads make. A call is sent once. If its
 * connection breaks, the node declines it on the next, and so learns whether it took effect.
 */
public final class Calls {
  private static final long CONFIRM_NANOS = 250_000_000;

  /** A call that has left. It keeps its objects from being collected until it is answered. */
  static final class Call {
    final Handle lock;
    final @Nullable Object[] arguments;

    /** When the answer came, by the node's count of changes. */
    long answeredAt;

    /** Whether the stripe has made an offer into a request for the lock. */
    boolean isQueued;

    boolean isOffer;

    private final Strand caller;
    private final Batch fate = new Batch(0, Batch.SEVERAL, 0);
    private @Nullable Object[] answer = Parcels.DECLINED;
    private boolean outlivedConnection;

    private Call(Strand caller, Handle lock, @Nullable Object[] arguments) {
      this.caller = caller;
      this.lock = lock;
      this.arguments = arguments;
    }

    /** An offer that is sent back has only its cause for an answer. */
    private boolean hasRun() {
      return answer.length > 0 && !(isOffer && answer[0] instanceof String);
    }
  }

  /** Writes the message that makes a call. */
  interface Message {
    void write(ToStripe stripe, long number, Input parcel);
  }

  private final Memberships memberships;
  private final SectionChecks checks;
  private final Stalls stalls;
  private final Cache cache;
  private final CallExecutors executors;
  private final Locks locks;
  private final Occupants occupants;
  private final ChangeClock changes;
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
      Memberships memberships,
      SectionChecks checks,
      Stalls stalls,
      Cache cache,
      Sections sections,
      CallExecutors executors,
      Locks locks,
      Occupants occupants,
      ChangeClock changes,
      LongSupplier clock) {
    this.memberships = memberships;
    this.checks = checks;
    this.stalls = stalls;
    this.cache = cache;
    this.executors = executors;
    this.locks = locks;
    this.occupants = occupants;
    this.changes = changes;
    this.sections = sections;
    this.clock = clock;
    this.confirmAtNanos = clock.getAsLong();
  }

  public long sent() {
    return lastNumber;
  }

  /**
   * Makes a delegated call. Returns the answer, an empty one if the call is declined, or null if
   * the strand must wait.
   */
  public @Nullable Object @Nullable [] call(
      Strand strand, Handle lock, @Nullable Object[] arguments) {
    Call call = of(strand);
    if (call == null) {
      if (staysHere(strand, lock)) {
        return Parcels.DECLINED;
      } else if (!sections.saveAll(strand)) {
        return null;
      } else if (!Parcels.unsavedIn(arguments).isEmpty()
          || !pack(lock, withLocks(strand, arguments))) {
        return Parcels.DECLINED;
      }
      call =
          send(
              strand,
              lock,
              arguments,
              (stripe, number, parcel) -> stripe.call(lock.id(), number, parcel));
    }
    @Nullable Object[] answer = await(strand, call);
    // Without a new try, a failover would put every caller in the lock's queue.
    boolean again = answer != null && answer.length == 0 && call.outlivedConnection;
    return again ? call(strand, lock, arguments) : answer;
  }

  /** The body's changes count as made under its caller's locks too. */
  private static @Nullable Object[] withLocks(Strand strand, @Nullable Object[] arguments) {
    return Parcels.withLocks(HeldLock.ids(Conflicts.writeLocksOf(strand), any -> true), arguments);
  }

  /** Returns the call that the strand is waiting for. */
  @Nullable Call of(Strand strand) {
    return byStrand.get(strand);
  }

  /** Returns whether the strand had better take the lock than make a call. */
  boolean staysHere(Strand strand, Handle lock) {
    boolean stays =
        !strand.section.awaitingResult
            && (memberships.count() > 1
                || strand.isAtomic()
                || strand.body() != null
                || strand.shipped != null
                || executors.runsHere(lock));
    if (stays) {
      stalls.done(strand);
    }
    return stays;
  }

  /** Readies the arguments for {@link #send}, and returns whether the call can be made. */
  boolean pack(Handle lock, @Nullable Object[] arguments) {
    scratch.clear();
    return open.size() < Answers.OPEN_CALLS
        && lock.creation == Creation.SAVED
        && Parcels.write(scratch, arguments);
  }

  Call send(Strand strand, Handle lock, @Nullable Object[] arguments, Message message) {
    Call call = new Call(strand, lock, arguments);
    occupants.calls(strand, lock);
    open.put(++lastNumber, call);
    byStrand.put(strand, call);
    memberships.get(0).link.send(stripe -> message.write(stripe, lastNumber, scratch.toInput()));
    return call;
  }

  /** Returns the call's answer, or null if the strand must wait. */
  @Nullable Object @Nullable [] await(Strand strand, Call call) {
    if (!call.fate.isSettled() && !memberships.isStopped() && stalls.mayWait(strand)) {
      call.fate.wakeWhenSettled(strand.waiter);
      return null;
    }
    byStrand.remove(strand);
    strand.restartMoment();
    stalls.done(strand);
    if (!call.fate.isSettled()) {
      strand.section.owed = Dependencies.on(call.fate);
      // The call may yet write under these locks.
      for (Hold hold : strand.holds.all()) {
        call.fate.pin(hold.lock);
      }
      throw checks.fail(strand, Failures.outcomeUnknown(checks.why()));
    }
    Supplier<HeapException> failure = call.fate.failure();
    if (failure != null) {
      throw checks.fail(strand, failure);
    }
    return call.answer;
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
        settle(call, null);
      }
    }
  }

  public void onQueued(long number) {
    Call call = open.remove(number);
    if (call != null) {
      call.isQueued = true;
      locks.onQueued(call.lock);
      settle(call, null);
    }
  }

  private void settle(Call call, @Nullable Supplier<HeapException> failure) {
    call.answeredAt = changes.now();
    if (call.hasRun() && call.equals(of(call.caller))) {
      call.caller.waiter.hasCalled = false;
    }
    call.fate.settle(failure);
    locks.unpin(call.fate);
  }

  public void onAnswersForgotten() {
    forgotten = true;
  }

  public void onCheckIn() {
    unconfirmed = lastNumber > 0;
    open.forEach(
        (number, call) -> {
          call.outlivedConnection = true;
          memberships.get(0).link.send(stripe -> stripe.decline(memberships.get(0).id(), number));
        });
  }

  public void onExpired(boolean allForgotten) {
    for (Call call : open.values()) {
      boolean unknown = (forgotten || allForgotten) && call.answer.length == 0;
      settle(call, unknown ? Failures.FORGOTTEN : null);
    }
    open.clear();
    forgotten = false;
  }

  public void tick() {
    long now = clock.getAsLong();
    if (unconfirmed && now - confirmAtNanos >= 0) {
      unconfirmed = false;
      confirmAtNanos = now + CONFIRM_NANOS;
      memberships
          .get(0)
          .link
          .send(stripe -> stripe.confirmCalls(lastNumber, open.keySet().toLongArray()));
    }
  }
}
