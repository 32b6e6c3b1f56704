package io.oneheap.node.engine.delegation;

import org.jspecify.annotations.Nullable;

/**
 * What came of offering a section.
 *
 * @param values its answer, or null if it has had no effect
 * @param cause why it was sent back, if it was
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Outcome(@Nullable Object @Nullable [] values, @Nullable String cause) {}
