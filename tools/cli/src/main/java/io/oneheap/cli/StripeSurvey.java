package io.oneheap.cli;

import io.oneheap.admin.client.StatusClient;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks every server of a stripe for its status, knowing at first only some of them. */
final class StripeSurvey {
  private static final Duration LIMIT = Duration.ofSeconds(2);

  /** A server's status, or else why there is none. */
  record Answer(Address address, @Nullable ServerStatus status, @Nullable String error) {}

  private final Map<Address, Answer> answers = new HashMap<>();
  private final Security security;

  private StripeSurvey(Security security) {
    this.security = security;
  }

  /** Returns an answer for each server of the stripe, or for each seed if none of them answers. */
  static List<Answer> from(List<Address> seeds, Security security) {
    StripeSurvey survey = new StripeSurvey(security);
    Optional<ServerStatus> first =
        seeds.stream().map(seed -> survey.ask(seed).status()).filter(s -> s != null).findFirst();
    // The seed may be the only name under which that server can be reached from here.
    first.ifPresent(
        status -> {
          Address own = status.servers().get(status.self());
          survey.answers.put(own, new Answer(own, status, null));
        });
    return first.map(ServerStatus::servers).orElse(seeds).stream().map(survey::ask).toList();
  }

  private Answer ask(Address server) {
    return answers.computeIfAbsent(server, this::askNow);
  }

  private Answer askNow(Address server) {
    try {
      return new Answer(server, StatusClient.ask(server, security, LIMIT), null);
    } catch (IOException e) {
      return new Answer(server, null, e.getClass().getSimpleName() + ": " + e.getMessage());
    }
  }
}
