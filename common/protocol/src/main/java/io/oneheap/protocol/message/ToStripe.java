package io.oneheap.protocol.message;

/**
 * What a node says to a server. On a connection that has not checked in, it may only {@link #ping}.
 *
 * <p>A check-in is {@link #checkIn}, a {@link #claim} for every grant, every unacknowledged {@link
 * #batch} in order, the copies to {@link #keep}, and {@link #checkedIn}. The node sends these, and
 * goes on, without waiting for the welcome. It checks in once at most on a connection.
 */
public interface ToStripe
    extends SessionMessages.ToStripe,
        CommitMessages.ToStripe,
        LockMessages.ToStripe,
        HandOffMessages.ToStripe,
        HolderMessages.ToStripe,
        CopyMessages.ToStripe,
        CoverMessages.ToStripe,
        ResumeMessages.ToStripe,
        WatchMessages.ToStripe,
        DelegationMessages.ToStripe,
        MomentMessages.ToStripe,
        GarbageMessages.ToStripe,
        MoveMessages.ToStripe {}
