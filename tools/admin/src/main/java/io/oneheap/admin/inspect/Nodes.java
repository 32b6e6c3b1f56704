package io.oneheap.admin.inspect;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.NodeReport;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heap's nodes, and what each said of itself.
 *
 * @param spreadNanos all the reports were made within this time of one another
 */
public record Nodes(List<Node> all, long spreadNanos) {
  /**
   * A node whose lease is live.
   *
   * @param id its incarnation, in hexadecimal as the servers log it
   * @param grants the locks that are lent to it, idle ones too
   * @param awaited the locks that it is queued for at the stripe
   * @param report null if it did not answer in time
   */
  public record Node(
      String id,
      String name,
      boolean connected,
      long grants,
      long awaited,
      @Nullable NodeReport report) {

    private Node(Reply.Node node, @Nullable NodeReport report) {
      this(
          Long.toHexString(node.incarnation()),
          node.name(),
          node.connected(),
          node.grants(),
          node.awaited(),
          report);
    }
  }

  /** Asks through the active, and waits for reports until the link's time is up. */
  public static Nodes ask(OperatorLink active, boolean threads) throws IOException {
    long startNanos = System.nanoTime();
    List<Reply.Node> nodes = active.ask(Request.nodes(threads));
    long expected = nodes.stream().filter(Reply.Node::connected).count();
    Map<Long, NodeReport> reports = new HashMap<>();
    long spreadNanos = 0;
    while (reports.size() < expected && receive(active, reports)) {
      spreadNanos = System.nanoTime() - startNanos;
    }
    return new Nodes(
        nodes.stream().map(node -> new Node(node, reports.get(node.incarnation()))).toList(),
        spreadNanos);
  }

  private static boolean receive(OperatorLink active, Map<Long, NodeReport> reports)
      throws IOException {
    try {
      var report = active.receive(Nodes::readReport);
      reports.put(report.getKey(), report.getValue());
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }

  private static Map.Entry<Long, NodeReport> readReport(Input in) {
    Reply.Report reply = Reply.Report.read(in);
    return Map.entry(reply.incarnation(), NodeReport.read(reply.report()));
  }
}
