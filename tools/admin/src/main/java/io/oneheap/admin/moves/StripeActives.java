package io.oneheap.admin.moves;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.client.StripeServers;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.RefusedException;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Asks each stripe's active, and finds it again after a failover. */
final class StripeActives {
  private static final Duration LIMIT = Duration.ofSeconds(3);

  private final Topology topology;
  private final Security security;
  private final Map<Integer, Address> known = new HashMap<>();

  StripeActives(Topology topology, Security security) {
    this.topology = topology;
    this.security = security;
  }

  /** Returns every stripe's answer. */
  <T> List<T> askAll(Request<T> request) throws IOException {
    List<T> answers = new ArrayList<>();
    for (int stripe = 0; stripe < topology.count(); stripe++) {
      answers.add(ask(stripe, request));
    }
    return answers;
  }

  <T> T ask(int stripe, Request<T> request) throws IOException {
    Address active = known.containsKey(stripe) ? known.remove(stripe) : find(stripe);
    try (OperatorLink link = OperatorLink.open(active, security, LIMIT)) {
      T answer = link.ask(request);
      known.put(stripe, active);
      return answer;
    } catch (RefusedException e) {
      throw e;
    } catch (IOException e) {
      throw new IOException("The active of stripe " + stripe + " does not answer.", e);
    }
  }

  private Address find(int stripe) throws IOException {
    List<Address> servers = topology.servers(stripe);
    return StripeServers.askAll(servers, security).stream()
        .flatMap(Optional::stream)
        .map(Vitals::status)
        .filter(status -> status.isActive() && !status.lacksData())
        .max(Comparator.comparingLong(ServerStatus::view))
        .map(status -> servers.get(status.self()))
        .orElseThrow(() -> new IOException("Stripe " + stripe + " is not serving."));
  }
}
