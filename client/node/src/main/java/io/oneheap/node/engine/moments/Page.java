package io.oneheap.node.engine.moments;

import io.oneheap.node.engine.cache.Lot;
import io.oneheap.node.object.Handle;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Part of a concurrent map.
 *
 * @param entries how many entries the whole map has
 * @param buckets in id order; each may also hold entries of other maps
 * @param more whether buckets remain after these
 * @param lot holds the buckets of a walk in the cache
 */
public record Page(long entries, List<Handle> buckets, boolean more, @Nullable Lot lot) {}
