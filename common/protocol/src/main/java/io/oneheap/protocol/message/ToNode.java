package io.oneheap.protocol.message;

/**
 * What a server says to a node.
 *
 * <p>After a check-in, the active first sends the refusals that the node has not confirmed and then
 * {@link #welcome} or {@link #expired}. From the welcome on, the stream shows saved state only, in
 * stamp order. A copy contains exactly those batches of the node's whose results came before it.
 * And every invalidation that a batch causes comes before any grant, copy or result that is as late
 * as that batch. Only {@link #inherit} shows a batch ahead of its save.
 */
public interface ToNode
    extends SessionMessages.ToNode,
        CommitMessages.ToNode,
        LockMessages.ToNode,
        HandOffMessages.ToNode,
        HolderMessages.ToNode,
        CopyMessages.ToNode,
        CoverMessages.ToNode,
        ResumeMessages.ToNode,
        WatchMessages.ToNode,
        DelegationMessages.ToNode,
        MomentMessages.ToNode,
        GarbageMessages.ToNode,
        PaceMessages.ToNode,
        MoveMessages.ToNode {}
