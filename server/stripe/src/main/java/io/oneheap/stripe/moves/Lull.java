package io.oneheap.stripe.moves;

import io.oneheap.protocol.message.ToNode;
import io.oneheap.stripe.member.MemberNode;
import io.oneheap.stripe.member.NodeStream;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One try to bring a source's nodes to rest, so that no call, batch or result has to move. Calls
 * end first, since they need other nodes' batches. Reads and locks go on meanwhile.
 */
final class Lull {
  /** The tenure that the partitions get if this try succeeds. No other try has it. */
  final long tenure;

  private final Features active;
  private final int target;

  /** The connections that were there at the start. A node on any other has promised nothing. */
  private final Set<NodeStream> asked = new LinkedHashSet<>();

  private final Set<NodeStream> awaited = new LinkedHashSet<>();
  private boolean holdsBatches;

  /** Every member must be connected. */
  Lull(Features active, int target) {
    this.active = active;
    this.target = target;
    this.tenure = active.tokens().next();
    active.members().forEach(member -> asked.add(Objects.requireNonNull(member.stream())));
    ask(node -> node.holdCalls(tenure));
  }

  private void ask(Consumer<ToNode> question) {
    awaited.addAll(asked);
    tell(question);
  }

  private void tell(Consumer<ToNode> message) {
    for (MemberNode member : active.members()) {
      NodeStream stream = member.stream();
      if (stream != null && asked.contains(stream)) {
        message.accept(stream.outbox.now());
      }
    }
  }

  void callsEnded(NodeStream node) {
    if (!holdsBatches && awaited.remove(node) && awaited.isEmpty()) {
      holdsBatches = true;
      ask(each -> each.holdBatches(tenure, target));
    }
  }

  boolean holdsBatches() {
    return holdsBatches;
  }

  void batchesEnded(NodeStream node) {
    if (holdsBatches) {
      awaited.remove(node);
    }
  }

  /**
   * Returns whether a node has come or gone. One that expired may have lost a lock that it
   * declares.
   */
  boolean isDisturbed() {
    return active.members().size() != asked.size()
        || !active.members().stream()
            .allMatch(each -> each.isLive() && asked.contains(each.stream()));
  }

  /** Returns whether no object of the stripe can change any more. */
  boolean isComplete() {
    return awaited.isEmpty()
        && !isDisturbed()
        && active.saved().parts().undecided().isEmpty()
        && active.clock().lastGiven() <= active.saved().lastStamp();
  }

  /** Lets the nodes go on, and says what the try was waiting for. */
  String callOff() {
    tell(ToNode::goOn);
    return awaited();
  }

  String awaited() {
    if (isDisturbed()) {
      return "nodes to stop coming and going";
    }
    return active.members().stream()
        .filter(each -> awaited.contains(each.stream()))
        .map(each -> "node " + each + " to end its " + (holdsBatches ? "batches" : "calls"))
        .findFirst()
        .orElse(
            isComplete() ? "stripe " + target + " to save the last changes" : "an undecided batch");
  }
}
