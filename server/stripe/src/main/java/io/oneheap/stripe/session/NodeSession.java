package io.oneheap.stripe.session;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Origin;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Shipment;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.stripe.commit.BatchLogger;
import io.oneheap.stripe.copies.NodeCopies;
import io.oneheap.stripe.locks.Grant;
import io.oneheap.stripe.locks.NodeLocks;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.log.SilenceTimer;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.member.Outboxes;
import io.oneheap.stripe.member.Outboxes.Outbox;
import io.oneheap.stripe.metrics.ThrottledLog;
import io.oneheap.stripe.settings.Ownership;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection from a node. It reads the node's messages, checks that each is in its place, and
 * passes it to its feature in the {@link ActiveView}.
 */
public final class NodeSession implements ToStripe {
  /** What may arrive between a check-in and its welcome: a full window, and as much again. */
  private static final long MAX_UNREAD_BYTES = 2L * (Limits.WINDOW_BYTES + Limits.FRAME_BYTES);

  /** While one frame is arriving, the node is told this often that it is heard. */
  private static final long LONG_FRAME_NANOS = 250_000_000;

  /** A node whose link keeps stalling complains about once a second. */
  private static final long COMPLAINT_NANOS = 1_500_000_000;

  private enum Phase {
    /** It has not checked in, and only pings. */
    QUIET,
    CHECKING_IN,
    /** The check-in is complete but not saved. Whatever follows it waits unread. */
    AWAITING_WELCOME,
    WELCOMED,
    /** It will be told that it has expired or is rejected. Whatever it says is dropped. */
    ENDING,
    CLOSED
  }

  private final Connection connection;
  private final Outbox outbox;
  private final ThrottledLog notices;
  private final Supplier<Role> role;
  private final Supplier<@Nullable ActiveView> currentActive;
  private final ArrayDeque<Input> unread = new ArrayDeque<>();
  private final SilenceTimer sinceFrame = new SilenceTimer();
  private long reads;
  private long complaintLeftNanos;
  private long unreadBytes;
  private Phase phase = Phase.QUIET;
  private @Nullable ActiveView active;
  private @Nullable AdmittedNode admitted;
  private boolean renewing;
  private @Nullable Long nextRenewal;

  public NodeSession(
      Connection connection,
      Outboxes outboxes,
      ThrottledLog notices,
      Supplier<Role> role,
      Supplier<@Nullable ActiveView> currentActive) {
    this.connection = connection;
    this.outbox = outboxes.open(connection, () -> disconnect("it does not read what it is sent"));
    this.notices = notices;
    this.role = role;
    this.currentActive = currentActive;
  }

  Outbox outbox() {
    return outbox;
  }

  /** Returns whether a long frame is arriving. The node's pings and renewals wait behind that. */
  public boolean tick(long elapsedNanos) {
    complaintLeftNanos -= elapsedNanos;
    boolean isMoving = connection.reads() != reads;
    reads = connection.reads();
    boolean isLong = sinceFrame.extend(elapsedNanos) >= LONG_FRAME_NANOS;
    if (!isMoving || !isLong || admitted == null || !heard()) {
      return false;
    }
    outbox.now().pong();
    return true;
  }

  /** Returns false if the node is no longer listened to. */
  private boolean heard() {
    if (phase == Phase.ENDING || phase == Phase.CLOSED) {
      return false;
    }
    sinceFrame.heard();
    if (admitted != null) {
      admitted.silence.heard();
    }
    return true;
  }

  public void received(byte[] frame) {
    if (!heard()) {
      return;
    }
    unread.add(new Input(frame));
    unreadBytes += frame.length;
    if (unreadBytes > MAX_UNREAD_BYTES) {
      disconnect("it sent too much before its welcome");
    }
    read();
  }

  private void read() {
    try {
      while (phase != Phase.AWAITING_WELCOME && !unread.isEmpty()) {
        Input frame = unread.getFirst();
        if (frame.hasRemaining()) {
          ToStripeCodec.read(frame, this);
        } else {
          unreadBytes -= unread.removeFirst().array().length;
        }
      }
    } catch (MalformedException e) {
      if (phase == Phase.CHECKING_IN && admitted != null) {
        // It would repeat this on every connection, keeping its locks and holding up a new view.
        active().admissions.expire(admitted, "cannot check in, and has expired");
      }
      disconnect(e.getMessage());
    }
  }

  /** Tells the node of a new role. A connection checks in with one view, and ends with it. */
  public void roleChanged(Role changed) {
    if (phase == Phase.QUIET) {
      outbox.now().role(changed);
    } else if (phase == Phase.WELCOMED) {
      endWith(node -> node.role(changed));
    } else {
      close();
    }
  }

  /** Goes on reading, once the welcome is sent. */
  void welcomed() {
    phase = Phase.WELCOMED;
    read();
  }

  /** Drops whatever the node has said and will say. */
  void ignore() {
    phase = Phase.ENDING;
    unread.clear();
  }

  void endWith(Consumer<ToNode> lastWords) {
    if (phase != Phase.CLOSED) {
      lastWords.accept(outbox.now());
      close();
    }
  }

  private void disconnect(@Nullable String reason) {
    if (phase != Phase.CLOSED) {
      notices.warn("Disconnected {}: {}", admitted == null ? "a node" : admitted.member, reason);
      close();
    }
  }

  public void close() {
    if (phase == Phase.CLOSED) {
      return;
    }
    phase = Phase.CLOSED;
    unread.clear();
    outbox.send();
    connection.close();
    if (admitted != null && active == currentActive.get()) {
      active().admissions.disconnected(admitted);
    }
  }

  @Override
  public void ping() {
    // A connection with no room has plenty on its way to show that this server is alive.
    if (phase != Phase.CHECKING_IN && outbox.hasRoom()) {
      outbox.now().pong();
    }
  }

  @Override
  public void complain() {
    complaintLeftNanos = COMPLAINT_NANOS;
  }

  public boolean hasComplainedLately() {
    return complaintLeftNanos > 0;
  }

  @Override
  public void checkIn(CheckIn checkIn) {
    expect(phase == Phase.QUIET, "a second check-in");
    active = currentActive.get();
    if (active == null || checkIn.view() != active.view()) {
      endWith(node -> node.role(role.get()));
      return;
    }
    phase = Phase.CHECKING_IN;
    admitted = active.admissions.checkIn(this, checkIn);
  }

  @Override
  public void claim(long lock, Mode mode, long token) {
    NodeLocks claimant = checkedInNode().locks;
    if (phase == Phase.CHECKING_IN) {
      expect(mode != Mode.NONE && token >= 0 && token <= Grant.MAX_TOKEN, "a claim of no grant");
      active().locks.claim(claimant, own().check(lock), mode, token);
    } else {
      expect(mode == Mode.WRITE && token == 0, "a claim");
      active().locks.claimNew(claimant, own().check(lock));
    }
  }

  @Override
  public void checkedIn() {
    expect(phase == Phase.CHECKING_IN, "the end of a check-in");
    phase = Phase.AWAITING_WELCOME;
    active().admissions.checkedIn(this, checkedInNode());
  }

  @Override
  public void batch(long number, long confirmed, Premises premises, Input changes) {
    BatchLogger.Sent sent = sent(number, confirmed, premises, changes);
    active().batches.batch(sent, checkedInNode().batches);
  }

  @Override
  public void part(long number, long confirmed, Part part, Premises premises, Input changes) {
    BatchLogger.Sent sent = sent(number, confirmed, premises, changes);
    active().batches.part(sent, part, checkedInNode().batches);
  }

  private BatchLogger.Sent sent(long number, long confirmed, Premises premises, Input changes) {
    expect(confirmed >= 0 && confirmed < number, "a confirmation");
    for (long dependency : premises.dependencies()) {
      expect(dependency > confirmed && dependency < number, "a dependency");
    }
    long incarnation = checkedInNode().member.incarnation;
    return new BatchLogger.Sent(incarnation, number, confirmed, premises, changes);
  }

  @Override
  public void outcome(long number, long stamp) {
    AdmittedNode writer = checkedInNode();
    expect(stamp >= 0, "an outcome");
    PartId id = new PartId(writer.member.incarnation, number);
    active().batches.outcome(id, stamp, writer.batches);
    active().calls.outcomeHeard(id, stamp);
    if (phase == Phase.WELCOMED && stamp != Part.ABORTED) {
      stream().reach(stamp); // Its writer's next read needs this stamp.
    }
  }

  @Override
  public void acquire(long lock, Mode mode, List<Want> wants) {
    expect(mode != Mode.NONE, "a request for no mode");
    stream().checkBacklog();
    active().locks.acquire(checkedInNode().locks, own().check(lock), mode, own().check(wants));
  }

  @Override
  public void guess(long bucket) {
    expect(Ids.isBucket(bucket), "a guess at no bucket");
    stream().checkBacklog();
    long value = active().copies.valueIn(bucket);
    if (value != 0) {
      active().locks.guess(checkedInNode().locks, value);
    }
  }

  @Override
  public void partlySaved(long lock, String site) {
    expect(site.length() <= Limits.CALL_SITE_CHARS, "so long a call site");
    checkedInNode().unfinished.note(lock, site);
  }

  @Override
  public void withdraw(long lock) {
    NodeLocks waiter = welcomedNode().locks;
    active().locks.withdraw(waiter, lock);
  }

  @Override
  public void lend(long lock, List<Want> wants) {
    stream().checkBacklog();
    active().locks.lend(checkedInNode().locks, lock, own().check(wants));
  }

  @Override
  public void giveBack(long lock, long token, Mode keep, long afterBatch, long stamp) {
    NodeLocks holder = welcomedNode().locks;
    active().locks.giveBack(holder, lock, token, keep, afterBatch, stamp);
  }

  @Override
  public void call(long lock, long number, Origin origin, Input parcel) {
    MemberNode caller = welcomedNode().member;
    active().calls.call(caller, lock, number, origin, parcel);
  }

  @Override
  public void offer(long lock, long number, List<Want> wants, Shipment shipment, Input parcel) {
    stream().checkBacklog();
    AdmittedNode caller = checkedInNode();
    expect(caller.batches.hasLogged(shipment.afterBatch()), "an offer ahead of its creations");
    if (!active().calls.isHot(caller.member, lock)) {
      // The grant that follows takes this along, so the thread wakes once.
      (caller.locks.mode(lock) == Mode.WRITE ? outbox.now() : outbox.soon()).queued(number);
      active().locks.acquire(caller.locks, own().check(lock), Mode.WRITE, own().check(wants));
    } else {
      boolean waits = !caller.batches.hasSaved(shipment.afterBatch());
      active().calls.ship(caller.member, lock, number, shipment, parcel, waits);
    }
  }

  @Override
  public void reply(long caller, long number, long stamp, Input parcel) {
    NodeStream holder = stream();
    active().calls.reply(holder, caller, number, stamp, parcel);
  }

  @Override
  public void decline(long caller, long number) {
    welcomedNode();
    active().calls.decline(caller, number);
  }

  @Override
  public void confirmCalls(long through, long[] open) {
    MemberNode caller = welcomedNode().member;
    active().calls.confirm(caller, through, open);
  }

  @Override
  public void seen(long stamp) {
    checkedInNode();
    active().clock.seen(stamp);
  }

  @Override
  public void reach(long stamp) {
    seen(stamp);
    stream().reach(stamp);
  }

  @Override
  public void fetch(List<Want> wants) {
    stream().checkBacklog();
    active().copies.fetch(stream(), own().check(wants));
  }

  @Override
  public void await(long id) {
    NodeCopies node = copies();
    active().copies.await(node, id);
  }

  @Override
  public void subscribe(long id, int changes) {
    NodeCopies node = copies();
    active().copies.subscribe(node, id, changes);
  }

  @Override
  public void drop(long[] ids) {
    NodeCopies node = copies();
    active().copies.drop(node, ids);
  }

  @Override
  public void scan(long request, long map, long afterBucket, int limit) {
    stream().checkBacklog();
    active().copies.scan(copies(), request, map, afterBucket, limit);
  }

  @Override
  public void probe(long lock, int number) {
    NodeLocks asker = welcomedNode().locks;
    active().locks.probe(asker, lock, number);
  }

  @Override
  public void busy(long lock, long ticket) {
    welcomedNode();
    active().locks.busy(lock, ticket);
  }

  @Override
  public void openMoment(long moment) {
    NodeStream stream = stream();
    active().moments.openSnapshot(stream, moment);
  }

  @Override
  public void fixMoment(long moment, long stamp) {
    NodeStream stream = stream();
    active().snapshots.fix(stream, moment, stamp);
  }

  @Override
  public void closeMoment(long moment) {
    NodeStream stream = stream();
    active().snapshots.close(stream, moment);
  }

  @Override
  public void fetchAt(long moment, long stamp, long[] ids) {
    NodeStream stream = stream();
    stream.checkBacklog();
    active().moments.fetchAt(stream, moment, stamp, own().check(ids));
  }

  @Override
  public void scanAt(long moment, long stamp, long request, long map, long afterBucket, int limit) {
    NodeStream stream = stream();
    stream.checkBacklog();
    active().moments.scanAt(stream, moment, stamp, request, map, afterBucket, limit);
  }

  @Override
  public void holds(long cycle, long[] ids, boolean more) {
    MemberNode holder = welcomedNode().member;
    active().collector.holds(holder, cycle, ids, more);
  }

  @Override
  public void revalidate(long[] ids) {
    NodeStream stream = stream();
    stream.outbox.now().collected(active().collector.revalidate(ids));
  }

  @Override
  public void inspected(long ticket, Input report) {
    MemberNode reporter = welcomedNode().member;
    active().survey.answered(reporter, ticket, report);
  }

  /** One renewal waits for the log at a time. Of those that arrive meanwhile, the last is next. */
  @Override
  public void renew(long sentAt) {
    NodeStream stream = stream();
    if (renewing) {
      nextRenewal = sentAt;
      return;
    }
    renewing = true;
    active().log.afterConfirmation(() -> answerRenewal(stream, sentAt));
  }

  private void answerRenewal(NodeStream stream, long sentAt) {
    if (phase != Phase.WELCOMED) {
      return;
    }
    stream.afterThrough().renewed(sentAt);
    renewing = false;
    Long next = nextRenewal;
    nextRenewal = null;
    if (next != null) {
      renew(next);
    }
  }

  @Override
  public void leave() {
    AdmittedNode leaver = welcomedNode();
    active().admissions.expire(leaver, "left");
  }

  private Ownership own() {
    return active().own;
  }

  private ActiveView active() {
    return Objects.requireNonNull(active);
  }

  private AdmittedNode checkedInNode() {
    expect(phase != Phase.QUIET, "work before a check-in");
    return Objects.requireNonNull(admitted);
  }

  private AdmittedNode welcomedNode() {
    expect(phase != Phase.CHECKING_IN, "other work within a check-in");
    return checkedInNode();
  }

  private NodeStream stream() {
    return Objects.requireNonNull(welcomedNode().member.stream());
  }

  private NodeCopies copies() {
    NodeStream stream = stream();
    return active().copies.of(stream);
  }

  private static void expect(boolean inPlace, String message) {
    if (!inPlace) {
      throw new MalformedException(message + " is out of place");
    }
  }
}
