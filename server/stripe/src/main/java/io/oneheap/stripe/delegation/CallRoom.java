package io.oneheap.stripe.delegation;

import io.oneheap.protocol.Invariants;
import io.oneheap.stripe.delegation.OpenCall.State;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the Java heap that open calls take. A line gets more only while it has less than is free,
 * so one crowd takes half, and other locks' calls do not wait for it. It is the front's.
 *
 * <p>A call that finds no room is <i>parked</i>: it keeps its turn, but not its arguments. When its
 * turn comes, room is <i>promised</i> to it and it is handed back, so its caller sends it again.
 */
final class CallRoom {
  /** A caller that has not sent its call again by now may never. */
  private static final long PROMISE_NANOS = 1_000_000_000;

  private long freeBytes;

  CallRoom(long bytes) {
    this.freeBytes = bytes;
  }

  /** What one line has. */
  final class Share {
    /** It may hold closed calls. */
    private final ArrayDeque<OpenCall> parked = new ArrayDeque<>(0);

    /** Those of its calls, and those that are promised. */
    private long bytes;

    private long promisedBytes;
    private int promises;
    private long promisedNanos;

    /** Returns whether a call may keep its arguments. One that comes again has had its turn. */
    boolean admits(boolean isAgain) {
      if (isAgain && promises > 0) {
        long kept = promisedBytes / promises--;
        promisedBytes -= kept;
        give(kept);
      }
      return hasRoom() && (isAgain || firstParked() == null);
    }

    private boolean hasRoom() {
      return bytes < freeBytes;
    }

    void take(long more) {
      bytes += more;
      freeBytes -= more;
    }

    void give(long fewer) {
      Invariants.check(fewer <= bytes, "a line gives back only the room that it has");
      take(-fewer);
    }

    void park(OpenCall call, boolean isAgain) {
      if (isAgain) {
        parked.addFirst(call);
      } else {
        parked.addLast(call);
      }
    }

    @Nullable OpenCall firstParked() {
      while (!parked.isEmpty() && parked.element().state != State.PARKED) {
        parked.remove();
      }
      return parked.peek();
    }

    /** Returns whether there is room for a parked call, and if so keeps that until it is back. */
    boolean promise(OpenCall call, long nowNanos) {
      if (!hasRoom()) {
        return false;
      }
      take(call.bytes);
      promisedBytes += call.bytes;
      promises++;
      promisedNanos = nowNanos;
      return true;
    }

    /** Returns whether any promise is left. */
    boolean dropOldPromises(long nowNanos) {
      if (promises > 0 && nowNanos - promisedNanos >= PROMISE_NANOS) {
        give(promisedBytes);
        promisedBytes = 0;
        promises = 0;
      }
      return promises > 0;
    }
  }
}
