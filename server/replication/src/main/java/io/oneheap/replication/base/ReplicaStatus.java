package io.oneheap.replication.base;

import java.util.List;

/**
 * What a replica knows of itself at one moment. Positions count the bytes of the log.
 *
 * @param heap the heap's id, or 0 if this server has none yet
 * @param view the highest view that this server knows of
 * @param end where its log ends
 * @param forced how much of its log is on its disk
 * @param saved how much of the log it knows to be saved
 * @param applied how much of the log its state machine holds
 * @param snapshot the position of its latest snapshot
 * @param catchUpDoneBytes how much of {@code catchUpTotalBytes} it has
 * @param catchUpTotalBytes what it has to load or fetch to catch up, or 0 if nothing
 * @param mirrorsInStep on the active, how many mirrors count as a copy and keep up
 * @param mirrorsApart on the active, whether its two mirrors do not reach each other
 * @param freeDiskBytes the free space when last measured, or 0 if the directory is unusable
 * @param lowDisk whether that is too little for comfort
 * @param troubles what is wrong with the disk or the peers, in sentences for an operator
 */
public record ReplicaStatus(
    Phase phase,
    long heap,
    long view,
    long end,
    long forced,
    long saved,
    long applied,
    long snapshot,
    long catchUpDoneBytes,
    long catchUpTotalBytes,
    int mirrorsInStep,
    boolean mirrorsApart,
    long freeDiskBytes,
    boolean lowDisk,
    List<String> troubles) {

  /** A server's part in its stripe. */
  public enum Phase {
    /** It has started and not yet caught up, so it does not count as a copy. */
    RECOVERING,
    /** It is in good standing, and waits for a view to start. */
    ELECTING,
    MIRROR,
    ACTIVE
  }
}
