package io.oneheap.server;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Want;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Role;
import io.oneheap.protocol.message.ToNode;
import io.oneheap.protocol.message.ToStripe;
import io.oneheap.protocol.message.ToStripeCodec;
import io.oneheap.protocol.net.Connection;
import io.oneheap.server.Outboxes.Outbox;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection from a node. It reads the node's messages, checks that each is in its place, and
 * passes it to the {@link Active}.
 */
final class NodeSession implements ToStripe {
  /** What may arrive between a check-in and its welcome: a full window, and as much again. */
  private static final long MAX_UNREAD_BYTES = 2L * (Limits.WINDOW_BYTES + Limits.FRAME_BYTES);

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
  private final Notices notices;
  private final Supplier<Role> role;
  private final Supplier<@Nullable Active> currentActive;
  private final ArrayDeque<Input> unread = new ArrayDeque<>();
  private long unreadBytes;
  private Phase phase = Phase.QUIET;
  private @Nullable Active active;
  private @Nullable Member member;
  private boolean renewing;
  private @Nullable Long nextRenewal;

  NodeSession(
      Connection connection,
      Outboxes outboxes,
      Notices notices,
      Supplier<Role> role,
      Supplier<@Nullable Active> currentActive) {
    this.connection = connection;
    this.outbox = outboxes.open(connection, () -> disconnect("it does not read what it is sent"));
    this.notices = notices;
    this.role = role;
    this.currentActive = currentActive;
  }

  Outbox outbox() {
    return outbox;
  }

  void received(byte[] frame) {
    if (phase == Phase.ENDING || phase == Phase.CLOSED) {
      return;
    }
    if (member != null) {
      member.silence.heard();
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
      if (phase == Phase.CHECKING_IN && member != null) {
        // It would repeat this on every connection, keeping its locks and holding up a new view.
        active().expire(member, "cannot check in, and has expired");
      }
      disconnect(e.getMessage());
    }
  }

  /** Tells the node of a new role. A connection checks in with one view, and ends with it. */
  void roleChanged(Role changed) {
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
      notices.warn("Disconnected {}: {}", member == null ? "a node" : member, reason);
      close();
    }
  }

  void close() {
    if (phase == Phase.CLOSED) {
      return;
    }
    phase = Phase.CLOSED;
    unread.clear();
    outbox.send();
    connection.close();
    if (member != null && active == currentActive.get()) {
      active().disconnected(member);
    }
  }

  @Override
  public void ping() {
    // A connection with no room has plenty on its way to show that this server is alive.
    if (phase != Phase.CHECKING_IN && outbox.hasRoom()) {
      outbox.now().role(role.get());
    }
  }

  @Override
  public void checkIn(CheckIn checkIn) {
    expect(phase == Phase.QUIET, "a second check-in");
    active = currentActive.get();
    if (active == null || checkIn.view() != active.view) {
      endWith(node -> node.role(role.get()));
      return;
    }
    phase = Phase.CHECKING_IN;
    member = active.checkIn(this, checkIn);
  }

  @Override
  public void claim(long lock, Mode mode, long token) {
    Member claimant = checkedInMember();
    if (phase == Phase.CHECKING_IN) {
      expect(mode != Mode.NONE && token >= 0 && token <= Grant.MAX_TOKEN, "a claim of no grant");
      active().locks.claim(claimant, lock, mode, token);
    } else {
      expect(mode == Mode.WRITE && token == 0, "a claim");
      active().locks.claimNew(claimant, lock);
    }
  }

  @Override
  public void checkedIn() {
    expect(phase == Phase.CHECKING_IN, "the end of a check-in");
    phase = Phase.AWAITING_WELCOME;
    active().checkedIn(this, checkedInMember());
  }

  @Override
  public void batch(long number, long confirmed, Premises premises, Input changes) {
    expect(confirmed >= 0 && confirmed < number, "a confirmation");
    for (long dependency : premises.dependencies()) {
      expect(dependency > confirmed && dependency < number, "a dependency");
    }
    Member sender = checkedInMember();
    active().batch(sender, number, confirmed, premises, changes);
  }

  @Override
  public void acquire(long lock, Mode mode, List<Want> wants) {
    expect(mode != Mode.NONE, "a request for no mode");
    feed().checkBacklog();
    active().locks.acquire(checkedInMember(), lock, mode, wants);
  }

  @Override
  public void partlySaved(long lock, String site) {
    expect(site.length() <= Limits.CALL_SITE_CHARS, "so long a call site");
    checkedInMember().partlySaved.note(lock, site);
  }

  @Override
  public void withdraw(long lock) {
    Member waiter = welcomedMember();
    active().locks.withdraw(waiter, lock);
  }

  @Override
  public void lend(long lock, List<Want> wants) {
    feed().checkBacklog();
    active().locks.lend(checkedInMember(), lock, wants);
  }

  @Override
  public void giveBack(long lock, long token, Mode keep, long afterBatch) {
    Member holder = welcomedMember();
    active().locks.giveBack(holder, lock, token, keep, afterBatch);
  }

  @Override
  public void call(long lock, long number, Input parcel) {
    Member caller = welcomedMember();
    active().calls.call(caller, lock, number, parcel);
  }

  @Override
  public void decline(long caller, long number) {
    welcomedMember();
    active().calls.decline(caller, number);
  }

  @Override
  public void confirmCalls(long through, long[] open) {
    Member caller = welcomedMember();
    active().calls.confirm(caller, through, open);
  }

  @Override
  public void fetch(List<Want> wants) {
    feed().checkBacklog();
    feed().fetch(wants);
  }

  @Override
  public void await(long id) {
    Feed feed = feed();
    active().copies.await(feed, id);
  }

  @Override
  public void subscribe(long id, int changes) {
    Feed feed = feed();
    active().copies.subscribe(feed, id, changes);
  }

  @Override
  public void drop(long[] ids) {
    Feed feed = feed();
    active().copies.drop(feed, ids);
  }

  @Override
  public void scan(long request, long map, long afterBucket, int limit) {
    feed().checkBacklog();
    feed().scan(request, map, afterBucket, limit);
  }

  @Override
  public void probe(long lock, int number) {
    Member asker = welcomedMember();
    active().locks.probe(asker, lock, number);
  }

  @Override
  public void busy(long lock, long ticket) {
    welcomedMember();
    active().locks.busy(lock, ticket);
  }

  @Override
  public void openMoment(long moment) {
    feed().afterThrough().momentOpened(moment);
  }

  @Override
  public void fetchAt(long moment, long stamp, long[] ids) {
    Feed feed = feed();
    feed.checkBacklog();
    Moments moments = active().moments;
    for (long id : ids) {
      feed.submit(() -> moments.answer(feed, moment, stamp, id));
    }
  }

  @Override
  public void scanAt(long moment, long stamp, long request, long map, long afterBucket, int limit) {
    Feed feed = feed();
    feed.checkBacklog();
    Moments moments = active().moments;
    feed.submit(() -> moments.page(feed, moment, stamp, request, map, afterBucket, limit));
  }

  @Override
  public void holds(long[] ids, boolean more) {
    Member holder = welcomedMember();
    active().collector.reports.holds(holder, ids, more);
  }

  @Override
  public void inspected(long ticket, Input report) {
    Member reporter = welcomedMember();
    active().canvass.answered(reporter, ticket, report);
  }

  /** One renewal waits for the log at a time. Of those that arrive meanwhile, the last is next. */
  @Override
  public void renew(long sentAt) {
    Feed feed = feed();
    if (renewing) {
      nextRenewal = sentAt;
      return;
    }
    renewing = true;
    active().log.afterConfirmation(() -> answerRenewal(feed, sentAt));
  }

  private void answerRenewal(Feed feed, long sentAt) {
    if (phase != Phase.WELCOMED) {
      return;
    }
    feed.afterThrough().renewed(sentAt);
    renewing = false;
    Long next = nextRenewal;
    nextRenewal = null;
    if (next != null) {
      renew(next);
    }
  }

  @Override
  public void leave() {
    Member leaver = welcomedMember();
    active().expire(leaver, "left");
  }

  private Active active() {
    return Objects.requireNonNull(active);
  }

  private Member checkedInMember() {
    expect(phase != Phase.QUIET, "work before a check-in");
    return Objects.requireNonNull(member);
  }

  private Member welcomedMember() {
    expect(phase != Phase.CHECKING_IN, "other work within a check-in");
    return checkedInMember();
  }

  private Feed feed() {
    return Objects.requireNonNull(welcomedMember().feed);
  }

  private static void expect(boolean inPlace, String message) {
    if (!inPlace) {
      throw new MalformedException(message + " is out of place");
    }
  }
}
