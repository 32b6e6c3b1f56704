package io.oneheap.cli;

import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.server.ClusterOptions;
import io.oneheap.server.OrderLink;
import io.oneheap.server.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A running stripe, as the commands that act on it see it. */
final class Stripe {
  /** A server that answered. */
  record Server(Address address, ServerStatus status) {}

  /** What a command does over one connection. */
  @FunctionalInterface
  interface Errand<T> {
    T run(OrderLink link) throws IOException;
  }

  private final List<Address> seeds;
  private final Security security;

  Stripe(ClusterOptions cluster) {
    this.seeds = cluster.servers();
    this.security = cluster.security(Party.OPERATOR);
  }

  /** Returns the servers that answer now. */
  List<Server> servers() {
    return StripeSurvey.from(seeds, security).stream()
        .flatMap(answer -> up(answer).stream())
        .toList();
  }

  Optional<Server> findActive() {
    return servers().stream()
        .filter(server -> server.status().isActive())
        .max(Comparator.comparingLong(server -> server.status().view()));
  }

  Server active() {
    return findActive()
        .orElseThrow(
            () -> new ClusterException("No active server answers. `oneheap status` shows why."));
  }

  <T> T order(Server server, Errand<T> errand) {
    try (OrderLink link = OrderLink.open(server.address(), security)) {
      return errand.run(link);
    } catch (OrderLink.RefusedException e) {
      throw new ClusterException(server.address() + " refused: " + e.getMessage());
    } catch (IOException e) {
      throw new ClusterException("Lost " + server.address() + " before it was done", e);
    }
  }

  private static Optional<Server> up(Answer answer) {
    return Optional.ofNullable(answer.status()).map(status -> new Server(answer.address(), status));
  }
}
