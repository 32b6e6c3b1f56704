package io.oneheap.node.engine.core;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.StripeLink;
import io.oneheap.protocol.message.CoverMessages;

/** Passes on one stripe's messages about covers and calm objects. */
abstract class CoverReceiver implements CoverMessages.ToNode {
  private final NodeAssembly node;
  private final Membership membership;
  private final StripeLink link;

  CoverReceiver(NodeAssembly node, Membership membership) {
    this.node = node;
    this.membership = membership;
    this.link = membership.link;
  }

  @Override
  public void covered(long lock, long[] objects) {
    link.expectActive();
    node.grants.onCovered(lock, objects);
  }

  @Override
  public void uncovered(long object) {
    link.expectActive();
    node.copies.onUncovered(object);
  }

  @Override
  public void calm(long object) {
    link.expectActive();
    node.copies.onCalm(object, true);
  }

  @Override
  public void calmEnds(long object) {
    link.expectActive();
    node.copies.onCalm(object, false);
  }

  @Override
  public void recallCovers(long ticket) {
    link.expectActive();
    link.send(stripe -> stripe.coversReturned(ticket));
  }

  @Override
  public void coverLimit(long stamp) {
    link.expectActive();
    if (!membership.isLeaving() && node.handovers.acceptsRenewalFrom(membership)) {
      membership.limitCovers(stamp);
    }
  }

  @Override
  public void calmIsLong() {
    link.expectActive();
    membership.onLongCalm();
  }
}
