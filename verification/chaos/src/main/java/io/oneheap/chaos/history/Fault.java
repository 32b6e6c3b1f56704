package io.oneheap.chaos.history;

import java.util.Set;

/**
 * One fault, and what it may cost.
 *
 * @param span from before it struck until every thread was served again
 * @param endangered the nodes that it kept from a stripe; only they may see exceptions
 * @param blackout a time throughout which those nodes certainly had no working stripe, but for the
 *     spared
 * @param spared the stripes that the blackout left alone
 */
public record Fault(
    String description, Span span, Set<Integer> endangered, Span blackout, Set<Integer> spared) {}
