package io.oneheap.server;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Refusal;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.store.ObjectStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A server's work as the active of one view: it takes incarnations from check-in to expiry, logs
 * their batches, and tells them the results. It is built from the saved state when the view starts,
 * and thrown away when the view ends.
 */
final class Active implements SavedState.Observer {
  private static final int MAX_NAME_CHARS = 100;

  final long view;
  final Appender log;
  final Locks locks;
  final Copies copies;
  final Moments moments;
  final Collector collector;
  final Calls calls;
  final Canvass canvass;

  private final SavedState saved;
  private final ServerSettings settings;
  private final Meters meters;
  private final Notices notices;
  private final Tokens tokens;
  private final LeaseLength lease;
  private final Long2ObjectLinkedOpenHashMap<Member> members = new Long2ObjectLinkedOpenHashMap<>();
  private int lastMemberNumber;
  private int awaited;
  private long lastLoggedStamp;

  Active(
      long view,
      Instant now,
      SavedState saved,
      Appender log,
      ServerSettings settings,
      Counters counters,
      Meters meters,
      Notices notices) {
    this.view = view;
    this.saved = saved;
    this.log = log;
    this.settings = settings;
    this.meters = meters;
    this.notices = notices;
    this.tokens =
        new Tokens(era -> log.append(out -> Records.tokenEra(out, era)), now, saved.tokenEra());
    this.lease = new LeaseLength(log, settings.leaseNanos(), saved.leaseNanos());
    this.locks = new Locks(tokens::next, counters, meters);
    this.copies = new Copies(saved);
    this.moments = new Moments(saved, copies);
    this.collector = new Collector(saved, log, members.values(), settings, counters);
    this.calls = new Calls(saved, log, locks, members, settings.garbage().graceNanos());
    this.canvass = new Canvass(view, members.values(), locks);
    this.lastLoggedStamp = saved.lastStamp();
    // Each gets a full lease from now, which outlasts any that an earlier view renewed.
    for (Incarnation inherited : saved.roster().live()) {
      add(inherited.id, inherited.name, inherited.lastBatch()).awaited = true;
      awaited++;
    }
    if (awaited == 0) {
      locks.allCheckedIn();
    }
  }

  /** Returns how many nodes of earlier views have neither checked in nor expired. */
  int awaited() {
    return awaited;
  }

  long lastLoggedStamp() {
    return lastLoggedStamp;
  }

  /** Begins a check-in. Returns null, and sees to the session's end, if it cannot go on. */
  @Nullable Member checkIn(NodeSession session, CheckIn checkIn) {
    Member member = members.get(checkIn.incarnation());
    if (checkIn.highestStamp() > saved.lastStamp()) {
      rejectAsAhead(session, checkIn);
      return null;
    }
    if (member == null && checkIn.joining() && !saved.roster().hasExpired(checkIn.incarnation())) {
      member = join(checkIn);
    }
    if (member == null || member.life != Member.Life.LIVE) {
      session.ignore();
      log.afterConfirmation(() -> session.endWith(node -> tellFate(node, checkIn.incarnation())));
      return null;
    }
    if (checkIn.connection() <= member.highestConnection) {
      session.close();
      return null;
    }
    if (member.session != null) {
      member.session.close();
    }
    member.highestConnection = checkIn.connection();
    member.session = session;
    if (member.evicted) {
      session.ignore();
      return null;
    }
    member.silence.heard();
    member.partlySaved.clear();
    locks.beginCheckIn(member);
    return member;
  }

  /** A deposed active is behind too, but harmlessly; it never gets the confirmation. */
  private void rejectAsAhead(NodeSession session, CheckIn checkIn) {
    String reason =
        ("The stripe has lost saved changes: it is at stamp %d, and this node has seen stamp %d."
                + " Put back the servers' latest data, or restart the node to accept the loss.")
            .formatted(saved.lastStamp(), checkIn.highestStamp());
    session.ignore();
    log.afterConfirmation(
        () -> {
          notices.warn("Rejected {}. {}", printableName(checkIn), reason);
          session.endWith(node -> node.rejected(reason));
        });
  }

  private Member join(CheckIn checkIn) {
    Member member = add(checkIn.incarnation(), printableName(checkIn), 0);
    log.append(out -> Records.join(out, member.incarnation, member.name));
    notices.info("Node {} joined", member);
    return member;
  }

  private static String printableName(CheckIn checkIn) {
    String name = checkIn.name().substring(0, Math.min(checkIn.name().length(), MAX_NAME_CHARS));
    return Notices.printable(name);
  }

  private Member add(long incarnation, String name, long lastBatch) {
    lastMemberNumber = Math.incrementExact(lastMemberNumber);
    Member member = new Member(incarnation, name, lastMemberNumber, lastBatch);
    members.put(incarnation, member);
    locks.add(member);
    return member;
  }

  void checkedIn(NodeSession session, Member member) {
    log.afterConfirmation(
        () -> {
          if (member.session == session && member.life == Member.Life.LIVE) {
            welcome(session, member);
          }
        });
  }

  /** The member's join and every batch that it has sent are saved. */
  private void welcome(NodeSession session, Member member) {
    Incarnation incarnation = saved.roster().live(member.incarnation);
    ToNode node = session.outbox().now();
    incarnation.tellRefusals(node);
    node.welcome(incarnation.lastBatch(), lease.nanos, saved.lastStamp());
    member.feed = copies.open(session.outbox());
    locks.endCheckIn(member);
    stopAwaiting(member);
    session.welcomed();
  }

  private void stopAwaiting(Member member) {
    if (member.awaited) {
      member.awaited = false;
      if (--awaited == 0) {
        locks.allCheckedIn();
      }
    }
  }

  /** The member's connection is gone. Its grants stay until it checks in again or expires. */
  void disconnected(Member member) {
    Feed feed = member.feed;
    member.session = null;
    member.feed = null;
    if (feed != null) {
      copies.close(feed);
      calls.lost(member, feed);
    }
    locks.forgetRequests(member);
  }

  void batch(Member member, long number, long confirmed, Premises premises, Input changes) {
    if (member.hasLogged(number)) {
      return; // A resend. The welcome gives its result.
    }
    ObjectStore.check(changes);
    if (Answers.isRun(changes)) {
      calls.check(changes);
    }
    member.logging(number, confirmed, changes.remaining());
    boolean full = Capacity.isFull(settings, saved.store(), log.unsavedBytes());
    var batch =
        new Records.Batch(
            member.incarnation, number, confirmed, premises, ++lastLoggedStamp, full, changes);
    collector.logging(changes);
    log.append(out -> Records.batch(out, batch));
  }

  @Override
  public void foresee(LongList ids) {
    copies.foresee(ids);
  }

  /** The order matters: invalidations, then the result, then any grant that waited for it. */
  @Override
  public void resultSaved(Records.Batch batch, ObjectStore.Outcome outcome) {
    Member member = Objects.requireNonNull(members.get(batch.incarnation()));
    Feed feed = member.feed;
    Refusal refusal = outcome.refusal();
    copies.changed(batch.changes(), outcome, feed);
    if (feed != null && refusal == null) {
      feed.through = batch.stamp();
      feed.outbox.now().saved(batch.number(), batch.stamp());
    } else if (feed != null && refusal != null) {
      feed.outbox.now().refused(batch.number(), refusal);
      if (!Answers.isRun(batch.changes())) { // A run's callers do the work themselves.
        notices.warn("Refused a batch from {}: {}", member, refusal);
      }
    }
    member.saved(batch.number(), batch.changes().remaining());
    locks.batchSaved(member);
  }

  @Override
  public void answered(long caller, long number, Input parcel) {
    calls.answered(caller, number, parcel);
  }

  @Override
  public void tokenEra(long era) {
    tokens.eraSaved(era);
  }

  @Override
  public void freed(LongList ids) {
    copies.freed(ids);
  }

  void tick(long elapsedNanos) {
    long renewableNanos = log.isStalledAfter(elapsedNanos) ? 0 : elapsedNanos;
    lease.tick(renewableNanos);
    for (Member member : members.values()) {
      if (lease.hasRunOut(member.silence.extend(renewableNanos))
          && member.life == Member.Life.LIVE) {
        collector.reports.lapsing(member);
        meters.leaseExpiries++;
        expire(member, "was silent for a whole lease, and has expired");
      }
    }
    locks.tick();
    copies.tick();
    calls.tick(renewableNanos);
    collector.tick(renewableNanos);
  }

  /**
   * Hears no more from a node. Ending it at once would hand on locks under which it may still be
   * reading, so it expires as any silent node does.
   */
  void evict(long incarnation) {
    Member member = Objects.requireNonNull(members.get(incarnation));
    if (!member.evicted && member.life == Member.Life.LIVE) {
      notices.warn("An operator evicts node {}", member);
      member.evicted = true;
      if (member.session != null) {
        member.session.close();
      }
    }
  }

  /** From here on the member is ignored. It keeps its locks until the record is saved. */
  void expire(Member member, String cause) {
    notices.info("Node {} {}", member, cause);
    member.life = Member.Life.EXPIRING;
    log.append(out -> Records.expiry(out, member.incarnation));
    if (member.session != null) {
      member.session.ignore();
    }
    if (member.feed != null) {
      calls.lost(member, member.feed);
    }
    locks.forgetRequests(member);
  }

  @Override
  public void expired(Incarnation incarnation) {
    Member member = Objects.requireNonNull(members.remove(incarnation.id));
    member.life = Member.Life.EXPIRED;
    if (member.session != null && member.feed != null) {
      member.session.endWith(
          node -> {
            calls.tellAnswers(node, incarnation.id);
            node.expired(incarnation.lastBatch());
          });
    } else if (member.session != null) {
      member.session.endWith(node -> tellFate(node, incarnation.id));
    }
    member.partlySaved.report(member, notices, meters);
    calls.expired(incarnation.id);
    locks.reclaim(member);
    stopAwaiting(member);
  }

  private void tellFate(ToNode node, long id) {
    Incarnation incarnation = saved.roster().expired(id);
    if (incarnation == null) {
      node.expired(ToNode.FORGOTTEN);
    } else {
      incarnation.tellRefusals(node);
      calls.tellAnswers(node, id);
      node.expired(incarnation.lastBatch());
    }
  }
}
