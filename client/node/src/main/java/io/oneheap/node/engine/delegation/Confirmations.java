package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.OutputTurn;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Release;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Tells the stripes which answers they may drop. An answer with log lines is confirmed only once
 * those are printed, since its holder then drops its {@link KeptLines}.
 */
final class Confirmations {
  private static final long INTERVAL_NANOS = 250_000_000;

  /** No holder still waits for an incarnation that expired this long ago. */
  private static final long FORMER_NANOS = 3 * KeptLines.GRACE_NANOS;

  private record Printing(Membership owner, long number, OutputTurn turn) {}

  private record Former(Membership owner, long incarnation, long expiredNanos) {}

  private final Memberships memberships;
  private final Long2ObjectMap<Call> open;
  private final LongSupplier clock;
  private final List<Printing> printing = new ArrayList<>();
  private final List<Former> formers = new ArrayList<>();

  // Sets of stripes: those ever called, those that have answered with lines, and those to tell.
  private long called;
  private long printed;
  private long unconfirmed;

  private long dueNanos;

  /** {@code open} is a view of the calls that have no answer yet, by number. */
  Confirmations(Memberships memberships, Long2ObjectMap<Call> open, LongSupplier clock) {
    this.memberships = memberships;
    this.open = open;
    this.clock = clock;
    this.dueNanos = clock.getAsLong();
  }

  void called(Membership owner) {
    called |= owner.bit();
  }

  void answered(Membership owner) {
    unconfirmed |= owner.bit();
  }

  /** Holds a call's confirmation back until the turn has ended. */
  void awaitLines(Membership owner, long number, OutputTurn turn) {
    printed |= owner.bit();
    printing.add(new Printing(owner, number, turn));
  }

  void onCheckIn(Membership owner) {
    unconfirmed |= called & owner.bit();
  }

  /** The next incarnation confirms for this one, so that a pause has no line printed twice. */
  void onExpired(Membership owner) {
    if ((printed & owner.bit()) != 0 && owner.level() >= Release.THIRD_LEVEL) {
      formers.add(new Former(owner, owner.id(), clock.getAsLong()));
    }
  }

  /** Sends what is due. A node that is leaving does not wait for the interval. */
  void send(long lastNumber, boolean isLeaving) {
    printing.removeIf(
        call -> {
          unconfirmed |= call.turn.hasEnded() ? call.owner.bit() : 0;
          return call.turn.hasEnded();
        });
    long now = clock.getAsLong();
    if (unconfirmed == 0 || (now - dueNanos < 0 && !isLeaving)) {
      return;
    }
    formers.removeIf(former -> now - former.expiredNanos > FORMER_NANOS);
    for (Membership owner : memberships.all()) {
      if ((unconfirmed & owner.bit()) != 0) {
        confirm(owner, lastNumber);
      }
    }
    unconfirmed = 0;
    dueNanos = now + INTERVAL_NANOS;
  }

  /** If too many calls would have to be left out, it stops short of the first that does not fit. */
  private void confirm(Membership owner, long lastNumber) {
    long[] kept =
        LongStream.concat(
                open.keySet().longStream().filter(number -> open.get(number).owner == owner),
                printing.stream().filter(call -> call.owner == owner).mapToLong(Printing::number))
            .sorted()
            .toArray();
    long[] except = Arrays.copyOf(kept, Math.min(kept.length, Limits.IDS_PER_MESSAGE));
    long through = except.length < kept.length ? kept[except.length] - 1 : lastNumber;
    owner.link.send(stripe -> stripe.confirmCalls(through, except));
    for (Former former : formers) {
      if (former.owner == owner) {
        owner.link.send(stripe -> stripe.confirmFormerCalls(former.incarnation, through, except));
      }
    }
  }
}
