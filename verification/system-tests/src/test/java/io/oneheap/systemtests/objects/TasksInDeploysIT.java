package io.oneheap.systemtests.objects;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An executor's tasks, while two versions of the program run. */
class TasksInDeploysIT {
  private static final String NOTICE =
      """
      implements java.util.concurrent.Callable<String> {
        enum Channel { %s }
        static class Pdf { static String render() { return "PDF"; } }
        Channel channel;
        public Notice(String name) { channel = Channel.valueOf(name); }
        public String call() { return channel == Channel.PDF ? Pdf.render() : channel.name(); }
      }
      """;

  /** The JVM remembers a class that it has missed, so the second such failure takes another way. */
  private static final List<String> CHANNELS = List.of("SMS", "PDF", "PDF");

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path directory;

  @Test
  void anOldNodeLeavesWhatItCannotRunToANewOne() throws Exception {
    TestNode old = oldNode();
    TestNode current = cluster.node();
    TwoVersions.deploy(directory, current, "Notice", NOTICE.formatted("PDF, SMS"));
    current.run(
        heap -> {
          ScheduledExecutorService later = heap.executor("notices");
          Map<Integer, Future<?>> futures = futures(heap);
          heap.atomically(
              List.of(futures),
              () -> {
                for (int i = 0; i < CHANNELS.size(); i++) {
                  futures.put(i, later.schedule(notice(CHANNELS.get(i)), i, SECONDS));
                }
                later.shutdownNow();
              });
        });
    old.run(heap -> heap.executor("notices"));
    assertThat(Await.within(Duration.ofMinutes(1), () -> failuresOf(old) >= CHANNELS.size()))
        .isTrue();
    old.process().stop();
    current.run(
        heap -> {
          heap.executor("notices");
          for (int i = 0; i < CHANNELS.size(); i++) {
            assertThat(futures(heap).get(i).get(1, MINUTES)).isEqualTo(CHANNELS.get(i));
          }
        });
  }

  @Test
  void aTaskFailsAtOnceIfTheNodeThatScheduledItLacksItsCode() throws Exception {
    oldNode()
        .run(
            heap -> {
              Future<?> future = heap.executor("notices").submit(notice("PDF"));
              assertThatThrownBy(() -> future.get(1, MINUTES))
                  .hasMessageContaining("NoClassDefFoundError");
            });
  }

  /** Only the new node's JDK has the zone. The old one has met a zone that it knows before. */
  @Test
  void soItDoesWithATaskWhoseTimeZoneItLacks() {
    TestNode old = cluster.node();
    TestNode current = cluster.node();
    current.run(
        heap -> {
          ZoneRulesProvider.registerProvider(new NewZone());
          heap.root("known", () -> new Box(noonIn("Europe/Zurich")));
          ScheduledExecutorService later = heap.executor("notices");
          Map<Integer, Future<?>> futures = futures(heap);
          heap.atomically(
              List.of(futures),
              () -> {
                futures.put(0, later.schedule(new TimeNotice(noonIn(NewZone.ID)), 0, SECONDS));
                futures.put(1, later.schedule(new ZoneNotice(ZoneId.of(NewZone.ID)), 1, SECONDS));
                later.shutdownNow();
              });
        });
    old.run(
        heap -> {
          assertThat(heap.root("known", Box::new).value).isEqualTo(noonIn("Europe/Zurich"));
          heap.executor("notices");
        });
    assertThat(Await.within(Duration.ofMinutes(1), () -> failuresOf(old) >= 2)).isTrue();
    old.process().stop();
    current.run(
        heap -> {
          heap.executor("notices");
          assertThat(futures(heap).get(0).get(1, MINUTES)).isEqualTo(NewZone.ID);
          assertThat(futures(heap).get(1).get(1, MINUTES)).isEqualTo(NewZone.ID);
        });
  }

  private static ZonedDateTime noonIn(String zone) {
    return ZonedDateTime.of(2030, 7, 1, 12, 0, 0, 0, ZoneId.of(zone));
  }

  record TimeNotice(ZonedDateTime departs) implements Callable<String> {
    @Override
    public String call() {
      return departs.getZone().getId();
    }
  }

  record ZoneNotice(ZoneId zone) implements Callable<String> {
    @Override
    public String call() {
      return zone.getId();
    }
  }

  private static final class NewZone extends ZoneRulesProvider {
    static final String ID = "Europe/Larkspur";

    @Override
    protected Set<String> provideZoneIds() {
      return Set.of(ID);
    }

    @Override
    protected ZoneRules provideRules(String id, boolean forCaching) {
      return ZoneRules.of(ZoneOffset.ofHours(1));
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String id) {
      return new TreeMap<>(Map.of("first", provideRules(id, false)));
    }
  }

  private TestNode oldNode() throws Exception {
    TestNode node = cluster.node();
    TwoVersions.deploy(directory, node, "Notice", NOTICE.formatted("PDF"));
    try (Stream<Path> files = Files.walk(directory)) {
      Files.delete(files.filter(each -> each.endsWith("Notice$Pdf.class")).findAny().orElseThrow());
    }
    return node;
  }

  private static long failuresOf(TestNode node) {
    return contentOf(node.process().log().toFile())
        .lines()
        .filter(line -> line.contains("Notice of executor"))
        .count();
  }

  private static Map<Integer, Future<?>> futures(Heap heap) {
    return heap.root("futures", () -> new ConcurrentHashMap<>());
  }

  private static Callable<?> notice(String channel) {
    try {
      return (Callable<?>) TwoVersions.deployed.getConstructor(String.class).newInstance(channel);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(channel, e);
    }
  }
}
