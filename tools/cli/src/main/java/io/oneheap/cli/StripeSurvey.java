package io.oneheap.cli;

import io.oneheap.admin.client.Aside;
import io.oneheap.admin.client.StatusClient;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Seeds;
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
import java.util.stream.IntStream;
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

  /**
   * Returns each stripe's answers. If no seed answers, the seeds stand for one stripe. Throws if
   * the {@link Seeds} leave it open which of two heaps is meant, unless that one serves nobody.
   */
  static List<List<Answer>> from(List<Address> seeds, Security security, Duration limit) {
    return from(seeds, server -> askNow(server, security, limit));
  }

  static List<List<Answer>> from(List<Address> seeds, Function<Address, Answer> asker) {
    StripeSurvey survey = new StripeSurvey(asker);
    seeds.forEach(survey::begin);
    Seeds heaps = new Seeds(seeds);
    for (Address seed : seeds) {
      survey.statusOf(seed).ifPresent(status -> heaps.heard(seed, status.stripes()));
    }
    Address guide =
        heaps
            .best()
            .or(() -> seeds.stream().filter(seed -> survey.statusOf(seed).isPresent()).findFirst())
            .orElse(null);
    if (guide == null) {
      return survey.ask(List.of(seeds));
    }
    ServerStatus status = survey.statusOf(guide).orElseThrow();
    // The seed may be the only name under which that server can be reached from here.
    Address own = status.servers().get(status.self());
    survey.answers.put(own, CompletableFuture.completedFuture(new Answer(own, status, null)));
    List<List<Answer>> heard = survey.askListed(status.stripes());
    Optional<String> objection = heaps.objectionTo(status.stripes());
    if (objection.isPresent() && statuses(heard).anyMatch(ServerStatus::isActive)) {
      throw new ClusterException(guide + " " + objection.get() + ".");
    }
    return heard;
  }

  /** Goes by the newest list that it hears of, since a seed that is behind may lack stripes. */
  private List<List<Answer>> askListed(StripeList list) {
    List<List<Answer>> heard = ask(list.topology().stripes());
    return statuses(heard)
        .map(ServerStatus::stripes)
        .filter(other -> other.isKnown() && other.heap() == list.heap())
        .filter(other -> other.edition() > list.edition())
        .findFirst()
        .map(this::askListed)
        .orElseGet(
            () ->
                IntStream.range(0, heard.size())
                    .mapToObj(stripe -> withoutStrangers(heard.get(stripe), list, stripe))
                    .toList());
  }

  /**
   * A server that serves another heap at a listed address counts as down. If no server holds the
   * listed stripe, the stripe itself does not fit, which {@link RunningHeap#misfit} reports.
   */
  private static List<Answer> withoutStrangers(List<Answer> servers, StripeList list, int stripe) {
    if (!list.has(stripe)
        || statuses(List.of(servers)).noneMatch(is -> is.heap() == list.id(stripe))) {
      return servers;
    }
    return servers.stream()
        .map(
            answer ->
                Optional.ofNullable(answer.status())
                    .filter(status -> status.isInStep() && status.heap() != list.id(stripe))
                    .map(status -> new Answer(answer.address(), null, stranger(status, list)))
                    .orElse(answer))
        .toList();
  }

  private static String stranger(ServerStatus status, StripeList list) {
    return "It serves the heap %016x, not %016x".formatted(status.stripes().heap(), list.heap());
  }

  private static Stream<ServerStatus> statuses(List<List<Answer>> stripes) {
    return stripes.stream()
        .flatMap(List::stream)
        .flatMap(answer -> Stream.ofNullable(answer.status()));
  }

  private List<List<Answer>> ask(List<List<Address>> stripes) {
    stripes.forEach(servers -> servers.forEach(this::begin));
    return stripes.stream().map(servers -> servers.stream().map(this::await).toList()).toList();
  }

  private Optional<ServerStatus> statusOf(Address server) {
    return Optional.ofNullable(await(server).status());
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
