package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cli.StripeSurvey.Answer;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.operator.RefusedException;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import io.oneheap.server.ClusterOptions;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "purge",
    sortOptions = false,
    description = {
      "Erases from every server's store and files what is unreachable or overwritten by now.",
      "It frees nothing that a node still holds. Every server must be up."
    })
final class PurgeCommand extends Subcommand {
  /** Long enough for a failover, or for a server to be started again. */
  private static final Duration ABSENCE_LIMIT = Duration.ofSeconds(30);

  private static final Duration COLLECT_REST = Duration.ofMillis(200);

  /** Each request wipes for up to a millisecond, so this leaves a server most of its time. */
  private static final Duration WIPE_REST = Duration.ofMillis(5);

  private static final Duration REMARK_REST = Duration.ofSeconds(10);

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      description = "When to give up, and say what it waits for. Default: 30m.")
  String timeout = "30m";

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  private Instant deadline = Instant.MAX;
  private Instant nextRemark = Instant.MAX;

  /** What a command does over several connections. */
  private interface Stage<T> {
    T run(Links links) throws IOException;
  }

  @Override
  boolean run() {
    Duration limit = parse("--timeout", timeout, Units::parseDuration);
    require(limit.compareTo(Duration.ZERO) > 0, "--timeout must be positive, such as 30m.");
    deadline = Instant.now().plus(limit);
    nextRemark = Instant.now().plus(REMARK_REST);
    RunningHeap heap = new RunningHeap(cluster);
    requireWhole(heap, Duration.ZERO);
    if (heap.actives().stream().anyMatch(one -> one.status().level() < Release.THIRD_LEVEL)) {
      throw new ClusterException(
          "This needs level %d. Finish the upgrade with `oneheap upgrade`."
              .formatted(Release.THIRD_LEVEL));
    }
    Map<Integer, Long> positions = persist(heap, links -> collect(heap, links));
    int servers = persist(heap, links -> wipe(heap, links, positions));
    print(
        """
        Purged. None of the %d servers stores what was unreachable or overwritten at the start.
        These still may, so delete or replace them:
          every backup that was made before %s
          every archive of `backup --follow` that can restore an earlier time
          copies of the servers' directories, and those of servers that were replaced or removed
        A server's buffers and Java heap may have traces until they are reused, or it restarts."""
            .formatted(servers, Instant.now().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1)));
    return true;
  }

  /** Begins a stage again after each failover, since servers save nothing about it. */
  private <T> T persist(RunningHeap heap, Stage<T> stage) {
    while (true) {
      try (Links links = new Links(heap)) {
        return stage.run(links);
      } catch (IOException e) {
        waitFor(String.valueOf(e.getMessage()), COLLECT_REST);
        requireWhole(heap, ABSENCE_LIMIT);
      }
    }
  }

  /** Returns, by stripe, a position in the log by which all that garbage is freed. */
  private Map<Integer, Long> collect(RunningHeap heap, Links links) throws IOException {
    List<Server> actives = heap.actives();
    // Twice, so that no stripe counts a cycle in which another did not yet mark exactly.
    links.ask(actives, any -> Request.collect(true));
    links.ask(actives, any -> Request.collect(true));
    await(links, actives, any -> Request.collect(false), COLLECT_REST);
    Map<Integer, Long> positions = new HashMap<>();
    links.ask(actives, any -> Request.mark()).forEach((by, at) -> positions.put(stripeOf(by), at));
    return positions;
  }

  private int wipe(RunningHeap heap, Links links, Map<Integer, Long> positions) throws IOException {
    requireWhole(heap, ABSENCE_LIMIT);
    List<Server> servers =
        IntStream.range(0, heap.stripes()).mapToObj(heap::servers).flatMap(List::stream).toList();
    await(
        links, servers, one -> Request.wipe(positions.getOrDefault(stripeOf(one), 0L)), WIPE_REST);
    return servers.size();
  }

  private static int stripeOf(Server server) {
    return server.status().stripe();
  }

  /** Asks until all say in one round that they await nothing. */
  private void await(
      Links links, List<Server> servers, Function<Server, Request<String>> request, Duration rest)
      throws IOException {
    while (true) {
      String awaited =
          links.ask(servers, request).entrySet().stream()
              .filter(answer -> !answer.getValue().isEmpty())
              .map(answer -> answer.getKey().address() + ": " + answer.getValue() + ".")
              .collect(Collectors.joining("\n  "));
      if (awaited.isEmpty()) {
        return;
      }
      waitFor(awaited, rest);
    }
  }

  private void waitFor(String awaited, Duration rest) {
    if (Instant.now().isAfter(deadline)) {
      throw new ClusterException(
          "Not purged after %s:\n  %s\nEnd what it waits for, or give a longer --timeout."
              .formatted(timeout, awaited));
    } else if (Instant.now().isAfter(nextRemark)) {
      nextRemark = Instant.now().plus(REMARK_REST);
      remark("Waiting:\n  " + awaited);
    }
    Await.sleep(rest);
  }

  private static void requireWhole(RunningHeap heap, Duration patience) {
    if (!Await.within(patience, () -> lack(heap.survey()).isEmpty())) {
      lack(heap)
          .ifPresent(
              lack -> {
                throw new ClusterException(
                    "Not purged. " + lack + " Start it or replace it, and run this again.");
              });
    }
  }

  private static Optional<String> lack(RunningHeap heap) {
    for (int stripe = 0; stripe < heap.stripes(); stripe++) {
      for (Answer answer : heap.answers(stripe)) {
        if (answer.status() == null) {
          return Optional.of(
              "Server %s is absent: %s.".formatted(answer.address(), answer.error()));
        }
      }
      if (heap.findActive(stripe).isEmpty()) {
        return Optional.of(heap.noActive(stripe));
      }
    }
    return Optional.empty();
  }

  /** A server's share of the work lasts as long as its link here. */
  private static final class Links implements Closeable {
    private final RunningHeap heap;
    private final Map<Server, OperatorLink> open = new HashMap<>();

    Links(RunningHeap heap) {
      this.heap = heap;
    }

    <T> Map<Server, T> ask(List<Server> servers, Function<Server, Request<T>> request)
        throws IOException {
      Map<Server, T> answers = new LinkedHashMap<>();
      for (Server server : servers) {
        try {
          answers.put(server, linkTo(server).order(request.apply(server)));
        } catch (IOException e) {
          if (e instanceof RefusedException && Reply.NEEDS_OPERATOR.equals(e.getMessage())) {
            throw RunningHeap.failure(server, e);
          }
          throw new IOException(server.address() + ": " + e.getMessage(), e);
        }
      }
      return answers;
    }

    private OperatorLink linkTo(Server server) throws IOException {
      OperatorLink link = open.get(server);
      if (link == null) {
        link = heap.open(server);
        open.put(server, link);
      }
      return link;
    }

    @Override
    public void close() throws IOException {
      for (OperatorLink link : open.values()) {
        link.close();
      }
    }
  }
}
