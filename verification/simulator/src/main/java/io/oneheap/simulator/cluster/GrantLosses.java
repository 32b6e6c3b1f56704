package io.oneheap.simulator.cluster;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Tenures;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * Counts how often one node has lost its grants in each partition, going by its messages: at an
 * expiry, and at a move that it had no part in.
 */
final class GrantLosses {
  /** Each source numbers its own moves, so two may use the same tenure. */
  private record Move(int source, long tenure) {}

  private final int[] losses = new int[Ids.PARTITIONS];
  private final Set<Move> agreed = new HashSet<>();

  /** The stripes that have welcomed the node, and not expired it since. */
  private final BitSet joined = new BitSet();

  private final int founders;
  private Tenures known = Tenures.FIRST;
  private int missedMoves;

  GrantLosses(int founders) {
    this.founders = founders;
  }

  int of(long lock) {
    return losses[Ids.partition(lock)];
  }

  int missedMoves() {
    return missedMoves;
  }

  void welcomed(int stripe) {
    joined.set(stripe);
  }

  void agreedTo(int source, long tenure) {
    agreed.add(new Move(source, tenure));
  }

  void expired(int stripe) {
    joined.clear(stripe);
    Partitions.ALL.stream().filter(each -> ownerOf(each) == stripe).forEach(each -> losses[each]++);
  }

  /** Follows the node's table, and returns the partitions that it has lost by that. */
  Partitions learn(Tenures believed) {
    if (believed == known) {
      return Partitions.NONE;
    }
    Partitions news = known.newsIn(believed);
    Partitions lost =
        Partitions.where(
            each ->
                news.contains(each)
                    && !(agreed.contains(new Move(ownerOf(each), believed.of(each)))
                        && joined.get(believed.movedTo(each))));
    known = believed;
    lost.stream().forEach(each -> losses[each]++);
    missedMoves += lost.isEmpty() ? 0 : 1;
    return lost;
  }

  private int ownerOf(int partition) {
    return known.stripeOf(Ids.of(1, partition), founders);
  }
}
