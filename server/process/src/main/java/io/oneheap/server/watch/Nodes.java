package io.oneheap.server.watch;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.NodeReport;
import io.oneheap.protocol.Output;
import io.oneheap.server.OperatorLink;
import io.oneheap.server.Operators;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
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

    private Node with(@Nullable NodeReport answer) {
      return new Node(id, name, connected, grants, awaited, answer);
    }
  }

  /** Asks through the active, and waits for reports until the link's time is up. */
  public static Nodes ask(OperatorLink active, boolean threads) throws IOException {
    long startNanos = System.nanoTime();
    Output request = new Output().writeByte(Operators.NODES).writeBoolean(threads);
    List<Node> nodes = active.ask(request.toArray(), Nodes::readList);
    long expected = nodes.stream().filter(Node::connected).count();
    Map<String, NodeReport> reports = new HashMap<>();
    long spreadNanos = 0;
    while (reports.size() < expected && receive(active, reports)) {
      spreadNanos = System.nanoTime() - startNanos;
    }
    return new Nodes(
        nodes.stream().map(node -> node.with(reports.get(node.id()))).toList(), spreadNanos);
  }

  private static boolean receive(OperatorLink active, Map<String, NodeReport> reports)
      throws IOException {
    try {
      var report = active.receive(in -> Map.entry(readId(in), NodeReport.read(in)));
      reports.put(report.getKey(), report.getValue());
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    }
  }

  private static List<Node> readList(Input in) {
    List<Node> nodes = new ArrayList<>();
    for (int count = in.readCount(Integer.MAX_VALUE); count > 0; count--) {
      nodes.add(
          new Node(readId(in), in.readText(), in.readBoolean(), in.readVar(), in.readVar(), null));
    }
    return nodes;
  }

  static String readId(Input in) {
    return Long.toHexString(in.readFixed());
  }
}
