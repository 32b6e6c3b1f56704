package io.oneheap.node;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the node's features, hands each what it uses, and runs the events that concern them all.
 */
final class NodeAssembly {
  final Membership membership;
  final Stalls stalls;
  final SectionChecks checks;
  final Cache cache;
  final Copies copies;
  final ChangeClock changes = new ChangeClock();
  final RecentChanges recent;
  final Conflicts conflicts;
  final Batches batches;
  final Occupants occupants;
  final Locks locks;
  final HotLocks hotLocks;
  final Moments moments;
  final Scans scans;
  final Holdings gcReporter;
  final TaskMoments taskMoments;
  final Sections sections;
  final ObjectAccess objects;
  final Desks desks;
  final Calls calls;
  private final TaskOrder taskOrder;
  private final LongSupplier clock;

  NodeAssembly(NodeSettings settings, Environment environment) {
    clock = environment.clock();
    StripeLink link =
        new StripeLink(settings.servers(), environment.network(), clock, environment.random());
    Lease lease = new Lease(clock, environment.wallMillis());
    membership = new Membership(settings.name(), link, lease, environment.random());
    Timeline timeline = membership.timeline;
    Dependents dependents = new Dependents();
    stalls = new Stalls(lease, clock, settings.timeLimit().toNanos());
    checks = new SectionChecks(membership, stalls, settings.timeLimit());
    cache = new Cache(settings.cacheBytes(), environment.collector());
    Subscriptions subscriptions = new Subscriptions(link, clock);
    copies = new Copies(link, cache, subscriptions, timeline, lease, this::versionFor);
    occupants = new Occupants(clock);
    recent = new RecentChanges(cache, changes, occupants.strands());
    conflicts = new Conflicts(cache, recent);
    batches = new Batches(link, cache, copies, dependents, recent, conflicts);
    locks = new Locks(link, cache, occupants, dependents, changes, clock, this::servesCalls);
    hotLocks = new HotLocks(clock.getAsLong());
    moments = new Moments(link, cache, copies, timeline, lease, checks);
    scans = new Scans(link, cache, moments);
    gcReporter = new Holdings(link, cache, environment.collector(), this::letGo);
    taskOrder = new TaskOrder(checks);
    taskMoments = new TaskMoments(checks, moments, dependents);
    sections = new Sections(membership, checks, stalls, cache, locks, batches, taskOrder);
    objects = new ObjectAccess(checks, stalls, copies, moments, locks, batches);
    RunBatches runs = new RunBatches(checks, batches, taskOrder, dependents, changes);
    desks = new Desks(membership, checks, cache, locks, sections, runs, clock);
    calls = new Calls(membership, checks, stalls, cache, sections, desks, clock);
  }

  void tick() {
    if (!membership.isStopped()) {
      membership.tick();
      hideCopiesIfLapsed();
      stalls.wakeOverdue();
      moments.tick();
      cache.tick();
      gcReporter.tick();
      calls.tick();
      desks.tick();
      occupants.tick();
      recent.tick();
      hotLocks.tick(clock.getAsLong());
    }
    taskOrder.tick();
    taskMoments.tick();
  }

  /** Frees a handle's grant and copy for its eviction, unless its lock is in use. */
  boolean letGo(Handle handle) {
    boolean idle = locks.letGo(handle);
    if (idle) {
      recent.outdating(handle);
      copies.letGo(handle);
      changes.advance();
    }
    return idle;
  }

  void hideCopiesIfLapsed() {
    if (membership.lease.noticeLapse()) {
      copies.hideAll();
    }
  }

  void leave() {
    membership.leave();
    hideCopiesIfLapsed();
    wakeAll();
    if (!membership.hasJoined() && !membership.link.hasActive()) {
      stop();
    }
  }

  void stop() {
    membership.stop();
    hideCopiesIfLapsed();
    copies.hideAll(); // An error may have cut an earlier attempt short.
    wakeAll();
  }

  private void wakeAll() {
    stalls.wakeAll();
    copies.wakeAllWatchers();
  }

  // The two questions that a feature asks of one in a higher layer.

  private @Nullable Slots versionFor(Strand strand, Handle handle) {
    return moments.known(strand, handle);
  }

  private boolean servesCalls(long lock) {
    return desks.isWarm(lock);
  }
}
