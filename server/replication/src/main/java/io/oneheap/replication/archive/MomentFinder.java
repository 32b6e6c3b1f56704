package io.oneheap.replication.archive;

import io.oneheap.protocol.operator.Reply.Reach;
import io.oneheap.replication.block.Point;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * Finds a {@link Moment} of a running heap, and stops no stripe. It asks all the actives in three
 * rounds, each of which begins when the last has ended.
 *
 * <ol>
 *   <li>The highest stamp that any has saved is the moment's.
 *   <li>Each saves all that it will ever stamp up to that one. So its log is cut between its first
 *       two answers.
 *   <li>A stripe forgets a commit only once all the participants have saved its outcome. So if one
 *       has forgotten it by its second answer, the others' logs have it by their third.
 * </ol>
 *
 * <p>Stamps do not order a <i>turning point</i>, such as a verdict on garbage, with other stripes'
 * records. So the rounds count only if no stripe has passed one since the round before them.
 */
public final class MomentFinder {
  /** The answers that fix a moment, by stripe. */
  public record Rounds(
      Instant begun,
      Instant time,
      long stamp,
      List<Reach> first,
      List<Reach> second,
      List<Reach> third) {
    /** Returns how far a stripe's log must be copied. */
    public Point end(int stripe) {
      return pointOf(third.get(stripe));
    }

    Moment.Stripe stripe(int index, long snapshot) {
      Reach last = third.get(index);
      return new Moment.Stripe(
          last.status().heap(),
          snapshot,
          first.get(index).position(),
          second.get(index).position(),
          end(index),
          last.progress());
    }
  }

  private final LongFunction<List<Reach>> actives;
  private final InstantSource calendar;
  private List<Reach> before;

  /** {@code actives} shows a stamp to every stripe's active, and returns their answers. */
  public MomentFinder(LongFunction<List<Reach>> actives, InstantSource calendar) {
    this.actives = actives;
    this.calendar = calendar;
    this.before = actives.apply(0);
  }

  /** Returns nothing if a turning point or a new view came in the way. */
  public Optional<Rounds> find() {
    Instant begun = Instant.ofEpochMilli(calendar.millis());
    List<Reach> first = actives.apply(0);
    long stamp = first.stream().mapToLong(one -> one.progress().stamp()).max().orElseThrow();
    boolean isAlone = first.size() == 1; // One log can be cut anywhere.
    List<Reach> second = isAlone ? first : actives.apply(stamp);
    Instant time = Instant.ofEpochMilli(calendar.millis() + 1);
    List<Reach> third = isAlone ? first : actives.apply(stamp);
    boolean isCalm = isAlone || turningPoints(before).equals(turningPoints(third));
    before = third;
    return isCalm
        ? Optional.of(new Rounds(begun, time, stamp, first, second, third))
        : Optional.empty();
  }

  private static List<List<Long>> turningPoints(List<Reach> round) {
    return round.stream().map(one -> List.of(one.status().view(), one.turningPoints())).toList();
  }

  private static Point pointOf(Reach reach) {
    return new Point(reach.status().view(), reach.position());
  }
}
