package io.oneheap.replication.link;

import io.oneheap.replication.storage.DiskTrust;

/**
 * What a server tells its peers about itself.
 *
 * @param view the highest view that it has promised
 * @param good whether it is in good standing: it has caught up since its process started
 * @param leading whether it leads {@code view}, or is gathering votes for it
 * @param leaderless whether it hears from no server that is leading, itself included
 * @param fit whether it could serve within a second: its disk works, its state is loaded, and it
 *     has little log left to apply
 * @param hasNodes whether any node reaches it
 * @param goodPeers how many servers in good standing it hears from
 */
public record SelfReport(
    long heap,
    long view,
    boolean good,
    DiskTrust trust,
    boolean leading,
    boolean leaderless,
    boolean fit,
    boolean hasNodes,
    int goodPeers) {}
