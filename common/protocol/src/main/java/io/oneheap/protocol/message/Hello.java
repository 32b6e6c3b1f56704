package io.oneheap.protocol.message;

/**
 * What a server says of itself on a link between stripes.
 *
 * @param stripeId its {@link io.oneheap.protocol.net.StripeId}, or 0 if it has none yet
 * @param active whether it serves {@code view} now
 * @param link rises with each connection that the caller opens in this view; 0 in an answer
 */
public record Hello(long stripeId, long view, boolean active, long link) {}
