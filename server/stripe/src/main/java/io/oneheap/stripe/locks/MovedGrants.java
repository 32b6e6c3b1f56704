package io.oneheap.stripe.locks;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Incarnations;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.stripe.listing.Blanket;
import io.oneheap.stripe.listing.Listing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Who has the locks of some partitions as they leave their stripe. The target keeps it in memory
 * alone, and awaits a node that it lacks for all those locks.
 */
public final class MovedGrants {
  /** Well within what a link between stripes may queue. */
  private static final int MOST_BYTES = 8 << 20;

  final Partitions partitions;
  private final Long2ObjectMap<Listing> byNode = new Long2ObjectLinkedOpenHashMap<>();

  public MovedGrants(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Gives each node's grants there, at a source that grants no more of them. */
  public static void tell(Holders holders, Partitions partitions, BiConsumer<Long, Input> to) {
    Long2ObjectMap<Output> byNode = new Long2ObjectLinkedOpenHashMap<>();
    for (NodeLocks node : holders.nodes()) {
      Output out =
          byNode.computeIfAbsent(Incarnations.node(node.member.incarnation), any -> new Output());
      for (long lock : node.member.hasExpired() ? LongArrays.EMPTY_ARRAY : node.grants.ids()) {
        if (partitions.hold(lock)) {
          out.writeVar(lock).writeChoice(node.mode(lock));
        }
      }
    }
    long bytes = 0;
    for (Long2ObjectMap.Entry<Output> each : byNode.long2ObjectEntrySet()) {
      if (bytes + each.getValue().size() <= MOST_BYTES) {
        bytes += each.getValue().size();
        to.accept(each.getLongKey(), each.getValue().toInput());
      }
    }
  }

  /** Takes what {@link #tell} gave for one node. */
  public void add(long node, Input grants) {
    Listing listing = new Listing(Blanket.NONE);
    while (grants.hasRemaining()) {
      long lock = Ids.read(grants);
      Mode mode = Mode.read(grants);
      if (!listing.hasEntry(lock, Mode.WRITE)) {
        listing.setEntry(lock, mode);
      }
    }
    byNode.put(node, listing);
  }

  @Nullable Listing of(NodeLocks node) {
    return byNode.get(Incarnations.node(node.member.incarnation));
  }
}
