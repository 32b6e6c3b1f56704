package io.oneheap.node;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The locks on which delegated calls have lately flowed here, and the threads that serve them. It
 * decides when a lock had better go to its caller: when it is cold, or has no other caller.
 */
final class Desks {
  /** A lock with no delegated call for this long is not contended. */
  private static final long WARM_NANOS = 2_000_000_000;

  /** A node that has made this many calls in a row, over this long, is the only caller. */
  private static final int SOLE_CALLS = 8;

  private static final long SOLE_NANOS = 4 * Ticks.NANOS;

  /** A lock's recent calls, whether they were served here or ran in place. */
  private static final class Flow {
    long lastCaller;
    long lastNanos;
    int streakCalls;
    long streakSinceNanos;
    @Nullable Desk desk;

    boolean isBeingServed() {
      return desk != null && !desk.isIdle();
    }
  }

  private final Membership membership;
  private final Cache cache;
  private final Locks locks;
  private final Supplier<Desk> newDesk;
  final LongSupplier clock;

  /** By lock, least recently called first. */
  private final Long2ObjectLinkedOpenHashMap<Flow> flows = new Long2ObjectLinkedOpenHashMap<>();

  private final ArrayDeque<Desk> due = new ArrayDeque<>();
  private final ArrayDeque<Desk> ready = new ArrayDeque<>();
  private final ArrayDeque<Strand> idleWorkers = new ArrayDeque<>();
  private boolean workerAtHand;
  private long served;

  /** As of the last tick, which is exact enough and spares each call the clock. */
  private long nowNanos;

  Desks(
      Membership membership,
      SectionChecks checks,
      Cache cache,
      Locks locks,
      Sections sections,
      RunBatches runs,
      LongSupplier clock) {
    this.membership = membership;
    this.cache = cache;
    this.locks = locks;
    this.newDesk = () -> new Desk(membership, checks, sections, runs, this);
    this.clock = clock;
    this.nowNanos = clock.getAsLong();
  }

  long served() {
    return served;
  }

  void served(int calls) {
    served += calls;
  }

  /** Returns whether a local thread had better take the lock than send its call. */
  boolean runsHere(Handle lock) {
    Lock grant = lock.lock;
    if (grant == null || grant.granted != Mode.WRITE || grant.isRecalled()) {
      return false;
    }
    Flow flow = flowOf(lock.id());
    if (flow.isBeingServed()) {
      return false;
    }
    note(flow, membership.id());
    return true;
  }

  /** The lock is on its way to a thread whose call was declined, and will not arrive cold. */
  void expect(Handle lock) {
    note(flowOf(lock.id()), membership.id());
  }

  void onServe(long id, long caller, long number, Input parcel) {
    Handle lock = cache.handle(id);
    boolean cold = !isWarm(id) && (lock.lock == null || !lock.lock.isInUse());
    Flow flow = flowOf(id);
    note(flow, caller);
    if (cold || (flow.streakCalls > SOLE_CALLS && nowNanos - flow.streakSinceNanos > SOLE_NANOS)) {
      if (caller != membership.id()) {
        locks.letGo(lock); // That saves a recall.
      }
      decline(caller, number);
      return;
    }
    if (flow.desk == null) {
      flow.desk = newDesk.get();
    }
    flow.desk.add(lock, new Run.Call(caller, number, Parcels.read(parcel, cache), nowNanos));
  }

  /** Returns whether calls flow on a lock, which should then stay here. */
  boolean isWarm(long lock) {
    return flows.containsKey(lock);
  }

  void decline(long caller, long number) {
    membership.link.send(stripe -> stripe.decline(caller, number));
  }

  /** Takes back the run that a worker has ended, if any, and gives it the next. */
  @Nullable Run nextRun(Strand worker, @Nullable Run ended) {
    idleWorkers.remove(worker);
    if (ended != null && !ended.takenBack) {
      ended.takenBack = true;
      workerAtHand = true;
      ended.desk.takeBack(ended);
      workerAtHand = false;
    }
    for (Desk desk; (desk = ready.poll()) != null; ) {
      desk.isReady = false;
      Run run = desk.lendTo(worker, nowNanos);
      if (run != null) {
        return run;
      }
    }
    idleWorkers.push(worker);
    return null;
  }

  /** The desk has its lock and some calls, and needs a worker. */
  void ready(Desk desk) {
    if (!desk.isReady) {
      desk.isReady = true;
      ready.add(desk);
      if (!workerAtHand && !idleWorkers.isEmpty()) {
        idleWorkers.pop().wake();
      }
    }
  }

  /** The desk's strand was woken. A wake-up must not call into the core, so it is served later. */
  void due(Desk desk) {
    if (!desk.isDue) {
      desk.isDue = true;
      due.add(desk);
    }
  }

  boolean hasDue() {
    return !due.isEmpty();
  }

  void advanceDue() {
    for (Desk desk; (desk = due.poll()) != null; ) {
      desk.isDue = false;
      desk.advance();
    }
  }

  void forgetQueues() {
    for (Flow flow : flows.values()) {
      if (flow.desk != null) {
        flow.desk.forgetQueue();
      }
    }
  }

  void tick() {
    nowNanos = clock.getAsLong();
    while (!flows.isEmpty() && nowNanos - flows.get(flows.firstLongKey()).lastNanos > WARM_NANOS) {
      long oldest = flows.firstLongKey();
      if (flows.get(oldest).isBeingServed()) {
        flowOf(oldest);
      } else {
        flows.removeFirst();
      }
    }
  }

  private Flow flowOf(long lock) {
    Flow flow = flows.getAndMoveToLast(lock);
    if (flow == null) {
      flow = new Flow();
      flows.put(lock, flow);
    }
    flow.lastNanos = nowNanos;
    return flow;
  }

  private void note(Flow flow, long caller) {
    if (caller != flow.lastCaller) {
      flow.lastCaller = caller;
      flow.streakCalls = 0;
      flow.streakSinceNanos = nowNanos;
    }
    flow.streakCalls++;
  }
}
