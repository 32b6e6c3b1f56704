package io.oneheap.cli;

import io.oneheap.admin.client.Aside;
import io.oneheap.admin.client.StatusClient;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks every server of a heap for its status, knowing at first only some of them. */
final class StripeSurvey {
  static final Duration LIMIT = Duration.ofSeconds(2);

  /** A server's status, or else why there is none. */
  record Answer(Address address, @Nullable ServerStatus status, @Nullable String error) {}

  private final Map<Address, CompletableFuture<Answer>> answers = new HashMap<>();
  private final Function<Address, Answer> asker;

  private StripeSurvey(Function<Address, Answer> asker) {
    this.asker = asker;
  }

  /** Returns each stripe's answers. If no seed answers, the seeds stand for one stripe. */
  static List<List<Answer>> from(List<Address> seeds, Security security, Duration limit) {
    return from(seeds, server -> askNow(server, security, limit));
  }

  static List<List<Answer>> from(List<Address> seeds, Function<Address, Answer> asker) {
    StripeSurvey survey = new StripeSurvey(asker);
    seeds.forEach(survey::begin);
    Optional<ServerStatus> first =
        survey
            .first(seeds, status -> status.stripes().isKnown())
            .or(() -> survey.first(seeds, any -> true));
    // The seed may be the only name under which that server can be reached from here.
    first.ifPresent(
        status -> {
          Address own = status.servers().get(status.self());
          survey.answers.put(own, CompletableFuture.completedFuture(new Answer(own, status, null)));
        });
    return first.isPresent() ? survey.askListed(first.get().stripes()) : survey.ask(List.of(seeds));
  }

  /** Goes by the newest list that it hears of, since a seed that is behind may lack stripes. */
  private List<List<Answer>> askListed(StripeList list) {
    List<List<Answer>> heard = ask(list.topology().stripes());
    return heard.stream()
        .flatMap(List::stream)
        .flatMap(answer -> Stream.ofNullable(answer.status()))
        .map(ServerStatus::stripes)
        .filter(other -> other.isKnown() && other.heap() == list.heap())
        .filter(other -> other.edition() > list.edition())
        .findFirst()
        .map(this::askListed)
        .orElse(heard);
  }

  private List<List<Answer>> ask(List<List<Address>> stripes) {
    stripes.forEach(servers -> servers.forEach(this::begin));
    return stripes.stream().map(servers -> servers.stream().map(this::await).toList()).toList();
  }

  private Optional<ServerStatus> first(List<Address> seeds, Predicate<ServerStatus> test) {
    return seeds.stream()
        .flatMap(seed -> Stream.ofNullable(await(seed).status()))
        .filter(test)
        .findFirst();
  }

  private void begin(Address server) {
    if (!answers.containsKey(server)) {
      answers.put(server, Aside.run(() -> asker.apply(server)));
    }
  }

  private Answer await(Address server) {
    return Objects.requireNonNull(answers.get(server)).join();
  }

  private static Answer askNow(Address server, Security security, Duration limit) {
    try {
      return new Answer(server, StatusClient.ask(server, security, limit), null);
    } catch (IOException e) {
      return new Answer(server, null, e.getClass().getSimpleName() + ": " + e.getMessage());
    }
  }
}
