package io.oneheap.node.state;

import org.jspecify.annotations.Nullable;

/** A slot that a draft must not write, and the batch in its way if that is this node's. */
public record Conflict(int slot, @Nullable Batch batch) {}
