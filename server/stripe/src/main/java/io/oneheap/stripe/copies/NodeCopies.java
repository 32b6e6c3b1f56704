package io.oneheap.stripe.copies;

import io.oneheap.protocol.RunFilter;
import io.oneheap.protocol.Want;
import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import org.jspecify.annotations.Nullable;

/** What the active knows of the copies at the far end of one connection. */
public final class NodeCopies {
  public final NodeStream stream;

  /** For followed objects that the node reads steadily: how many more changes to push. */
  final Long2IntOpenHashMap pushes = new Long2IntOpenHashMap(0);

  /** The followed objects whose invalidation will wake a thread. */
  final LongOpenHashSet awaited = new LongOpenHashSet(0);

  /** Some of the {@link LinkedObjects} that grants did not bring, each with what leads to it. */
  final Long2ObjectOpenHashMap<Want> withheld = new Long2ObjectOpenHashMap<>(0);

  /** How many copies are followed for this connection. */
  long followed;

  /** While the node checks in, the copies that it keeps. */
  @Nullable RunFilter keptRuns;

  /** Is set until the node has named those. */
  @Nullable UnnamedCopies unnamed;

  NodeCopies(NodeStream stream) {
    this.stream = stream;
  }
}
