package io.oneheap.admin.moves;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.operator.Holdings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Which stripe should own each partition. */
public final class Plan {
  /** Garbage waits during a move, and a failover wastes what it has copied. */
  private static final long MOVE_BYTES = 1 << 30;

  /** New keys go to every partition alike, so an empty one counts too. */
  private static final long LEAST_WEIGHT = 64 << 10;

  /** Stripes that differ by less than one part in this many are left alone. */
  private static final int TOLERANCE = 20;

  private final int[] owners = new int[Ids.PARTITIONS];
  private final long[] weights = new long[Ids.PARTITIONS];
  private final long[] loads;

  /** Partitions that go from one stripe to another together. */
  public record Step(int source, int target, Partitions partitions, long bytes) {
    @Override
    public String toString() {
      return String.format(
          Locale.ROOT,
          "%s (%,.1f MiB) from stripe %d to stripe %d",
          partitions,
          bytes / 0x1p20,
          source,
          target);
    }
  }

  /** Starts from what each stripe owns now. */
  private Plan(List<Holdings> stripes) {
    loads = new long[stripes.size()];
    for (int stripe = 0; stripe < stripes.size(); stripe++) {
      for (int partition : stripes.get(stripe).owned().stream().toArray()) {
        owners[partition] = stripe;
        weights[partition] = stripes.get(stripe).bytes().get(partition) + LEAST_WEIGHT;
        loads[stripe] += weights[partition];
      }
    }
  }

  public static Plan moving(List<Holdings> stripes, Partitions partitions, int target) {
    Plan plan = new Plan(stripes);
    partitions.stream().forEach(each -> plan.assign(each, target));
    return plan;
  }

  /** Evens out the bytes of the first {@code count} stripes, and leaves the later ones nothing. */
  public static Plan even(List<Holdings> stripes, int count) {
    Plan plan = new Plan(stripes);
    List<Integer> takers = IntStream.range(0, count).boxed().toList();
    takers.forEach(stripe -> plan.assign(stripe, stripe));
    plan.deal(Partitions.where(each -> plan.owners[each] >= count), takers);
    plan.level(takers);
    return plan;
  }

  /** Leaves a stripe only the partition with its own number, which has its counter for ids. */
  public static Plan draining(List<Holdings> stripes, int drained) {
    Plan plan = new Plan(stripes);
    plan.deal(
        Partitions.where(each -> plan.owners[each] == drained && each != drained),
        IntStream.range(0, stripes.size()).filter(each -> each != drained).boxed().toList());
    return plan;
  }

  private void assign(int partition, int stripe) {
    loads[owners[partition]] -= weights[partition];
    loads[stripe] += weights[partition];
    owners[partition] = stripe;
  }

  private Comparator<Integer> byLoad() {
    return Comparator.comparingLong(stripe -> loads[stripe]);
  }

  private void deal(Partitions partitions, List<Integer> takers) {
    partitions.stream()
        .boxed()
        .sorted(Comparator.comparingLong(each -> -weights[each]))
        .forEach(each -> assign(each, Collections.min(takers, byLoad())));
  }

  /** Gives the lightest stripe one partition at a time, for as long as one narrows a gap. */
  private void level(List<Integer> takers) {
    long heaviest = loads[Collections.max(takers, byLoad())];
    boolean goesOn = heaviest - loads[Collections.min(takers, byLoad())] > heaviest / TOLERANCE;
    while (goesOn) {
      int taker = Collections.min(takers, byLoad());
      long wanted = wantedWeight(taker, takers.size());
      Optional<Integer> best =
          IntStream.range(takers.size(), Ids.PARTITIONS)
              .filter(each -> 3 * weights[each] <= 2 * (loads[owners[each]] - loads[taker]))
              .boxed()
              .max(
                  Comparator.<Integer>comparingLong(each -> loads[owners[each]])
                      .thenComparingLong(each -> -Math.abs(weights[each] - wanted)));
      best.ifPresent(partition -> assign(partition, taker));
      goesOn = best.isPresent();
    }
  }

  /**
   * Returns the weight of the partitions that would bring a stripe to its share of both bytes and
   * partitions. Taking the heaviest would leave the giver of a small heap only empty ones.
   */
  private long wantedWeight(int taker, int takers) {
    long lacking =
        Ids.PARTITIONS / takers - Arrays.stream(owners).filter(owner -> owner == taker).count();
    return (Arrays.stream(loads).sum() / takers - loads[taker]) / Math.max(1, lacking);
  }

  /** Returns the moves that lead here from what each stripe owns now. */
  public List<Step> stepsFrom(List<Holdings> stripes) {
    List<Step> steps = new ArrayList<>();
    for (int source = 0; source < stripes.size(); source++) {
      for (int target = 0; target < stripes.size(); target++) {
        if (source != target) {
          addSteps(steps, source, target, stripes.get(source));
        }
      }
    }
    return steps;
  }

  /** A stripe's own partition comes to it first, and leaves it last. */
  private void addSteps(List<Step> steps, int source, int target, Holdings held) {
    List<Integer> inOrder =
        held.owned().stream()
            .filter(each -> owners[each] == target)
            .boxed()
            .sorted(Comparator.comparingInt(each -> each == target ? -1 : each == source ? 1 : 0))
            .toList();
    Set<Integer> next = new HashSet<>();
    long bytes = 0;
    for (int partition : inOrder) {
      next.add(partition);
      bytes += held.bytes().get(partition);
      if (bytes >= MOVE_BYTES || partition == inOrder.get(inOrder.size() - 1)) {
        steps.add(new Step(source, target, Partitions.where(next::contains), bytes));
        next.clear();
        bytes = 0;
      }
    }
  }
}
