package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.protocol.operator.RefusedException;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.server.ClusterOptions;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A running stripe, as a command sees it. */
final class RunningStripe {
  /** A server that answered. */
  record Server(Address address, ServerStatus status) {}

  /** What a command does over one connection. */
  @FunctionalInterface
  interface Errand<T> {
    T run(OperatorLink link) throws IOException;
  }

  private final List<Address> seeds;
  private final Security security;

  RunningStripe(ClusterOptions cluster) {
    this.seeds = cluster.servers();
    this.security = cluster.security(Party.OPERATOR);
  }

  /** Returns the servers that answer now. */
  List<Server> servers() {
    return up(survey()).toList();
  }

  Optional<Server> findActive() {
    return activeAmong(survey());
  }

  Server active() {
    List<Answer> answers = survey();
    return activeAmong(answers).orElseThrow(() -> notServing(answers));
  }

  <T> T order(Server server, Errand<T> errand) {
    try (OperatorLink link =
        OperatorLink.open(server.address(), security, OperatorLink.ORDER_LIMIT)) {
      return errand.run(link);
    } catch (RefusedException e) {
      throw new ClusterException(server.address() + " refused: " + e.getMessage());
    } catch (IOException e) {
      throw new ClusterException("Lost " + server.address() + " before it was done", e);
    }
  }

  private List<Answer> survey() {
    return StripeSurvey.from(seeds, security).get(0);
  }

  private static Stream<Server> up(List<Answer> answers) {
    return answers.stream()
        .flatMap(one -> Stream.ofNullable(one.status()).map(is -> new Server(one.address(), is)));
  }

  private static Optional<Server> activeAmong(List<Answer> answers) {
    return up(answers)
        .filter(server -> server.status().isActive())
        .max(Comparator.comparingLong(server -> server.status().view()));
  }

  private static ClusterException notServing(List<Answer> answers) {
    StringBuilder text = new StringBuilder("No server is active, so the heap is not serving.");
    for (Answer answer : answers) {
      ServerStatus status = answer.status();
      text.append("\n  " + answer.address() + ": ");
      text.append(status == null ? answer.error() : status.role());
    }
    return new ClusterException(text.toString());
  }
}
