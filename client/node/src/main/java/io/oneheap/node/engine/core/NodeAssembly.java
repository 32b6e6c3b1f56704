package io.oneheap.node.engine.core;

import io.oneheap.NodeStatistics;
import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.cache.Lots;
import io.oneheap.node.engine.cache.Subscriptions;
import io.oneheap.node.engine.cache.Watches;
import io.oneheap.node.engine.commit.Batches;
import io.oneheap.node.engine.commit.Drafting;
import io.oneheap.node.engine.commit.Results;
import io.oneheap.node.engine.commit.SpanningBatches;
import io.oneheap.node.engine.commit.Windows;
import io.oneheap.node.engine.conflicts.CallCheck;
import io.oneheap.node.engine.conflicts.Conflicts;
import io.oneheap.node.engine.conflicts.LocalLockCheck;
import io.oneheap.node.engine.conflicts.RecentChanges;
import io.oneheap.node.engine.delegation.BroughtCopies;
import io.oneheap.node.engine.delegation.CallExecutors;
import io.oneheap.node.engine.delegation.CallGate;
import io.oneheap.node.engine.delegation.CallNeeds;
import io.oneheap.node.engine.delegation.Calls;
import io.oneheap.node.engine.delegation.CarriedDrafts;
import io.oneheap.node.engine.delegation.DoubtfulCalls;
import io.oneheap.node.engine.delegation.InnerLocks;
import io.oneheap.node.engine.delegation.KeptLines;
import io.oneheap.node.engine.delegation.NewObjects;
import io.oneheap.node.engine.delegation.Offers;
import io.oneheap.node.engine.delegation.RunBatches;
import io.oneheap.node.engine.delegation.SetAsideCalls;
import io.oneheap.node.engine.delegation.Speculations;
import io.oneheap.node.engine.delegation.StrayLines;
import io.oneheap.node.engine.garbage.GcReporter;
import io.oneheap.node.engine.garbage.Revalidation;
import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Stamps;
import io.oneheap.node.engine.link.StripeLink;
import io.oneheap.node.engine.locks.Grants;
import io.oneheap.node.engine.locks.HotLocks;
import io.oneheap.node.engine.locks.Locks;
import io.oneheap.node.engine.locks.Occupants;
import io.oneheap.node.engine.locks.SlowWaits;
import io.oneheap.node.engine.moments.Moments;
import io.oneheap.node.engine.moments.Scans;
import io.oneheap.node.engine.sections.ObjectAccess;
import io.oneheap.node.engine.sections.Sections;
import io.oneheap.node.engine.tasks.DraftWaits;
import io.oneheap.node.engine.tasks.TaskMoments;
import io.oneheap.node.engine.tasks.TaskOrder;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.ChangeClock;
import io.oneheap.node.section.Dependents;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.Stall;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds the node's features, hands each what it uses, and runs the events that concern them all.
 */
final class NodeAssembly {
  final Memberships memberships;
  final Stalls stalls;
  final SectionChecks checks;
  final Cache cache;
  final Copies copies;
  final Watches watches;
  final ChangeClock changes = new ChangeClock();
  final RecentChanges recent;
  final Conflicts conflicts;
  final Drafting drafting;
  final Windows windows = new Windows();
  final SpanningBatches spanning;
  final Batches batches;
  final Occupants occupants;
  final SlowWaits slowWaits;
  final Grants grants;
  final Locks locks;
  final HotLocks hotLocks;
  final Moments moments;
  final Lots lots;
  final Scans scans;
  final GcReporter gcReporter;
  final Revalidation revalidation;
  final TaskMoments taskMoments;
  final Sections sections;
  final ObjectAccess objects;
  final CallExecutors executors;
  final Calls calls;
  final StrayLines strayLines = new StrayLines();
  final KeptLines keptLines;
  final Offers offers;
  final Speculations speculations;
  final InnerLocks innerLocks;
  final Handovers handovers;
  private final TaskOrder taskOrder;
  final DraftWaits draftWaits;
  private final LongSupplier clock;

  NodeAssembly(NodeSettings settings, Environment environment) {
    clock = environment.clock();
    Stamps stamps = new Stamps();
    memberships =
        new Memberships(
            settings.servers(),
            stamps,
            (stripe, servers) -> membership(stripe, servers, stamps, settings, environment));
    Dependents dependents = new Dependents();
    stalls = new Stalls(memberships, clock, settings.timeLimit().toNanos());
    checks = new SectionChecks(memberships, stalls, settings.timeLimit());
    cache = new Cache(settings.cacheBytes(), environment.collector());
    Subscriptions subscriptions = new Subscriptions(memberships, clock);
    copies = new Copies(memberships, cache, subscriptions, this::versionFor);
    watches = new Watches(memberships, checks);
    occupants = new Occupants(clock);
    slowWaits = new SlowWaits(stalls, memberships, occupants);
    recent =
        new RecentChanges(cache, settings.cacheBytes(), changes, memberships, occupants.strands());
    CallCheck callCheck = new CallCheck(memberships, cache, copies, recent);
    conflicts = new Conflicts(cache, copies, recent, callCheck);
    grants = new Grants(memberships, cache, occupants, changes, clock, this::servesCalls);
    locks = new Locks(memberships, grants, occupants, stalls, dependents, changes);
    drafting = new Drafting(copies);
    Results results =
        new Results(memberships, copies, locks, drafting, dependents, recent, conflicts);
    spanning =
        new SpanningBatches(
            memberships, checks, stalls, copies, windows, results, environment.random());
    batches =
        new Batches(memberships, cache, copies, drafting, recent, conflicts, results, spanning);
    hotLocks = new HotLocks(clock.getAsLong());
    moments = new Moments(memberships, cache, copies, checks);
    lots = new Lots(memberships, cache, copies, this::letGo);
    scans = new Scans(memberships, cache, lots, moments);
    gcReporter = new GcReporter(memberships, cache, environment.collector(), this::letGo);
    revalidation = new Revalidation(memberships, cache.handles, stalls);
    taskOrder = new TaskOrder(checks, locks.deadlocks);
    draftWaits =
        new DraftWaits(memberships, checks, copies, moments, locks.deadlocks, occupants.strands());
    taskMoments = new TaskMoments(checks, moments, dependents, draftWaits);
    sections =
        new Sections(memberships, checks, stalls, cache, locks, batches, drafting, taskOrder);
    objects = newObjectAccess();
    innerLocks = new InnerLocks(checks, locks, sections, clock);
    CallNeeds needs = new CallNeeds(memberships, cache, copies);
    keptLines = new KeptLines(strayLines, clock);
    executors = newExecutors(dependents, needs, callCheck);
    calls =
        new Calls(
            memberships,
            checks,
            stalls,
            cache,
            sections,
            new CallGate(memberships, checks, stalls, executors, locks, occupants),
            executors,
            locks,
            occupants,
            changes,
            callCheck,
            draftWaits,
            strayLines,
            clock);
    offers = newOffers(needs);
    speculations =
        new Speculations(memberships, checks, stalls, cache, copies, batches, drafting, sections);
    handovers = new Handovers(this);
  }

  private Offers newOffers(CallNeeds needs) {
    NewObjects newObjects = new NewObjects(this::newStrand, checks, batches, drafting);
    return new Offers(
        memberships,
        checks,
        conflicts,
        batches,
        drafting,
        sections,
        grants,
        newObjects,
        needs,
        calls);
  }

  private ObjectAccess newObjectAccess() {
    LocalLockCheck localLocks = new LocalLockCheck(recent, conflicts);
    return new ObjectAccess(
        checks,
        stalls,
        copies,
        moments,
        locks,
        drafting,
        spanning,
        conflicts,
        localLocks,
        draftWaits);
  }

  private CallExecutors newExecutors(Dependents dependents, CallNeeds needs, CallCheck callCheck) {
    CarriedDrafts carried = new CarriedDrafts(cache, copies, objects);
    RunBatches runs =
        new RunBatches(
            checks,
            batches,
            drafting,
            taskOrder,
            dependents,
            changes,
            carried,
            innerLocks,
            callCheck);
    SetAsideCalls setAside =
        new SetAsideCalls(this::newStrand, checks, locks, sections, objects, drafting);
    DoubtfulCalls doubtful = new DoubtfulCalls(this::newStrand, memberships, batches);
    BroughtCopies brought = new BroughtCopies(cache, copies, this::letGo);
    return new CallExecutors(
        memberships,
        checks,
        cache,
        grants,
        sections,
        runs,
        setAside,
        doubtful,
        brought,
        needs,
        keptLines,
        clock);
  }

  private static Membership membership(
      int stripe,
      List<Address> servers,
      Stamps stamps,
      NodeSettings settings,
      Environment environment) {
    LongSupplier clock = environment.clock();
    StripeLink link =
        new StripeLink(servers, stamps, environment.network(), clock, environment.random());
    Lease lease = new Lease(clock, environment.wallMillis());
    return new Membership(stripe, settings.name(), link, lease, environment.random());
  }

  NodeStatistics statistics() {
    long acquisitions = occupants.writeAcquisitions();
    return new NodeStatistics(
        acquisitions,
        acquisitions - locks.writeEntries(),
        grants.writeGrants(),
        batches.published(),
        copies.faults(),
        memberships.all().stream().mapToLong(each -> each.stampWaits.count()).sum(),
        cache.evictions(),
        cache.bytes(),
        memberships.sum(link -> link.bytesSent),
        memberships.sum(link -> link.bytesReceived),
        memberships.sum(link -> link.upkeepBytesSent),
        calls.sent(),
        executors.served(),
        offers.shipped(),
        speculations.saved(),
        stalls.ended(Stall.Cause.LOCK),
        stalls.ended(Stall.Cause.FETCH),
        stalls.ended(Stall.Cause.SAVE),
        hotLocks.samples());
  }

  Strand newStrand(Runnable wake) {
    Strand strand = new Strand(wake, memberships, cache.noted);
    moments.paused.watch(strand.readView());
    return strand;
  }

  void tick() {
    if (!memberships.isStopped()) {
      for (Membership membership : memberships.all()) {
        membership.tick();
        hideCopiesIfLapsed(membership);
        hideCopiesWhileAway(membership);
      }
      memberships.tick(executors.served());
      spanning.tick();
      batches.turnedAway.tick();
      stalls.tick(locks.probes::lookForHolder);
      locks.probes.tick();
      moments.tick();
      cache.tick();
      lots.tick();
      watches.tick();
      gcReporter.tick();
      revalidation.tick();
      calls.tick();
      keptLines.tick();
      executors.tick();
      grants.tick(occupants);
      occupants.tick();
      slowWaits.tick();
      recent.tick();
      hotLocks.tick(clock.getAsLong());
    }
    locks.deadlocks.tick();
    taskOrder.tick();
    taskMoments.tick();
    draftWaits.tick();
  }

  /**
   * Frees a handle's grant and copy for its eviction, unless it is drafted or its lock is in use.
   * To a draft that a lane opens meanwhile, the eviction is like an invalidation.
   */
  boolean letGo(Handle handle) {
    boolean idle = handle.drafts() == 0 && grants.letGo(handle);
    if (idle) {
      recent.evicting(handle);
      copies.letGo(handle);
      changes.advance();
    }
    return idle;
  }

  void invalidate(long id) {
    recent.outdating(cache.peek(id));
    copies.onInvalidate(id);
    changes.advance();
  }

  void unfollowAll(Membership owner) {
    unfollowAll(owner, id -> true);
  }

  void unfollowAll(Membership owner, LongPredicate ids) {
    recent.outdatingAll(owner);
    copies.unfollowAll(owner, ids);
    changes.advance();
  }

  void hideCopiesIfLapsed(Membership membership) {
    if (membership.lease.noticeLapse()) {
      copies.hideAll(membership);
    }
  }

  private void hideCopiesWhileAway(Membership membership) {
    if (membership.noticeChangeOfSilence() && membership.keepsCopiesCurrent()) {
      stalls.wakeAll();
    }
    showOrHideCopies(membership);
  }

  /**
   * Stops reads while invalidations may be lost, with no walk over the cache. A thread that is in a
   * section or a moment may have noted the stripe as good, even just now, so each tick repeats
   * this. Once the lease has lapsed, every handle is closed.
   */
  void showOrHideCopies(Membership membership) {
    boolean shows = membership.keepsCopiesCurrent();
    if (membership.showsCopies != shows) {
      membership.showsCopies = shows;
    }
    if (!shows && !membership.lease.isSuspended()) {
      occupants.strands().forEach(strand -> strand.reads.noted.doubtStripes());
      moments.paused.doubtStripes();
    }
  }

  void leave() {
    calls.confirmAll();
    keptLines.printOrphaned();
    memberships.stopDialling();
    for (Membership membership : memberships.all()) {
      membership.leave();
      hideCopiesIfLapsed(membership);
      if (!membership.hasJoined() && !membership.link.hasActive()) {
        stop(membership);
      }
    }
    wakeAll();
  }

  void stop(Membership membership) {
    membership.stop();
    hideCopiesIfLapsed(membership);
    copies.hideAll(membership); // An error may have cut an earlier attempt short.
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
