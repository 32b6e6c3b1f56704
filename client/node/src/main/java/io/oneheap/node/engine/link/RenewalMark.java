package io.oneheap.node.engine.link;

/**
 * What the node's renewals had brought at some earlier time. A moment may start there until the
 * first of those leases ends.
 *
 * @param stamp what {@link Stamps#renewed} was then
 * @param wallEndNanos that end by the wall clock, which goes on while the machine is suspended
 */
record RenewalMark(long stamp, long endNanos, long wallEndNanos) {
  static RenewalMark of(long stamp, Membership[] members) {
    long end = members[0].lease.endNanos();
    long wallEnd = members[0].lease.wallEndNanos();
    for (Membership member : members) {
      end += Math.min(0, member.lease.endNanos() - end);
      wallEnd += Math.min(0, member.lease.wallEndNanos() - wallEnd);
    }
    return new RenewalMark(stamp, end, wallEnd);
  }

  boolean isValidAt(long nowNanos, long wallNanos) {
    return nowNanos - endNanos < 0 && wallNanos - wallEndNanos < 0;
  }
}
