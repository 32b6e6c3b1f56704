package io.oneheap.stripe.session;

import io.oneheap.protocol.message.ToPeer;

/**
 * Passes each message from another stripe's active to its feature in the {@link ActiveView}.
 *
 * @param from the index of that stripe
 */
public record PeerSession(ActiveView active, int from) implements ToPeer {}
