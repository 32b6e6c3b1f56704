package io.oneheap.protocol.message;

import java.util.OptionalLong;

/**
 * What a server says of itself on a link between stripes.
 *
 * @param stripeId its {@link io.oneheap.protocol.net.StripeId}, or 0 if it has none yet
 * @param active whether it serves {@code view} now
 * @param link rises with each connection that the caller opens in this view; 0 in an answer
 * @param inUse a bit for each stripe that is known to have had a node. Only the answer of a server
 *     that has applied its whole log has it.
 * @param progress that of the stripe which was called: in a call the furthest that the caller has
 *     seen, and in an answer its own
 */
public record Hello(
    long stripeId,
    long view,
    boolean active,
    long link,
    OptionalLong inUse,
    Progress progress,
    ListNews news) {
  public Hello(long stripeId, long view, boolean active, long link) {
    this(stripeId, view, active, link, OptionalLong.empty(), Progress.NONE, ListNews.NONE);
  }
}
