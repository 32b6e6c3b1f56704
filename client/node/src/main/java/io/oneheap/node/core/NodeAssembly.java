package io.oneheap.node.core;

import io.oneheap.node.cache.Cache;
import io.oneheap.node.cache.Copies;
import io.oneheap.node.cache.Subscriptions;
import io.oneheap.node.commit.Batches;
import io.oneheap.node.conflicts.Conflicts;
import io.oneheap.node.conflicts.RecentChanges;
import io.oneheap.node.delegation.BroughtCopies;
import io.oneheap.node.delegation.CallExecutors;
import io.oneheap.node.delegation.Calls;
import io.oneheap.node.delegation.CarriedDrafts;
import io.oneheap.node.delegation.InnerLocks;
import io.oneheap.node.delegation.Offers;
import io.oneheap.node.delegation.RunBatches;
import io.oneheap.node.delegation.SetAsideCalls;
import io.oneheap.node.garbage.GcReporter;
import io.oneheap.node.link.Lease;
import io.oneheap.node.link.Membership;
import io.oneheap.node.link.StripeLink;
import io.oneheap.node.link.Timeline;
import io.oneheap.node.locks.HotLocks;
import io.oneheap.node.locks.Locks;
import io.oneheap.node.locks.Occupants;
import io.oneheap.node.moments.Moments;
import io.oneheap.node.moments.Scans;
import io.oneheap.node.sections.ObjectAccess;
import io.oneheap.node.sections.Sections;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Slots;
import io.oneheap.node.strand.ChangeClock;
import io.oneheap.node.strand.Dependents;
import io.oneheap.node.strand.SectionChecks;
import io.oneheap.node.strand.Stalls;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.tasks.TaskMoments;
import io.oneheap.node.tasks.TaskOrder;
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
  final GcReporter gcReporter;
  final TaskMoments taskMoments;
  final Sections sections;
  final ObjectAccess objects;
  final CallExecutors executors;
  final Calls calls;
  final Offers offers;
  final InnerLocks innerLocks;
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
    recent = new RecentChanges(cache, changes, timeline, occupants.strands());
    conflicts = new Conflicts(cache, copies, recent);
    batches = new Batches(link, cache, copies, dependents, recent, conflicts);
    locks = new Locks(link, cache, occupants, dependents, changes, clock, this::servesCalls);
    hotLocks = new HotLocks(clock.getAsLong());
    moments = new Moments(link, cache, copies, timeline, lease, checks);
    scans = new Scans(link, cache, moments);
    gcReporter = new GcReporter(link, cache, environment.collector(), this::letGo);
    taskOrder = new TaskOrder(checks);
    taskMoments = new TaskMoments(checks, moments, dependents);
    sections = new Sections(membership, checks, stalls, cache, locks, batches, taskOrder);
    objects = new ObjectAccess(checks, stalls, copies, moments, locks, batches);
    innerLocks = new InnerLocks(checks, locks, sections, clock);
    CarriedDrafts carried = new CarriedDrafts(cache, copies, objects);
    RunBatches runs =
        new RunBatches(checks, batches, taskOrder, dependents, changes, carried, innerLocks);
    SetAsideCalls setAside = new SetAsideCalls(membership, checks, locks, sections, objects);
    BroughtCopies brought = new BroughtCopies(cache, copies, this::letGo);
    executors =
        new CallExecutors(
            membership, checks, cache, locks, sections, runs, setAside, brought, clock);
    calls =
        new Calls(
            membership,
            checks,
            stalls,
            cache,
            sections,
            executors,
            locks,
            occupants,
            changes,
            clock);
    offers = new Offers(membership, checks, conflicts, batches, sections, calls);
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
      executors.tick();
      locks.tick();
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
    return executors.isWarm(lock);
  }
}
