package io.oneheap.stripe.locks;

import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Release;
import io.oneheap.stripe.listing.Blanket;
import io.oneheap.stripe.listing.HolderList;
import io.oneheap.stripe.listing.ListChanges;
import io.oneheap.stripe.listing.Listing;
import io.oneheap.stripe.locks.NodeReservations.Stage;
import io.oneheap.stripe.locks.NodeReservations.Unsaved;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.member.MemberNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link HolderList} during one view, so that every server which could be elected knows
 * of a grant before it leaves. It is the front's.
 *
 * <p>Three things keep that from delaying grants. A node is listed as it joins a queue, while the
 * holder is being recalled. It is struck off only when it has not used the lock for a whole period,
 * so nodes that take turns are listed once. And one that takes many free locks gets a {@link
 * Blanket}, as does one that has just joined.
 */
public final class Reservations {
  private static final Logger LOG = LoggerFactory.getLogger(Reservations.class);

  private static final long PERIOD_NANOS = 500_000_000;

  /** Nodes' periods end in so many turns. */
  private static final int TURNS = 100;

  /** Entries that no grant waits for are gathered for so long, or up to so many bytes. */
  private static final long GATHER_NANOS = 50_000_000;

  private static final int GATHER_BYTES = 1 << 16;
  private static final int DUE_PER_TICK = 1024;

  /** After a failover every node's entries are compared with its grants, at about this pace. */
  private static final int REVIEWED_PER_TICK = 2048;

  private record Entry(NodeReservations node, long lock) {}

  /** Hears of a lock whose grant no longer waits for an entry. */
  LongConsumer onHeld = lock -> {};

  private final long view;
  private final HolderList list;
  private final Appender log;
  private final IntSupplier level;

  /** Whether the list names every grant of the earlier views. */
  private final boolean inherits;

  // The next record.
  private final Output bytes = new Output();
  private ListChanges changes = new ListChanges(bytes);
  private List<Entry> entries = new ArrayList<>();
  private boolean doubts;
  private long gatheredNanos;

  // How many of this view's records here are logged, asked about, and known to be held.
  private long logged;
  private long asked;
  private long held;

  // The locks whose grants wait for the latest question, and for the next.
  private LongArrayList awaitAnswer = new LongArrayList();
  private LongArrayList awaitQuestion = new LongArrayList();

  /** Whether a grant has come to wait for nothing but its entry, since the last flush. */
  private boolean isUrgent;

  private long reviewDebt;
  private int toldExact;

  public Reservations(long view, HolderList list, Appender log, IntSupplier level) {
    this.view = view;
    this.list = list;
    this.log = log;
    this.level = level;
    this.inherits = isWhole(list, log.intactView());
    this.doubts = !inherits;
    if (isOn()) {
      append(); // It is saved before any node is welcomed.
    }
  }

  /** A view that did not write the list may have died before it could log its doubt. */
  private static boolean isWhole(HolderList list, long intactView) {
    return intactView >= 0 && list.isWrittenBy(intactView);
  }

  private boolean isOn() {
    return level.getAsInt() >= Release.THIRD_LEVEL;
  }

  /** Returns what the saved records say of a node. */
  Listing of(NodeLocks node) {
    return list.of(node.member.incarnation);
  }

  NodeReservations add(MemberNode member) {
    return new NodeReservations(
        inherits ? list.of(member.incarnation).blanket() : Blanket.ALL,
        PERIOD_NANOS + member.number % TURNS * PERIOD_NANOS / TURNS);
  }

  /**
   * Lists a node for a lock, unless it is. Returns whether the grant may leave. If not, {@link
   * #onHeld} will hear of the lock.
   *
   * @param isFree whether the grant waits for nothing else
   */
  boolean reserve(NodeLocks node, long lock, Mode mode, boolean isFree) {
    NodeReservations own = node.reservations;
    Listing saved = of(node);
    boolean isCovered = own.blanket.covers(lock, mode) && saved.blanket().covers(lock, mode);
    if (isCovered && own.stage != Stage.LISTED) {
      return true;
    }
    if (!own.unsaved.containsKey(lock) && saved.hasEntry(lock, mode)) {
      return true;
    }
    Unsaved last = own.unsaved.get(lock);
    if (last == null || !last.mode().covers(mode)) {
      last = write(node, lock, mode);
      if (isFree && own.isOnStreak(lock, mode) && !own.blanket.covers(lock, mode)) {
        changeBlanket(node, own.blanket.with(lock, mode));
      }
    }
    if (isCovered || last.record() <= held) {
      return true;
    }
    (last.record() <= asked ? awaitAnswer : awaitQuestion).add(lock);
    isUrgent |= isFree;
    return false;
  }

  /**
   * Lists a node for a lock that it has given itself, ahead of the batch that shares the object.
   */
  public void claimedNew(NodeLocks node, long lock) {
    NodeReservations own = node.reservations;
    boolean isCovered = own.blanket.covers(lock, Mode.WRITE);
    if ((!isCovered || own.stage == Stage.LISTED) && lastEntry(node, lock) != Mode.WRITE) {
      write(node, lock, Mode.WRITE);
    }
    if (!isCovered && bytes.size() > 0) {
      append();
    }
  }

  /** The node has lost some of a grant, or its place in a queue. */
  void left(NodeLocks node, long lock) {
    if (node.reservations.stage == Stage.LISTED && node.member.isLive()) {
      node.reservations.left(lock);
    }
  }

  /** The node is welcomed, so this view knows all its grants. */
  void declared(NodeLocks node) {
    if (node.reservations.stage == Stage.UNDECLARED) {
      node.reservations.stage = Stage.DECLARED;
    }
  }

  /** Logs that each node may hold anything, until it has next checked in. */
  public void doubt(Holders holders) {
    if (isOn()) {
      append();
      doubts = true;
      append();
    }
    for (NodeLocks node : holders.nodes()) {
      node.reservations.stage = Stage.UNDECLARED;
      node.reservations.blanket = Blanket.ALL;
      node.reservations.due.clear();
    }
  }

  private Mode lastEntry(NodeLocks node, long lock) {
    Unsaved last = node.reservations.unsaved.get(lock);
    return last == null ? of(node).entry(lock) : last.mode();
  }

  private Unsaved write(NodeLocks node, long lock, Mode mode) {
    Unsaved entry = new Unsaved(mode, logged + 1);
    node.reservations.unsaved.put(lock, entry);
    entries.add(new Entry(node.reservations, lock));
    changes.entry(node.member.incarnation, lock, mode);
    if (bytes.size() >= GATHER_BYTES) {
      append();
    }
    return entry;
  }

  /**
   * One change is under way at a time, so a mode that both blankets cover is covered throughout.
   */
  private void changeBlanket(NodeLocks node, Blanket next) {
    Blanket last = node.reservations.blanket;
    if (last.equals(of(node).blanket()) && !last.equals(next)) {
      node.reservations.blanket = next;
      changes.blanket(node.member.incarnation, next);
      append();
    }
  }

  private void append() {
    long number = ++logged;
    List<Entry> written = entries;
    log.appendForBack(
        out -> HolderList.write(out, view, doubts, bytes.toInput()), () -> saved(number, written));
    bytes.clear();
    changes = new ListChanges(bytes);
    entries = new ArrayList<>();
    doubts = false;
    gatheredNanos = 0;
  }

  private void saved(long record, List<Entry> written) {
    for (Entry entry : written) {
      Unsaved last = entry.node().unsaved.remove(entry.lock());
      if (last != null && last.record() != record) {
        entry.node().unsaved.put(entry.lock(), last);
      }
    }
  }

  /**
   * Logs the entries that grants wait for, and asks a mirror about them. Returns whether the log
   * needs a flush. While a grant still waits for a recall, its entry is worth no extra block.
   */
  public boolean flush() {
    boolean needsFlush = isUrgent || !awaitQuestion.isEmpty();
    if (!awaitQuestion.isEmpty()) {
      ask();
    }
    if (isUrgent) {
      isUrgent = false;
      log.hurryHeld();
    }
    return needsFlush;
  }

  private void ask() {
    if (bytes.size() > 0) {
      append();
    }
    long record = logged;
    LongArrayList locks = awaitQuestion;
    asked = record;
    awaitAnswer = locks;
    awaitQuestion = new LongArrayList();
    log.afterHeldUnhurried(
        () -> {
          held = record;
          locks.forEach(onHeld);
          locks.clear();
        });
  }

  void tick(long elapsedNanos, Collection<NodeLocks> nodes) {
    if (!isOn()) {
      return;
    }
    reviewDebt = Math.max(0, reviewDebt - REVIEWED_PER_TICK);
    int exact = 0;
    int live = 0;
    for (NodeLocks node : nodes) {
      if (node.member.isLive()) {
        node.reservations.periodLeftNanos -= elapsedNanos;
        if (node.reservations.periodLeftNanos <= 0) {
          endPeriod(node);
        }
        relistSome(node);
        live++;
        exact += node.reservations.stage == Stage.LISTED && isExact(node) ? 1 : 0;
      }
    }
    gatheredNanos += bytes.size() > 0 ? elapsedNanos : 0;
    if (gatheredNanos >= GATHER_NANOS) {
      append();
    }
    if (exact == live && exact > toldExact) {
      toldExact = exact;
      LOG.info("The log says which locks each of {} nodes may hold", exact);
    }
  }

  private boolean isExact(NodeLocks node) {
    return of(node).blanket().equals(Blanket.NONE);
  }

  private void endPeriod(NodeLocks node) {
    NodeReservations own = node.reservations;
    own.periodLeftNanos = PERIOD_NANOS;
    boolean hasAllEntries = own.stage == Stage.LISTED && own.due.isEmpty();
    Blanket needed = own.endPeriod();
    if (hasAllEntries) {
      changeBlanket(node, needed);
    } else if (own.stage == Stage.DECLARED && reviewDebt < REVIEWED_PER_TICK) {
      own.stage = Stage.LISTED;
      own.due.addElements(own.due.size(), node.grants.ids());
      own.due.addAll(own.unsaved.keySet());
      of(node).addLocksTo(own.due);
      reviewDebt += own.due.size();
    }
  }

  /** Each batch that a return rode behind is already in the log, so a strike follows it. */
  private void relistSome(NodeLocks node) {
    LongArrayList due = node.reservations.due;
    for (int left = DUE_PER_TICK + due.size() / TURNS; left > 0 && !due.isEmpty(); left--) {
      long lock = due.popLong();
      LockRequest request = node.requests.get(lock);
      Mode granted = node.mode(lock);
      Mode needed = request == null || granted.covers(request.mode) ? granted : request.mode;
      if (needed != lastEntry(node, lock)) {
        write(node, lock, needed);
      }
    }
    if (due.isEmpty()) {
      due.trim(DUE_PER_TICK);
    }
  }
}
