package io.oneheap.chaos.history;

import java.util.List;
import java.util.Set;

/**
 * One fault, and what it may cost.
 *
 * @param span from before it struck until every thread was served again
 * @param endangered the nodes that it kept from the stripe; only they may see exceptions
 * @param blackout a time throughout which those nodes certainly had no working stripe
 * @param freezes in the order in which they ended
 */
public record Fault(
    String description, Span span, Set<Integer> endangered, Span blackout, List<Freeze> freezes) {
  /** A time that covers one freeze of a node. */
  public record Freeze(int node, Span span) {}
}
