package io.oneheap.stripe.delegation;

import io.oneheap.stripe.delegation.OpenCall.State;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The open calls on one lock. They wait here, in order, and its holder has a <i>window</i> of them:
 * what it answers in about half a second. So however long the line gets, no call grows stale on the
 * holder, and the lock can leave that soon. It is the front's.
 *
 * <p>A busy line has a <i>home</i>: its calls keep going to the same node while others take the
 * lock for sections of their own, and that node asks for the lock back. It has compiled the
 * sections and initialised their classes, which takes a new holder many seconds.
 */
final class CallLine {
  /** Each answer adds one to this, so a new line's window doubles with each run. */
  private static final int MIN_WINDOW = 128;

  /** Enough for a run that is being saved, one that is filling, and the calls on their way. */
  private static final int MAX_WINDOW = 2048;

  /** The share of {@link #recentAnswers} that a sweep leaves. */
  private static final double FADING = 0.75;

  /** If no call is answered for this long, those in line go back to their callers. */
  private static final long STALLED_NANOS = 1_000_000_000;

  /** A line is kept for this long after its last call, whose caller may come again. */
  private static final long KEPT_NANOS = 2_000_000_000;

  /** A holder's failures are forgotten after this long without one. */
  private static final long FAILURE_NANOS = 3_000_000_000L;

  /**
   * A line is busy with a window of open and recent calls, and this many more for each recent
   * visit. The lock's way home is then a small part of its work.
   */
  private static final int CALLS_PER_VISIT = 16;

  /** After this many visits in a row, the home passes the other nodes that await the lock. */
  private static final int VISITS_IN_A_ROW = 3;

  /** A node that is passed calls, for as long as no other is. */
  static final class Holder {
    final NodeStream stream;
    private int open;
    private long passed;

    // The latest of its calls that it has answered, and when it last answered any.
    private long answeredPlace;
    private long answeredNanos = -1;

    // The calls that it had been passed at its first failure, and when it last failed.
    private long passedAtFailure;
    private long failedNanos;
    private boolean keepsFailing;

    private long passedAtTimeOut;
    private long passedAtLack;

    Holder(NodeStream stream) {
      this.stream = stream;
    }
  }

  final long lock;
  final CallRoom.Share room;

  /** Whether its router looks at it on every tick. */
  boolean isWatched;

  /** If no node has the lock: the caller that was lately sent to get it. */
  @Nullable MemberNode fetcher;

  // Calls that were declined and have come again go first. Both queues may hold closed calls.
  private final ArrayDeque<OpenCall> again = new ArrayDeque<>(0);
  private final ArrayDeque<OpenCall> fresh = new ArrayDeque<>(2);

  /** By member: how many of its calls were declined, and have yet to come again. */
  private final Int2IntOpenHashMap declined = new Int2IntOpenHashMap(0);

  /** The connections of the nodes that are to be passed the calls once they get the lock. */
  private final IntSet heirs = new IntOpenHashSet(0);

  private final OpenCalls calls;
  private @Nullable Holder holder;
  private int open;
  private int recentAnswers;
  private int recentVisits;
  private int visitsInRow;
  private long answeredNanos;
  private long closedNanos;

  CallLine(long lock, OpenCalls calls, CallRoom room, long nowNanos) {
    this.lock = lock;
    this.calls = calls;
    this.room = room.new Share();
    this.closedNanos = nowNanos;
  }

  int openCalls() {
    return open;
  }

  /** Takes in a new call, with its arguments. */
  void open(OpenCall call, long nowNanos) {
    open++;
    room.take(call.bytes);
    enter(call, State.CREATING, nowNanos);
  }

  /** Takes in a new call for whose arguments there is no room. */
  void park(OpenCall call, long nowNanos) {
    open++;
    room.park(call, comesAgain(call));
    enter(call, State.PARKED, nowNanos);
  }

  /** Returns whether a caller's next call stands for one that was declined. */
  boolean awaitsAgain(MemberNode caller) {
    return !declined.isEmpty() && declined.containsKey(caller.number);
  }

  void add(OpenCall call, long nowNanos) {
    (comesAgain(call) ? again : fresh).add(call);
    enter(call, State.QUEUED, nowNanos);
  }

  private boolean comesAgain(OpenCall call) {
    boolean isAgain = awaitsAgain(call.caller);
    if (isAgain && declined.addTo(call.caller.number, -1) == 1) {
      declined.remove(call.caller.number);
    }
    return isAgain;
  }

  /** Returns whether nothing can become due until a call comes or the lock is granted. */
  boolean isAtRest() {
    return first() == null && room.firstParked() == null && !(isDueAtHome() && home() != null);
  }

  /** Returns the call that is next in line. */
  @Nullable OpenCall first() {
    OpenCall first = firstOf(again);
    return first != null ? first : firstOf(fresh);
  }

  private static @Nullable OpenCall firstOf(ArrayDeque<OpenCall> calls) {
    while (!calls.isEmpty() && calls.element().state != State.QUEUED) {
      calls.remove();
    }
    return calls.peek();
  }

  /** Returns the node that is passed the calls wherever the lock is, if there is one. */
  @Nullable NodeStream home() {
    boolean isBusy = open + recentAnswers >= MIN_WINDOW + CALLS_PER_VISIT * recentVisits;
    return isBusy && holder != null ? holder.stream : null;
  }

  /** Notes that a caller is about to take the lock because of a fault of the holder's. */
  void passesTo(MemberNode caller) {
    NodeStream stream = caller.stream();
    if (stream != null) {
      heirs.add(stream.number);
    }
  }

  void grantedTo(NodeStream writer) {
    if (heirs.remove(writer.number)) {
      holderAt(writer);
    }
    boolean isVisit = holder != null && holder.stream != writer;
    recentVisits += isVisit ? 1 : 0;
    visitsInRow = isVisit ? visitsInRow + 1 : 0;
  }

  /** Makes the line busy, so that it has a home while its callers are still checking in. */
  void comesHomeTo(NodeStream node) {
    holderAt(node);
    recentAnswers = Math.max(recentAnswers, 2 * MIN_WINDOW);
  }

  boolean isDueAtHome() {
    return visitsInRow >= VISITS_IN_A_ROW;
  }

  void goesHomeNext() {
    visitsInRow = 0;
  }

  void lost(NodeStream stream) {
    heirs.remove(stream.number);
    if (holder != null && holder.stream == stream) {
      holder = null;
    }
  }

  /** Makes a node the one that is passed calls. What an earlier one has left does not count. */
  Holder holderAt(NodeStream stream) {
    if (holder == null || holder.stream != stream) {
      holder = new Holder(stream);
    }
    return holder;
  }

  boolean hasRoomAt(Holder node) {
    return node.open < Math.min(MAX_WINDOW, MIN_WINDOW + recentAnswers)
        && node.stream.outbox.hasRoom();
  }

  void passed(OpenCall call, Holder to, long nowNanos) {
    enter(call, State.PASSED, nowNanos);
    call.holder = to;
    call.place = ++to.passed;
    to.open++;
  }

  /** Changes a call's state, which frees any place that it had in a window. */
  void enter(OpenCall call, State state, long nowNanos) {
    if (call.state == State.PASSED && call.holder != null) {
      call.holder.open--;
    }
    if (state == State.CLOSED) {
      open--;
      closedNanos = nowNanos;
      room.give(call.state == State.PARKED ? 0 : call.bytes);
    }
    calls.changeState(call, state, nowNanos);
  }

  void answered(OpenCall call, long nowNanos) {
    Holder by = call.holder;
    if (call.state == State.PASSED && by != null) {
      recentAnswers++;
      answeredNanos = nowNanos;
      by.answeredNanos = nowNanos;
      by.answeredPlace = Math.max(by.answeredPlace, call.place);
    }
  }

  void declined(OpenCall call) {
    declined.addTo(call.caller.number, 1);
  }

  /**
   * Hears that a node has handed a call back. It has failed the call unless it was busy with
   * earlier ones. It keeps failing if it also fails a call that came after that.
   */
  void handedBack(OpenCall call, Holder by, long nowNanos) {
    if (by.answeredNanos > call.sinceNanos && by.answeredPlace < call.place) {
      return;
    } else if (by.passedAtFailure == 0 || nowNanos - by.failedNanos > FAILURE_NANOS) {
      by.passedAtFailure = by.passed;
    }
    by.failedNanos = nowNanos;
    by.keepsFailing = call.place > by.passedAtFailure;
  }

  /** Returns true, once, if the lock had better go from its holder to this caller. */
  boolean movesTo(MemberNode caller, NodeStream from) {
    Holder present = holder;
    if (present == null
        || !present.keepsFailing
        || present.stream != from
        || caller.stream() == from
        || !awaitsAgain(caller)) {
      return false;
    }
    present.keepsFailing = false;
    present.passedAtFailure = present.passed;
    return true;
  }

  /** Returns whether a call that has timed out is the first of its window to do so. */
  boolean isFirstToTimeOut(OpenCall call) {
    Holder by = call.holder;
    if (by == null || call.place <= by.passedAtTimeOut) {
      return false;
    }
    by.passedAtTimeOut = by.passed;
    return true;
  }

  /**
   * Returns whether a call is the first of its window whose code or class the holder lacks. Its
   * caller takes the lock, and can then serve the others. If all did, the lock would visit each.
   */
  boolean isFirstToMeetLack(OpenCall call, Holder by) {
    if (call.place <= by.passedAtLack) {
      return false;
    }
    by.passedAtLack = by.passed;
    return true;
  }

  /** Returns whether a call in line has seen no answer for a long time. */
  boolean isStalledFor(OpenCall call, long nowNanos) {
    return nowNanos - Math.max(call.sinceNanos, answeredNanos) >= STALLED_NANOS;
  }

  /** Lets the past fade, and returns whether the line is still of use. */
  boolean sweep(long nowNanos) {
    fetcher = null;
    recentAnswers = (int) (recentAnswers * FADING);
    recentVisits = (int) (recentVisits * FADING);
    return room.dropOldPromises(nowNanos) || open > 0 || nowNanos - closedNanos < KEPT_NANOS;
  }
}
