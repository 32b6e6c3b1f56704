package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.client.Aside;
import io.oneheap.admin.client.MirrorLag;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.operator.RefusedException;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.server.ClusterOptions;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A running heap's servers, as a command last saw them. */
final class RunningHeap {
  /** A server that answered. */
  record Server(Address address, ServerStatus status) {}

  /** What a command does over one connection. */
  @FunctionalInterface
  interface Errand<T> {
    T run(OperatorLink link) throws IOException;
  }

  private final List<Address> seeds;
  private final Security security;
  private List<Address> learnt = List.of();
  private List<List<Answer>> stripes = List.of();

  /** Asks nobody until {@link #survey}. */
  RunningHeap(ClusterOptions cluster) {
    this(cluster.servers(), cluster.security(Party.OPERATOR));
  }

  RunningHeap(List<Address> seeds, Security security) {
    this.seeds = seeds;
    this.security = security;
  }

  /** Returns one for another thread. */
  RunningHeap copy() {
    return new RunningHeap(known(), security);
  }

  /** Names servers to ask after the seeds, which may all move while a command runs. */
  void alsoAsk(List<Address> servers) {
    learnt = servers;
  }

  private List<Address> known() {
    return Stream.concat(seeds.stream(), learnt.stream()).distinct().toList();
  }

  /** Asks every server again. */
  RunningHeap survey() {
    return survey(StripeSurvey.LIMIT);
  }

  /** The same, but gives up sooner on a silent server if its patience is short. */
  RunningHeap survey(Duration patience) {
    Duration limit = Collections.min(List.of(patience, StripeSurvey.LIMIT));
    stripes = StripeSurvey.from(known(), security, limit);
    return this;
  }

  int stripes() {
    return stripes.size();
  }

  List<Answer> answers(int stripe) {
    return stripes.get(stripe);
  }

  /** Returns a stripe's servers that answered. */
  List<Server> servers(int stripe) {
    return stripes.stream()
        .skip(stripe)
        .limit(1)
        .flatMap(List::stream)
        .flatMap(one -> Stream.ofNullable(one.status()).map(is -> new Server(one.address(), is)))
        .toList();
  }

  Optional<Server> findActive(int stripe) {
    return servers(stripe).stream()
        .filter(server -> server.status().isActive())
        .max(Comparator.comparingLong(server -> server.status().view()));
  }

  Server active(int stripe) {
    return findActive(stripe).orElseThrow(() -> notServing(stripe));
  }

  /** Returns each stripe's active. Throws unless all have one, and they hold one heap. */
  List<Server> actives() {
    List<Server> actives = IntStream.range(0, stripes()).mapToObj(this::active).toList();
    misfit()
        .ifPresent(
            problem -> {
              throw new ClusterException(problem);
            });
    return actives;
  }

  /**
   * Returns a server to copy each of these stripes from. That is a mirror which soon has the log up
   * to the stripe's position, so that callers do not wait, and failing that the active.
   *
   * @param turn which mirror to try first, where 0 is the one with the fewest warnings
   */
  List<Server> sources(List<Server> actives, List<Long> positions, int turn) {
    List<CompletableFuture<Server>> sources =
        IntStream.range(0, actives.size())
            .mapToObj(i -> Aside.run(() -> source(actives.get(i), positions.get(i), turn)))
            .toList();
    return sources.stream().map(CompletableFuture::join).toList();
  }

  private Server source(Server active, long position, int turn) {
    List<Server> mirrors = new ArrayList<>(servers(active.status().stripe()));
    mirrors.removeIf(server -> !server.status().isInStep() || server.status().isActive());
    mirrors.sort(Comparator.comparingInt(server -> server.status().warnings().size()));
    Collections.rotate(mirrors, turn);
    return mirrors.stream()
        .filter(
            mirror ->
                mirror.status().log().savedPosition() >= position
                    || MirrorLag.soonReaches(mirror.address(), position, security))
        .findFirst()
        .orElse(active);
  }

  /** Returns links to the actives that there are, of which there must be one at least. */
  Actives links(Duration limit) {
    List<Optional<Address>> addresses =
        IntStream.range(0, stripes()).mapToObj(i -> findActive(i).map(Server::address)).toList();
    if (addresses.stream().allMatch(Optional::isEmpty)) {
      throw notServing(0);
    }
    misfit()
        .ifPresent(
            problem -> {
              throw new ClusterException(problem);
            });
    return new Actives(addresses, security, limit);
  }

  /**
   * Says so if an active does not hold the stripe that the first one expects there, or all of it.
   */
  Optional<String> misfit() {
    StripeList first = null;
    for (int stripe = 0; stripe < stripes(); stripe++) {
      Server active = findActive(stripe).orElse(null);
      if (active != null) {
        StripeList own = active.status().stripes();
        first = first == null || !first.has(stripe) ? own : first;
        Optional<String> problem = first.mismatch(active.status().heap(), stripe);
        if (problem.isPresent()) {
          return Optional.of(active.address() + " " + problem.get() + ".");
        } else if (active.status().lacksData()) {
          return Optional.of("Stripe " + stripe + " " + ServerStatus.LACKS_DATA);
        }
      }
    }
    return Optional.empty();
  }

  String noActive(int stripe) {
    return stripes() == 1
        ? "No server is active, so the heap is not serving."
        : "No server of stripe " + stripe + " is active, so calls that need it wait.";
  }

  OperatorLink open(Server server) throws IOException {
    return open(server.address(), OperatorLink.ORDER_LIMIT);
  }

  OperatorLink open(Address server, Duration limit) throws IOException {
    return OperatorLink.open(server, security, limit);
  }

  <T> T order(Server server, Errand<T> errand) {
    try (OperatorLink link = open(server)) {
      return errand.run(link);
    } catch (IOException e) {
      throw failure(server, e);
    }
  }

  static ClusterException failure(Server server, IOException cause) {
    return cause instanceof RefusedException
        ? new ClusterException(server.address() + " refused: " + cause.getMessage())
        : new ClusterException("Lost " + server.address() + " before it was done", cause);
  }

  private ClusterException notServing(int stripe) {
    StringBuilder text = new StringBuilder(noActive(stripe));
    for (Answer answer : answers(stripe)) {
      ServerStatus status = answer.status();
      text.append("\n  " + answer.address() + ": ");
      text.append(status == null ? answer.error() : status.role());
    }
    return new ClusterException(text.toString());
  }
}
