package io.oneheap.simulator.model;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Which stripe owns each partition, by the latest move that any server has applied. */
public final class Owners {
  private final int founders;

  /** For each partition, the set of the stripes that have ever owned it. */
  private final long[] ever = new long[Ids.PARTITIONS];

  private final long[] movedAtNanos = new long[Ids.PARTITIONS];
  private Tenures tenures = Tenures.FIRST;

  /** For each partition, the highest tenure that its target has applied. */
  private final long[] taken = new long[Ids.PARTITIONS];

  public Owners(int founders) {
    this.founders = founders;
    Arrays.setAll(ever, partition -> 1L << (partition % founders));
    Arrays.fill(movedAtNanos, Long.MIN_VALUE);
  }

  public int of(long id) {
    return tenures.stripeOf(id, founders);
  }

  /** Returns the stripes that own an object, or have done so. */
  public IntStream everOf(long id) {
    return BitSet.valueOf(new long[] {ever[Ids.partition(id)]}).stream();
  }

  public boolean hasMovedSince(long id, long nanos) {
    return movedAtNanos(id) >= nanos;
  }

  long movedAtNanos(long id) {
    return movedAtNanos[Ids.partition(id)];
  }

  /** Returns the partitions that a server is the first of its stripe to take. */
  public Partitions newlyTaken(int stripe, Tenures applied) {
    Partitions news =
        Partitions.where(each -> applied.of(each) > taken[each] && applied.movedTo(each) == stripe);
    news.stream().forEach(each -> taken[each] = applied.of(each));
    return news;
  }

  /** Takes in a server's table. Returns whether that has a new move. */
  public boolean learn(Tenures applied, long nowNanos) {
    Partitions news = tenures.newsIn(applied);
    tenures = tenures.merge(applied, news);
    for (int partition : news.stream().toArray()) {
      ever[partition] |= 1L << applied.movedTo(partition);
      movedAtNanos[partition] = nowNanos;
    }
    return !news.isEmpty();
  }
}
