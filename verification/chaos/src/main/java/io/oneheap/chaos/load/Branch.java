package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.net.Topology;
import io.oneheap.runtime.types.StableHash;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The accounts that lie on one stripe. An object goes to the stripe of whatever first holds it, so
 * each branch is a root, with a name that hashes to its stripe.
 */
final class Branch {
  /** By ledger number, with null for those of other branches. */
  final Account[] accounts;

  /** Set only to close a cycle through every stripe, before all becomes garbage. */
  @Nullable Branch next;

  private Branch(Placement placement, int stripe) {
    accounts = new Account[placement.ledgers()];
    placement
        .accounts()
        .filter(ledger -> placement.stripeOf(ledger) == stripe)
        .forEach(ledger -> accounts[ledger] = new Account());
  }

  /** Returns each stripe's branch. */
  static List<Branch> all(Heap heap, Placement placement) {
    return IntStream.range(0, placement.stripes())
        .mapToObj(
            stripe ->
                heap.<Branch>root(root(placement, stripe), () -> new Branch(placement, stripe)))
        .toList();
  }

  static String root(Placement placement, int stripe) {
    return Stream.iterate(0, n -> n + 1)
        .map(n -> "branch-" + n)
        .filter(name -> Topology.stripeOf(bucketOf(name), placement.stripes()) == stripe)
        .findFirst()
        .orElseThrow();
  }

  private static long bucketOf(String root) {
    return BucketLayout.bucketOf(StableHash.combine(StableHash.ofText(root), Ids.ROOTS));
  }
}
