package io.oneheap.node;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToStripe;
import org.jspecify.annotations.Nullable;

/**
 * The node's membership of a stripe, and the receiver of all that the stripe says. It checks in on
 * each new connection, keeps the lease renewed, and starts afresh when the lease has expired.
 */
final class Incarnation implements ToNode {
  private static final long RENEW_NANOS = 250_000_000;

  private final String name;
  private final Environment environment;
  final StripeLink link;
  final Lease lease;
  final Timeline timeline = new Timeline();
  final Stalls stalls;
  final Cache cache;
  final Copies copies;
  final Locks locks;
  final Conflicts conflicts;
  final Batches batches;
  final Scans scans;
  final Moments moments;
  final TaskMoments taskMoments = new TaskMoments(this);
  final Sections sections;
  final Calls calls;
  final Desks desks;
  final HotLocks hotLocks;
  private final Holdings holdings;

  private long id;
  private boolean joined;
  private long connections;
  private boolean welcomed;
  private long highestStamp;
  private long renewAtNanos;
  private boolean leaving;
  private boolean stopped;

  Incarnation(NodeSettings settings, Environment environment) {
    this.name = settings.name();
    this.environment = environment;
    link = new StripeLink(settings.servers(), environment);
    lease = new Lease(environment.clock(), environment.wallMillis());
    stalls = new Stalls(lease, environment.clock(), settings.timeLimit().toNanos());
    cache = new Cache(settings.cacheBytes(), environment.collector());
    Subscriptions subscriptions = new Subscriptions(link, environment.clock());
    copies = new Copies(link, cache, subscriptions, timeline, lease, this::versionFor);
    locks = new Locks(link, cache, environment.clock(), this::servesCalls);
    conflicts = new Conflicts(cache, locks.recent);
    batches = new Batches(link, cache, copies, locks, taskMoments, conflicts);
    holdings = new Holdings(link, cache, environment.collector(), this::letGo);
    sections = new Sections(this, settings.timeLimit());
    moments = new Moments(link, cache, copies, timeline, lease, sections::fail);
    scans = new Scans(link, cache, moments);
    calls = new Calls(this, sections, environment.clock());
    desks = new Desks(this, sections, environment.clock());
    hotLocks = new HotLocks(environment.clock().getAsLong());
    id = environment.random().nextLong();
    link.deliverTo(this);
  }

  long id() {
    return id;
  }

  boolean isLeaving() {
    return leaving;
  }

  boolean isStopped() {
    return stopped;
  }

  void tick() {
    if (stopped) {
      return;
    }
    link.tick();
    if (environment.clock().getAsLong() - renewAtNanos >= 0) {
      renew();
    }
    if (lease.noticeLapse()) {
      copies.hideAll();
    }
    stalls.wakeOverdue();
    moments.tick();
    cache.tick();
    holdings.tick();
    calls.tick();
    desks.tick();
    locks.occupants.tick();
    locks.recent.tick();
    hotLocks.tick(environment.clock().getAsLong());
  }

  /** Frees a handle's grant and copy for its eviction, unless its lock is in use. */
  boolean letGo(Handle handle) {
    boolean idle = locks.letGo(handle);
    if (idle) {
      locks.recent.outdating(handle);
      copies.letGo(handle);
      locks.recent.advance();
    }
    return idle;
  }

  /** The request goes behind the unacknowledged batches, so they still get their results. */
  void leave() {
    leaving = true;
    endLease();
    link.send(ToStripe::leave);
    stalls.wakeAll();
    copies.wakeAllWatchers();
    if (!joined && !link.hasActive()) {
      stop();
    }
  }

  void stop() {
    leaving = true;
    stopped = true;
    endLease();
    copies.hideAll(); // An error may have cut an earlier attempt short.
    link.hangUpAll();
    stalls.wakeAll();
    copies.wakeAllWatchers();
  }

  @Override
  public void role(Role role) {
    if (!link.onRole(role)) {
      return;
    }
    welcomed = false;
    link.send(
        stripe -> {
          stripe.checkIn(new CheckIn(role.view(), id, !joined, ++connections, highestStamp, name));
          locks.claimAll(stripe);
          batches.resendAll(stripe);
          stripe.checkedIn();
        });
    renew();
    locks.requestAgain();
    copies.fetchAgain();
    scans.askAgain();
    moments.onCheckIn();
    calls.onCheckIn();
    desks.forgetQueues();
    if (leaving) {
      link.send(ToStripe::leave);
    }
  }

  @Override
  public void rejected(String reason) {
    link.hangUp("rejects this node: " + reason);
  }

  @Override
  public void welcome(long lastBatch, long leaseNanos, long through) {
    link.expectActive();
    link.onWelcome();
    joined = true;
    welcomed = true;
    lease.length(leaseNanos);
    unfollowAll();
    through(through);
    batches.settleThrough(lastBatch);
  }

  @Override
  public void through(long stamp) {
    shown(stamp);
    timeline.advance(stamp);
  }

  @Override
  public void expired(long lastBatch) {
    link.expectActive();
    link.hangUp("ended this node's lease");
    endLease();
    unfollowAll();
    batches.onExpired(lastBatch);
    locks.onExpired();
    calls.onExpired(lastBatch == FORGOTTEN);
    desks.forgetQueues();
    id = environment.random().nextLong();
    joined = false;
    connections = 0;
    stalls.wakeAll();
    if (leaving) {
      stop();
    }
  }

  @Override
  public void renewed(long sentAt) {
    link.expectActive();
    if (!leaving && lease.renewed(sentAt)) {
      stalls.wakeAll();
    }
  }

  @Override
  public void saved(long number, long stamp) {
    through(stamp);
    batches.onSaved(number, stamp);
  }

  @Override
  public void refused(long number, Refusal reason) {
    link.expectActive();
    batches.onRefused(number, reason, welcomed);
  }

  @Override
  public void grant(long lock, Mode mode, long token) {
    link.expectActive();
    locks.onGrant(lock, mode, token);
    if (mode == Mode.WRITE) {
      hotLocks.onWriteGrant(lock);
    }
  }

  @Override
  public void recall(long lock, Mode keep) {
    link.expectActive();
    locks.onRecall(lock, keep);
  }

  @Override
  public void lent(long lock) {
    link.expectActive();
    locks.onLent(lock);
  }

  @Override
  public void copy(long object, long stamp, int type, Input body) {
    shown(stamp);
    copies.onCopy(object, stamp, type, body);
    batches.onRefreshed(object);
  }

  @Override
  public void unchanged(long object, long stamp) {
    shown(stamp);
    copies.onUnchanged(object, stamp);
    batches.onRefreshed(object);
  }

  @Override
  public void patch(long object, long fromStamp, Input changes) {
    link.expectActive();
    shown(copies.onPatch(object, fromStamp, changes));
    batches.onRefreshed(object);
  }

  @Override
  public void invalidate(long object) {
    link.expectActive();
    locks.recent.outdating(cache.peek(object));
    copies.onInvalidate(object);
    locks.recent.advance();
  }

  @Override
  public void page(long request, long entries, long[] buckets, boolean more) {
    link.expectActive();
    scans.onPage(request, entries, buckets, more);
  }

  @Override
  public void probe(long lock, long ticket) {
    link.expectActive();
    locks.onProbe(lock, ticket);
  }

  @Override
  public void busy(long lock, int number) {
    link.expectActive();
    locks.onBusy(lock, number);
  }

  @Override
  public void momentOpened(long moment) {
    link.expectActive();
    moments.onOpened(moment);
  }

  @Override
  public void pastCopy(long moment, long object, long stamp, int type, Input body) {
    link.expectActive();
    moments.onPastCopy(moment, object, stamp, type, body);
  }

  @Override
  public void momentLost(long moment) {
    link.expectActive();
    moments.onLost(moment);
    scans.onLost(moment);
  }

  @Override
  public void report(int pieceIds, long gainBytes) {
    link.expectActive();
    holdings.onReport(pieceIds, gainBytes);
  }

  @Override
  public void unreachable(long[] ids) {
    link.expectActive();
    holdings.onUnreachable(ids);
  }

  @Override
  public void serve(long lock, long caller, long number, Input parcel) {
    link.expectActive();
    desks.onServe(lock, caller, number, parcel);
  }

  @Override
  public void answered(long number, Input parcel) {
    link.expectActive();
    calls.onAnswered(number, parcel, welcomed);
  }

  @Override
  public void answersForgotten() {
    link.expectActive();
    calls.onAnswersForgotten();
  }

  @Override
  public void inspect(long ticket, boolean threads) {
    link.expectActive();
    locks.occupants.onQuestion(new Occupants.Question(ticket, threads));
  }

  private @Nullable Slots versionFor(Strand strand, Handle handle) {
    return moments.known(strand, handle);
  }

  private void unfollowAll() {
    locks.recent.outdatingAll();
    copies.unfollowAll();
    locks.recent.advance();
  }

  private boolean servesCalls(long lock) {
    return desks.isWarm(lock);
  }

  private void shown(long stamp) {
    link.expectActive();
    highestStamp = Math.max(highestStamp, stamp);
  }

  private void renew() {
    renewAtNanos = lease.nowNanos() + RENEW_NANOS;
    long sentAt = lease.timeOfSending();
    link.sendUpkeep(stripe -> stripe.renew(sentAt));
  }

  private void endLease() {
    lease.end();
    if (lease.noticeLapse()) {
      copies.hideAll();
    }
  }
}
