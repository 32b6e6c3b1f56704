package io.oneheap.node.engine.moments;

import static io.oneheap.node.section.ReadView.NOT_OPEN;

import io.oneheap.HeapException;
import io.oneheap.node.engine.cache.Cache;
import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.engine.link.Timeline;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Moment;
import io.oneheap.node.section.PausedMoments;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.SectionChecks;
import io.oneheap.node.section.ShownStripes;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.ToStripe;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads what the lock-free path could not. In a moment, a followed copy serves if it is no newer
 * than the moment, or if the moment can move on to it. The stripe supplies any other version, so
 * the node keeps no old ones in case they are wanted.
 */
public final class Moments {
  /** How long a call may be shown old versions, so that one that awaits a change finds out. */
  private static final long MAX_CALL_SECONDS = 30;

  public final PausedMoments paused;

  private final Memberships memberships;
  private final Cache cache;
  private final Copies copies;
  private final SectionChecks checks;
  private final LatestStampQueries latestStampQueries;
  private final Rechecks rechecks;

  /** The moments that wait for an answer, by number. */
  private final Map<Long, Moment> asking = new LinkedHashMap<>();

  private long lastNumber;
  private long tickedAtNanos;

  /** When the JVM last went on after a long pause, which is not to count as a call's age. */
  private long resumedAtNanos;

  public Moments(Memberships memberships, Cache cache, Copies copies, SectionChecks checks) {
    this.memberships = memberships;
    this.cache = cache;
    this.copies = copies;
    this.checks = checks;
    latestStampQueries = new LatestStampQueries(memberships, () -> ++lastNumber);
    rechecks = new Rechecks(memberships, cache, copies);
    paused = new PausedMoments(memberships, TimeUnit.SECONDS.toNanos(MAX_CALL_SECONDS));
    tickedAtNanos = memberships.nowNanos();
    resumedAtNanos = tickedAtNanos;
    tick();
  }

  public void tick() {
    long nowNanos = memberships.nowNanos();
    resumedAtNanos = nowNanos - tickedAtNanos > Lease.AWAY_NANOS ? nowNanos : resumedAtNanos;
    tickedAtNanos = nowNanos;
    latestStampQueries.tick();
    paused.tick(tickedAtNanos);
  }

  /** Returns whether the strand may read or lock. A rendering may need a round trip first. */
  public boolean mayBegin(Strand strand, Handle first) {
    return !strand.readView().seal.isOpening() || latestStampQueries.mayOpen(strand, first);
  }

  /** See {@link LatestStampQueries#sound}. */
  public boolean sound(Strand strand, Handle lock) {
    return latestStampQueries.sound(strand, memberships.of(lock.id()).bit());
  }

  /** Returns whether the strand's snapshot is open, after asking for its stamp if need be. */
  public boolean openSnapshot(Strand strand) {
    ReadView view = strand.readView();
    if (view.moment != null && view.moment.isVoid) {
      closeSnapshot(strand);
    }
    if (!view.inSnapshot) {
      strand.restartMoment();
      view.seal.breakOpen();
      view.inSnapshot = true;
      view.isPinned = true;
      view.absent = 0;
      Moment moment = pin(strand);
      moment.unheard = memberships.everyStripe();
      asking.put(moment.number, moment);
      sendToAll(stripe -> stripe.openMoment(moment.number));
    }
    return view.stamp != NOT_OPEN;
  }

  /** Returns whether every read in the snapshot succeeded. */
  public boolean closeSnapshot(Strand strand) {
    ReadView view = strand.readView();
    Moment moment = view.inSnapshot ? view.moment : null;
    if (moment != null) {
      asking.remove(moment.number);
      sendToAll(stripe -> stripe.closeMoment(moment.number));
      view.inSnapshot = false;
      strand.restartMoment();
    }
    return moment != null && !moment.spoiled;
  }

  /** Returns the object beneath the strand's draft, or null after asking for it. */
  public @Nullable Slots read(Strand strand, Handle handle) {
    Slots version = strand.fetchingId == handle.id() ? strand.fetched : null;
    strand.fetchingId = 0;
    strand.fetched = null;
    cache.use(handle);
    copies.refresh(handle);
    if (!mayBegin(strand, handle)) {
      return null;
    }
    if (!strand.readView().isInMoment()) {
      takeFloorOnce(strand);
      Slots latest = known(strand, handle);
      version = latest == null ? version : latest;
    } else {
      if (version == null) {
        prepare(strand, memberships.of(handle.id()).bit());
        version = known(strand, handle);
      }
      if (version == null && isKeptFromCopyByDoubt(strand, handle)) {
        if (!rechecks.settle(strand)) {
          return null;
        } else if (isKeptFromCopyByDoubt(strand, handle)) {
          strand.readView().pin(); // It has changed again, and may do so during every recheck.
        }
        version = known(strand, handle);
      }
      if (version != null) {
        excuseStall(strand);
        limitAge(strand, handle);
      }
    }
    if (version == null) {
      askFor(strand, handle);
    }
    return version;
  }

  private boolean isKeptFromCopyByDoubt(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    return view.shown.listsObjects()
        && handle.hasGoodCopy()
        && handle.since > view.shown.lowest()
        && !moveOnOrDoubt(strand)
        && !view.isPinned;
  }

  /** A read that is repeated keeps its floor, since the node's may rise as fast as it can wait. */
  static void takeFloorOnce(Strand strand) {
    if (!strand.stall.isWaiting()) {
      strand.readView().takeFloor();
    }
  }

  private void askFor(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    Membership owner = memberships.of(handle.id());
    if (view.isInMoment() && isTooNew(view, handle)) {
      Moment moment = pin(strand);
      if (moment.lost || moment.younger.contains(handle)) {
        throw giveUp(moment);
      }
      moment.awaitedId = handle.id();
      if (!moment.asked.contains(handle)) {
        fetch(moment, List.of(handle));
        fetchAhead(strand, moment); // More of their copies have come, and may be too new as well.
      }
    } else if (handle.hasGoodCopy()) {
      long needed = Math.max(view.limit(), handle.since);
      long stripes = owner.bit();
      if (view.isInMoment() && needed > view.shown.lowest()) {
        view.awaitedStamp = view.awaitedStamp == 0 ? needed : view.awaitedStamp;
        stripes |= view.shown.stripes();
      }
      if (memberships.isStriped() && needed > owner.timeline.through() && !view.servesCalls()) {
        CoverRequests.ask(strand, handle, needed, owner.link);
      }
      memberships.haveReached(stripes, needed, strand.waiter);
    } else {
      owner.stampWaits.ask(view.limit());
      copies.fetchFor(strand, handle);
    }
  }

  /** Asks for the versions that the strand would read. */
  public void prefetch(Strand strand, List<Handle> handles) {
    copies.fetch(handles);
    ReadView view = strand.readView();
    if (view.isInMoment() && view.isPinned) {
      Moment moment = pin(strand);
      moment.ahead = handles;
      fetchAhead(strand, moment);
    }
  }

  private void fetchAhead(Strand strand, Moment moment) {
    fetch(moment, moment.ahead.stream().filter(each -> isTooNew(strand.readView(), each)).toList());
  }

  /** Opens the strand's moment, unless it is open. These stripes' leases have just been checked. */
  public void prepare(Strand strand, long stripes) {
    ReadView view = strand.readView();
    if (view.stamp == NOT_OPEN || view.isBlank()) {
      view.open();
    }
    view.leasesChecked(stripes);
  }

  /** Has a rendering that writes go on from the latest state. */
  public void beforeWrite(Strand strand) {
    strand.readView().seal.breakOpen();
    if (strand.isBehindLock()) {
      strand.restartMoment();
    }
  }

  private void limitAge(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    if (view.isInCall()
        && Math.min(tickedAtNanos - view.openedNanos, tickedAtNanos - resumedAtNanos)
            > TimeUnit.SECONDS.toNanos(MAX_CALL_SECONDS)
        && showsPast(strand, handle)) {
      strand.restartMoment();
      throw checks.fail(strand, () -> MomentFailures.tooOld(MAX_CALL_SECONDS));
    }
  }

  /** Returns whether the strand's moment may lack the object's latest change. */
  public boolean showsPast(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    return view.isInMoment()
        && view.isPinned
        && (handle.goodCopy() == null || strand.inherited.since(handle) > view.stamp);
  }

  /** Returns what to throw to have the strand's snapshot start again. */
  public RuntimeException restartSnapshot(Strand strand) {
    return giveUp(pin(strand));
  }

  /** A wait for the stripe or for a lock does not age a moment, so a failover does not end it. */
  public void excuseStall(Strand strand) {
    ReadView view = strand.readView();
    if (strand.stall.isWaiting()) {
      view.openedNanos =
          memberships.nowNanos() - Math.max(0, strand.stall.sinceNanos() - view.openedNanos);
    }
  }

  /**
   * Lets the strand's moment go as far as the streams have come, and returns true. If it has shown
   * what has changed since, this pins it instead.
   */
  public boolean moveOn(Strand strand) {
    return moveOn(strand, true);
  }

  /** Like {@link #moveOn}, but one with a signalled write to reach is left to {@link Rechecks}. */
  public boolean moveOnOrDoubt(Strand strand) {
    return moveOn(strand, strand.signals.isEmpty() || !strand.readView().shown.listsObjects());
  }

  private boolean moveOn(Strand strand, boolean pins) {
    ReadView view = strand.readView();
    if (view.isPinned) {
      return false;
    }
    ShownStripes shown = view.shown;
    boolean unchanged = true;
    for (long left = shown.stripes(); left != 0; left &= left - 1) {
      int stripe = Long.numberOfTrailingZeros(left);
      Timeline timeline = memberships.get(stripe).timeline;
      if (timeline.isUnchangedSince(
          shown.heardThrough(stripe),
          strand.reads.noted.shown,
          shown::mayInclude,
          strand.inherited)) {
        shown.extend(stripe, timeline.through());
      } else {
        unchanged = false;
      }
    }
    if (unchanged) {
      view.catchUp();
    } else if (pins) {
      view.pin();
    }
    return unchanged;
  }

  /** Fixes the strand's moment at its stamp, so that the stripe can be asked about it. */
  public Moment pin(Strand strand) {
    ReadView view = strand.readView();
    view.pin();
    if (view.moment == null) {
      view.moment = new Moment(++lastNumber, strand, view.stamp);
    }
    return view.moment;
  }

  /** Ends a moment that is lost, or has met a younger object. Returns what to throw. */
  RuntimeException giveUp(Moment moment) {
    Strand strand = moment.strand;
    if (strand.isInSnapshot()) {
      moment.origin.spoiled = true;
      return new MomentLostException();
    }
    strand.restartMoment();
    Supplier<HeapException> lost =
        moment.isLostToOutage ? MomentFailures::openedInOutage : MomentFailures::lost;
    return checks.fail(strand, moment.lost ? lost : MomentFailures::youngerObject);
  }

  /** Requests die with their connection. Moments do not, since every server has their past. */
  public void onCheckIn(Membership owner) {
    latestStampQueries.askAgain(owner);
    for (Moment moment : asking.values()) {
      if ((moment.unheard & owner.bit()) != 0) {
        owner.link.send(stripe -> stripe.openMoment(moment.number));
      }
      send(
          moment,
          moment.asked.stream().filter(each -> memberships.of(each.id()) == owner).toList());
    }
  }

  public void onOpened(Membership from, long number) {
    latestStampQueries.onOpened(from, number);
    Moment moment = asking.get(number);
    if (moment != null && moment.unheard != 0) {
      moment.unheard &= ~from.bit();
      if (moment.unheard == 0) {
        asking.remove(number);
        moment.strand.readView().openSnapshot(moment);
        if (memberships.isStriped()) {
          sendToAll(stripe -> stripe.fixMoment(number, moment.stamp));
          memberships.all().forEach(each -> each.stampWaits.ask(moment.stamp));
        }
        moment.strand.wake();
      }
    }
  }

  /** The others may have answered before they got the removed stripe's objects and stamps. */
  public void onRemoved() {
    latestStampQueries.onRemoved();
    for (Moment moment : asking.values()) {
      if (moment.unheard != 0) {
        moment.isVoid = true;
        moment.strand.wake();
      }
    }
  }

  public void onPastCopy(long number, long id, long stamp, int type, int hash, Input body) {
    Moment moment = asking.get(number);
    if (moment == null) {
      return;
    }
    Handle handle = cache.handle(id);
    if (stamp == 0 && !Ids.isBucket(id)) {
      moment.younger.add(handle);
    } else {
      handle.describe(type, hash);
      moment.keep(handle, cache.read(body));
    }
    moment.asked.remove(handle);
    if (moment.asked.isEmpty()) {
      asking.remove(number);
    }
    moment.strand.wake();
  }

  public void onLost(Membership from, long number) {
    Moment moment = asking.remove(number);
    if (moment != null) {
      moment.lose(from.bit());
      moment.strand.wake();
    }
  }

  /** Returns the object as the strand should see it, if the node has all that this takes. */
  public @Nullable Slots known(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    Slots copy = handle.goodCopy();
    if (copy != null && suits(strand, handle)) {
      view.awaitedStamp = 0;
      view.noteShown(handle.id());
      return withOverlays(strand, handle, copy);
    }
    if (!view.isInMoment()) {
      return null;
    }
    if (moveOnOrDoubt(strand)
        && view.awaitedStamp != 0
        && view.awaitedStamp <= view.shown.lowest()) {
      view.pin(); // The object changes faster than the other stripes can catch up with it.
    }
    Slots past = view.isPinned ? past(strand, handle) : null;
    if (past == null) {
      return null;
    }
    return withOverlays(strand, handle, strand.inherited.over(past, handle, view.stamp));
  }

  private Slots withOverlays(Strand strand, Handle handle, Slots saved) {
    if (!strand.isBehindLock() || !handle.hasOverlays || saved == Slots.COLLECTED) {
      return copies.withOverlays(strand, handle, saved);
    }
    return copies.overlays(handle).over(saved, strand.shownBatches());
  }

  private boolean suits(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    Membership owner = memberships.of(handle.id());
    long through = owner.timeline.through();
    long since = handle.shape() == Slots.COLLECTED ? 0 : handle.since;
    long good = handle.hasOverlays ? through : memberships.goodThrough(handle, owner, through);
    if (view.admits(owner.stripe, since, through, good)) {
      return true;
    } else if (!view.isInMoment()) {
      return false;
    } else if (view.admits(owner.stripe, strand.inherited.since(handle), through, good)) {
      return true;
    }
    moveOnOrDoubt(strand); // Even if that pins the moment, it may be at a later stamp.
    if (since > view.seal.ceiling()) {
      view.pin();
    }
    return view.admits(owner.stripe, since, through, good);
  }

  private @Nullable Slots past(Strand strand, Handle handle) {
    ReadView view = strand.readView();
    boolean wasAbsent = memberships.of(handle.id()).mayHaveBeenOn(view.absent, view.absentAtNanos);
    if (!wasAbsent
        && handle.hasCopy()
        && handle.since <= view.stamp
        && view.stamp <= handle.goodThrough) {
      return handle.copy();
    }
    Slots fetched = view.moment == null ? null : view.moment.versions.get(handle);
    return fetched != null ? fetched : strand.inherited.imageOf(handle, view.stamp);
  }

  /** Returns whether fetching the latest version is sure not to help. */
  private static boolean isTooNew(ReadView view, Handle handle) {
    return view.isPinned && handle.since > view.stamp && handle.shape() != Slots.COLLECTED;
  }

  private void fetch(Moment moment, List<Handle> handles) {
    List<Handle> absent =
        handles.stream()
            .filter(handle -> !moment.versions.containsKey(handle) && moment.asked.add(handle))
            .toList();
    if (!absent.isEmpty()) {
      asking.put(moment.number, moment);
      send(moment, absent);
    }
  }

  private void sendToAll(Consumer<ToStripe> message) {
    memberships.all().forEach(each -> each.link.send(message));
  }

  private void send(Moment moment, Collection<Handle> handles) {
    long[] ids = handles.stream().mapToLong(Handle::id).toArray();
    memberships.sendIds(
        ids,
        (stripe, part) -> {
          requireRecent(moment, memberships.of(part[0]), stripe, part);
          stripe.fetchAt(moment.number, moment.stamp, part);
        });
  }

  /** A moment's stamp knows nothing of a stripe that was absent, so only that can tell its age. */
  void requireRecent(Moment moment, Membership owner, ToStripe stripe, long... ids) {
    if (owner.mayHaveBeenOn(moment.absent, moment.absentAtNanos)) {
      long ageMillis = TimeUnit.NANOSECONDS.toMillis(memberships.nowNanos() - moment.absentAtNanos);
      stripe.requireRecent(moment.number, moment.stamp, ageMillis, ids);
    }
  }
}
