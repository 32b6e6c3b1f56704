package io.oneheap.admin.client;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * A heap's servers, as one of them lists them now.
 *
 * @param server where that one is reached
 * @param route gives the address at which a listed server is reached
 */
public record StripeServers(Address server, UnaryOperator<Address> route, Security security) {
  /** A large batch keeps a sound server from answering for a second or more. */
  private static final Duration OWN_LIMIT = Duration.ofSeconds(5);

  private static final Duration OTHERS_LIMIT = Duration.ofSeconds(1);

  public static Vitals ask(Address server, Security security, Duration limit) throws IOException {
    try (OperatorLink link = OperatorLink.open(server, security, limit)) {
      return link.ask(Request.vitals());
    }
  }

  public Vitals own() throws IOException {
    return ask(server, security, OWN_LIMIT);
  }

  /** Asks every server at once. One that is down or slow gives nothing. */
  public static List<Optional<Vitals>> askAll(List<Address> servers, Security security) {
    return servers.stream().map(server -> askAside(server, security)).toList().stream()
        .map(CompletableFuture::join)
        .toList();
  }

  private static CompletableFuture<Optional<Vitals>> askAside(Address server, Security security) {
    return Aside.run(
        () -> {
          try {
            return Optional.of(ask(server, security, OTHERS_LIMIT));
          } catch (IOException e) {
            return Optional.empty();
          }
        });
  }
}
