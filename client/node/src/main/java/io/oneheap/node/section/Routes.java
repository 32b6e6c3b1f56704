package io.oneheap.node.section;

import io.oneheap.node.object.Dependencies;
import io.oneheap.protocol.CallersReads;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.Shipment;

/**
 * Says which short cuts a strand may take. Each skips the rules of some features, and so is closed
 * while one of those is in play. A new feature adds one row to {@link #isOpen}.
 */
final class Routes {
  /** Taking a lock with no check of the strand. */
  static final int LOCK = 1;

  /** Locking, encoding and unlocking with no mutex. */
  static final int LANE = 1 << 1;

  /** Reading with no mutex, inside a call that it serves for another thread. */
  static final int SERVE = 1 << 2;

  /** Writing again to the object that it wrote last, with no mutex. */
  static final int REDRAFT = 1 << 3;

  /** Having a section or a call run on another node. */
  static final int ELSEWHERE = 1 << 4;

  /** Running a section without its lock. The strand must be able to offer that too. */
  static final int SPECULATE = 1 << 5;

  /** Writing, and reading drafts and unsaved batches, with no mutex. */
  static final int DRAFT = 1 << 6;

  private static final int LANES = LANE | DRAFT;

  private Routes() {}

  /**
   * Each row names the routes that a feature closes, and then says when it is in play. The JIT
   * drops the rows that do not concern a caller, but only from methods as short as these.
   */
  static boolean isOpen(Strand strand, int routes) {
    return !(isClosedBySection(strand, routes)
        || isClosedByMoment(strand.readView(), routes)
        || isClosedByOtherThreads(strand, routes)
        || isClosedByMessages(strand, routes));
  }

  private static boolean isClosedBySection(Strand strand, int routes) {
    Section section = strand.section;
    return (any(routes, LOCK | LANES | SERVE | REDRAFT) && section.failure != null)
        || (any(routes, LOCK | LANES) && section.owed != null)
        || (any(routes, SPECULATE) && section.correction != null)
        || (any(routes, LANE) && strand.dependencies != Dependencies.NONE)
        || (any(routes, LANES) && strand.drafts.hasSpoiled())
        || (any(routes, LANES | SERVE) && (strand.stall.waiting || strand.waiter.awaitsLock()));
  }

  private static boolean isClosedByMoment(ReadView view, int routes) {
    return (any(routes, LOCK | LANES | SERVE | REDRAFT | ELSEWHERE) && view.inSnapshot)
        || (any(routes, LANES | SERVE | REDRAFT | ELSEWHERE) && view.forks.isOfSnapshot)
        || (any(routes, LANES | SERVE | ELSEWHERE) && view.keepsItsMoment())
        || (any(routes, LANES | SERVE) && view.shownBatches != null);
  }

  /** Their calls, signals, tasks and unshared locks. */
  private static boolean isClosedByOtherThreads(Strand strand, int routes) {
    ReadView view = strand.readView();
    EarlyReads early = strand.reads.early;
    return (any(routes, LOCK | LANES | ELSEWHERE) && isInsideCall(strand))
        || (any(routes, LANES) && view.servesCalls())
        || (any(routes, LANES | SERVE | REDRAFT | SPECULATE) && strand.drafts.signalled != null)
        || (any(routes, LANES | SERVE | SPECULATE) && view.hasSignals)
        || (any(routes, LANES | SERVE | ELSEWHERE) && (strand.asParent != null || strand.isTask()))
        || (any(routes, LANES | SERVE | REDRAFT | SPECULATE) && early.locks.any())
        || (any(routes, SERVE | SPECULATE) && early.isOn());
  }

  /** What a message could not carry. */
  private static boolean isClosedByMessages(Strand strand, int routes) {
    return (any(routes, ELSEWHERE) && (strand.isAtomic() || strand.writes().refusal() != null))
        || (any(routes, ELSEWHERE) && hasTooManyReadsToList(strand))
        || (any(routes, SPECULATE) && !fitsSpeculation(strand));
  }

  private static boolean any(int routes, int closed) {
    return (routes & closed) != 0;
  }

  private static boolean isInsideCall(Strand strand) {
    return strand.body() != null || strand.barredLock != null || strand.shipped != null;
  }

  /** A call lists such a section's read up to four times. With no list, its own writes conflict. */
  private static boolean hasTooManyReadsToList(Strand strand) {
    Reads reads = strand.reads;
    return strand.hasSavedUnderReadLock()
        && 2 * reads.own.size() + 4 * reads.shippedReads.all().size() > CallersReads.MAX_LISTED;
  }

  private static boolean fitsSpeculation(Strand strand) {
    Holds holds = strand.holds;
    return !strand.reads.own.isFull()
        && holds.count() + strand.drafts.size() <= Shipment.MAX_IDS
        && (holds.count() == 0 || holds.get(0).mode == Mode.WRITE);
  }
}
