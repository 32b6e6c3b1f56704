package io.oneheap.stripe.moves;

import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import io.oneheap.protocol.net.Topology;
import io.oneheap.stripe.commit.SavedPartitions;
import io.oneheap.stripe.log.Records;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs each change to the stripe's table, and compares that with the other stripes' until all
 * agree.
 *
 * <p>Hearsay never changes what the stripe itself owns, since a stripe that runs on old directories
 * by mistake would then erase its data. Only one that an operator has recovered believes the rest.
 */
final class TenureExchange {
  private static final Logger LOG = LoggerFactory.getLogger(TenureExchange.class);

  private final Features active;
  private final int self;

  /** The last table that each stripe has shown. */
  private final @Nullable Tenures[] heard = new Tenures[Topology.MAX_STRIPES];

  private Tenures logged;
  private int unsavedHandovers;
  private boolean isRecovered;
  private long waitNanos;

  TenureExchange(Features active) {
    this.active = active;
    this.self = active.settings().stripe();
    this.logged = active.partitions().tenures();
    this.isRecovered = active.partitions().isRecovered();
    active
        .others()
        .whenReached(stripe -> heard[stripe] = null); // It may be a new one in that place.
  }

  /** Returns whether a record that gives or takes partitions is on its way through the log. */
  boolean isHandingOver() {
    return unsavedHandovers > 0;
  }

  /** Returns the stripes that may know of other moves than this one has saved. */
  IntStream dissenters() {
    Tenures own = active.partitions().tenures();
    return IntStream.range(0, own.hasMoves() || isRecovered ? active.saved().stripes().count() : 0)
        .filter(
            stripe -> stripe != self && (heard[stripe] == null || !own.agreesWith(heard[stripe])));
  }

  void tick(long elapsedNanos) {
    waitNanos -= elapsedNanos;
    if (waitNanos <= 0) {
      waitNanos = Moves.REPEAT_NANOS;
      dissenters().forEach(stripe -> show(stripe, true));
      if (isRecovered && dissenters().findAny().isEmpty()) {
        isRecovered = false;
        active.log().append(SavedPartitions::reconciled);
      }
    }
  }

  void compared(int stripe, Tenures theirs, boolean wantsAnswer) {
    heard[stripe] = theirs;
    if (wantsAnswer) {
      show(stripe, false);
    }
  }

  private void show(int stripe, boolean wantsAnswer) {
    active.send(stripe, to -> to.compare(active.partitions().tenures(), wantsAnswer));
  }

  /** The move is not running, so once this view is confirmed its fate is saved and final. */
  void tellEnded(int target, long move) {
    active
        .log()
        .afterConfirmation(
            () -> active.send(target, to -> to.ended(move, active.partitions().tenures())));
  }

  /** Logs the one record that decides a move. */
  void give(Partitions partitions, int target, long tenure, Runnable then) {
    handOver(stamp -> logged.after(partitions, target, tenure, stamp), then);
  }

  /** Logs that these partitions are now as a table says, though they are or were this stripe's. */
  void take(Partitions partitions, Tenures table) {
    active.clock().seen(table.stamp());
    active.tokens().riseAbove(partitions.stream().mapToLong(table::of).max().orElseThrow());
    active.locks().reservations.doubt(active.locks().holders);
    handOver(stamp -> logged.merge(table, partitions), () -> {});
  }

  /** No node hears of a later stamp than the record's before it has heard of the record. */
  private void handOver(LongFunction<Tenures> next, Runnable then) {
    active.detachNodes().run();
    active.cycles().pause();
    long stamp = active.clock().next();
    logged = next.apply(stamp);
    unsavedHandovers++;
    active.save(
        out -> Records.tenures(out, self, stamp, logged),
        () -> {
          unsavedHandovers--;
          active.clock().through(); // The clock then forgets that stamp, even with no node to tell.

          waitNanos = 0;
          then.run();
        });
  }

  /** Logs what another stripe knows of the moves that this one had no part in. */
  void learn(Tenures theirs) {
    Partitions news = logged.newsIn(theirs);
    if (news.isEmpty()
        || news.stream().anyMatch(each -> !active.saved().stripes().has(theirs.movedTo(each)))) {
      return;
    }
    SavedPartitions saved = active.partitions();
    Partitions others = news.minus(saved.ownedBy(logged, self)).minus(saved.ownedBy(theirs, self));
    if (isRecovered && !others.equals(news)) {
      LOG.warn(
          "The recovery has lost a move of {}. Each now follows its last move, with what that owner has of it",
          news.minus(others));
      take(news, theirs);
    } else if (!others.isEmpty()) {
      logged = logged.merge(theirs, others);
      active.save(out -> Records.tenures(out, self, 0, logged), () -> waitNanos = 0);
    }
  }
}
