package io.oneheap.node.state;

import org.jspecify.annotations.Nullable;

/** A change to an object: when this node heard of it, and its batch if this node made it. */
public record Change(long time, @Nullable Batch batch) {}
