package io.oneheap.replication.election;

import io.oneheap.replication.link.SelfReport;
import java.util.BitSet;

/**
 * How a new process earns the right to vote and to count as a copy. Its disk may be old, so it may
 * have forgotten promises and records.
 *
 * <ol>
 *   <li>It is <i>vouched for</i> once both other servers, in good standing, have told it their
 *       views; or once it has taken part in a vote of all three. Its promise is then as high as any
 *       that its earlier processes made, and it may follow an active.
 *   <li>It is <i>good</i> once it has forced that active's log as far as it went when offered, or
 *       has itself been elected.
 * </ol>
 */
public final class VotingRight {
  private final BitSet goodAnswers = new BitSet();
  private boolean vouchedFor;
  private boolean good;

  public boolean isVouchedFor() {
    return vouchedFor;
  }

  public boolean isGood() {
    return good;
  }

  /** Notes what a peer told this process. The caller has raised its promise to the peer's view. */
  public void heard(int peer, SelfReport report) {
    if (report.good()) {
      goodAnswers.set(peer);
      vouchedFor |= goodAnswers.cardinality() == 2;
    }
  }

  public void votedWithAll() {
    vouchedFor = true;
  }

  public void caughtUp() {
    vouchedFor = true;
    good = true;
  }
}
