package io.oneheap.stripe.locks;

import io.oneheap.stripe.member.NodeStream;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.function.LongSupplier;

/**
 * Keeps the grants within their share of the Java heap. Nodes keep a grant for as long as they
 * cache its object, so past the share it asks those with the most to return some that are idle.
 */
public final class GrantBudget {
  /** Its entries in its node's table, the index and the log's list, at their emptiest. */
  private static final int GRANT_BYTES = 120;

  /** A node has this long to answer before it is asked for more. */
  private static final long ANSWER_NANOS = 250_000_000;

  private static final int MAX_RECALLS = 1 << 17;

  private final Holders holders;
  private final LongSupplier budgetBytes;
  private long nowNanos;
  private int rounds;

  public GrantBudget(Holders holders, LongSupplier budgetBytes) {
    this.holders = holders;
    this.budgetBytes = budgetBytes;
  }

  /** Asks one node at most. */
  public void tick(long elapsedNanos) {
    nowNanos += elapsedNanos;
    long budget = budgetBytes.getAsLong() / GRANT_BYTES;
    if (holders.grants() <= budget) {
      return;
    }
    long share = budget / holders.nodes().size();
    NodeLocks most = null;
    for (NodeLocks node : holders.nodes()) {
      if (node.grantCount() > (most == null ? share : most.grantCount()) && mayAsk(node)) {
        most = node;
      }
    }
    if (most != null) {
      long excess = Math.min(holders.grants() - budget, most.grantCount() - share);
      recall(most, (int) Math.min(MAX_RECALLS, excess + most.grantCount() / 8));
    }
  }

  private boolean mayAsk(NodeLocks node) {
    NodeStream stream = node.member.stream();
    return nowNanos >= node.trimAfterNanos && stream != null && stream.isKeepingUp();
  }

  /** Takes them evenly from the node's table, since emptying one end would crowd the other. */
  private void recall(NodeLocks node, int count) {
    node.trimAfterNanos = nowNanos + ANSWER_NANOS;
    int total = node.grantCount();
    long credit = Math.floorMod(HashCommon.mix(++rounds), total);
    for (long lock : node.grants.ids()) {
      credit += count;
      if (credit >= total) {
        credit -= total;
        node.sendRecallIfIdle(lock);
      }
    }
  }
}
