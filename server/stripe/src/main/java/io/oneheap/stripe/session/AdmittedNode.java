package io.oneheap.stripe.session;

import io.oneheap.protocol.Release;
import io.oneheap.stripe.commit.BatchWindow;
import io.oneheap.stripe.locks.NodeLocks;
import io.oneheap.stripe.log.SilenceTimer;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import org.jspecify.annotations.Nullable;

/** A member's lease and connection, and the state that the features keep about it. */
final class AdmittedNode {
  final MemberNode member;
  final BatchWindow batches;
  final NodeLocks locks;
  final UnfinishedSections unfinished = new UnfinishedSections();

  /** Counts only time in which the active could have renewed the lease. */
  final SilenceTimer silence = new SilenceTimer();

  /** Whether an operator has had it shut out, so that its lease runs out. */
  boolean evicted;

  /** Null until it has checked in during this view. */
  @Nullable Release release;

  long highestConnection = Long.MIN_VALUE;

  /** The connection of its latest check-in, while that is open. */
  @Nullable NodeSession session;

  /** That connection's stream. Until the welcome it serves only the copies that the node keeps. */
  @Nullable NodeStream stream;

  // See Admissions.countSpares.
  int spares;
  boolean wasCutShort;

  AdmittedNode(MemberNode member, BatchWindow batches, NodeLocks locks) {
    this.member = member;
    this.batches = batches;
    this.locks = locks;
  }
}
