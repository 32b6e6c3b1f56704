package io.oneheap.node.object;

import org.jspecify.annotations.Nullable;

/**
 * A slot whose change a write would overwrite.
 *
 * @param batch null unless this node is known to have made the change
 * @param isPresumed whether the node merely cannot rule out such a change
 */
public record Conflict(int slot, @Nullable Batch batch, boolean isPresumed) {}
