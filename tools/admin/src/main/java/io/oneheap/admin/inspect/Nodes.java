package io.oneheap.admin.inspect;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.protocol.Incarnations;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.NodeReport;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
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
   * @param id its incarnation on the first stripe, in hexadecimal as the servers log it
   * @param release null until it has checked in with an active
   * @param grants the locks that are lent to it, idle ones too
   * @param awaited the locks that it is queued for at the stripes
   * @param report null if it did not answer in time
   */
  public record Node(
      String id,
      String name,
      @Nullable Release release,
      boolean connected,
      long grants,
      long awaited,
      @Nullable NodeReport report) {}

  /** A node as each stripe that knows it does. */
  public record Member(SortedMap<Integer, Reply.Node> byStripe) {
    public String id() {
      return Long.toHexString(first().incarnation());
    }

    public String name() {
      return first().name();
    }

    public @Nullable Release release() {
      return each().flatMap(one -> Stream.ofNullable(one.release())).findAny().orElse(null);
    }

    /** Returns whether this is its name, or its id on any stripe. */
    public boolean isCalled(String text) {
      return name().equals(text)
          || each().anyMatch(one -> Long.toHexString(one.incarnation()).equals(text));
    }

    /** Returns whether an id is of this node's kind, as those from before an expiry are. */
    public boolean mayHaveHad(String id) {
      return Incarnations.node(Long.parseUnsignedLong(id, 16))
          == Incarnations.node(first().incarnation());
    }

    private Reply.Node first() {
      return byStripe.values().iterator().next();
    }

    private Stream<Reply.Node> each() {
      return byStripe.values().stream();
    }

    private Node with(Map<Long, NodeReport> reports) {
      return new Node(
          id(),
          name(),
          release(),
          each().allMatch(Reply.Node::connected),
          each().mapToLong(Reply.Node::grants).sum(),
          each().mapToLong(Reply.Node::awaited).sum(),
          reports.get(first().incarnation()));
    }
  }

  /** Asks the actives for their nodes, and no node for anything. */
  public static List<Member> members(Actives actives) throws IOException {
    Map<List<Object>, Member> members = new LinkedHashMap<>();
    for (int stripe : actives.serving()) {
      for (Reply.Node node : actives.ask(stripe, Request.members())) {
        members
            .computeIfAbsent(
                List.of(Incarnations.node(node.incarnation()), node.name()),
                key -> new Member(new TreeMap<>()))
            .byStripe()
            .put(stripe, node);
      }
    }
    return List.copyOf(members.values());
  }

  /** Asks through one active, since a report covers all stripes, and waits up to {@code limit}. */
  public static Nodes ask(Actives actives, boolean threads, Duration limit) throws IOException {
    List<Member> members = members(actives);
    Map<Long, NodeReport> reports = new HashMap<>();
    long spreadNanos =
        actives.apart(actives.serving().get(0), limit, link -> gather(link, threads, reports));
    return new Nodes(members.stream().map(member -> member.with(reports)).toList(), spreadNanos);
  }

  /** Returns how long the reports took to come. */
  private static long gather(OperatorLink active, boolean threads, Map<Long, NodeReport> reports)
      throws IOException {
    long startNanos = System.nanoTime();
    long expected =
        active.ask(Request.nodes(threads)).stream().filter(Reply.Node::connected).count();
    long spreadNanos = 0;
    while (reports.size() < expected && receive(active, reports)) {
      spreadNanos = System.nanoTime() - startNanos;
    }
    return spreadNanos;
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
