package io.oneheap.admin.inspect;

import io.oneheap.protocol.NodeReport.Advice;
import io.oneheap.protocol.operator.Vitals;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A lock that keeps moving between nodes.
 *
 * @param delegateAt the places where nodes take locks of this class, and would gain from delegation
 */
public record HotLock(
    String id,
    String owner,
    double handOffsPerSecond,
    double meanWaitMillis,
    List<String> delegateAt) {

  /** Returns the active's hottest locks, hottest first, with whatever advice the nodes gave. */
  public static List<HotLock> of(Vitals active, Browser browser, List<Nodes.Node> nodes)
      throws IOException {
    List<Advice> advice =
        nodes.stream()
            .flatMap(node -> Stream.ofNullable(node.report()))
            .flatMap(report -> report.advice().stream())
            .distinct()
            .toList();
    List<HotLock> locks = new ArrayList<>();
    for (Vitals.Queued queued : active.hotLocks()) {
      String owner = browser.owner(queued.lock());
      locks.add(
          new HotLock(
              Browser.text(queued.lock()),
              owner,
              queued.handOffs() * 1e9 / queued.periodNanos(),
              queued.waitNanos() / 1e6 / queued.handOffs(),
              advice.stream().filter(one -> one.type().equals(owner)).map(Advice::site).toList()));
    }
    return locks;
  }
}
