package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a store accepts, another node reads back the same. */
class ReadBackIT extends TwoNodes {
  static class Diary implements Serializable {
    private static final long serialVersionUID = 1;

    transient String text = "kept";
    transient Thread writer = Thread.currentThread();

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.writeUTF(text);
    }
  }

  @Test
  void aTransientFieldIsSharedOnlyIfItsClassSerializesItByHand() {
    share(Diary::new)
        .on(
            bob,
            diary -> {
              assertThat(diary.text).isEqualTo("kept");
              assertThat(diary.writer).isNull();
            });
  }

  enum Zone {
    STALLS
  }

  static final class Seat {
    final Object zone;
    final int hash;

    Seat(Object zone) {
      this.zone = zone;
      hash = Objects.hash(zone, 1);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Seat seat && seat.zone.equals(zone);
    }
  }

  @Test
  void aKeyThatKeepsTheHashOfAnEnumIsFoundOnEveryNode() {
    Root<Map<Seat, String>> root = share(() -> new HashMap<>());
    // JVMs that have done the same work give out the same identity hashes.
    bob.run(heap -> System.identityHashCode(new Object()));
    for (TestNode node : List.of(alice, bob)) {
      root.locked(
          node,
          sold -> {
            sold.putIfAbsent(new Seat(Zone.STALLS), "sold");
            sold.putIfAbsent(new Seat(DayOfWeek.MONDAY), "sold");
            assertThat(sold).hasSize(2);
          });
    }
  }

  static final class Wait {
    final Object unit;
    private int hash;

    Wait(Object unit) {
      this.unit = unit;
    }

    @Override
    public int hashCode() {
      if (hash == 0) {
        hash = unit.hashCode();
      }
      return hash;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Wait wait && wait.unit.equals(unit);
    }
  }

  @Test
  void aKeyThatKeepsAHashWhichDiffersBetweenJvmsIsRefused() {
    share(() -> new Wait(new Box()))
        .locked(bob, key -> assertRefused(key::hashCode, "Box", "Hash a name or an id"));
    assertRefused(
        () -> share(() -> new HashMap<>(Map.of(new Wait(TimeUnit.DAYS), 1))),
        "TimeUnit",
        "Hash a name or an id");
  }

  @Test
  void aUriThatNoTextStandsForIsRefused() {
    for (String file : List.of("2027-01-05T02:00.log", "app-02:00.log")) {
      assertRefused(
          () ->
              share(
                  () ->
                      new Box(
                          URI.create("file:/logs/").relativize(URI.create("file:/logs/" + file)))),
          file,
          "\"./\"");
    }
  }

  @Test
  void valuesThatTheJdksParsersMisreadComeBackTheSame() {
    for (Object value :
        List.of(
            new BigDecimal(BigInteger.TEN, Integer.MIN_VALUE),
            new BigDecimal("-1.50E-9"),
            Instant.EPOCH.atZone(ZoneId.of("GMT0")),
            Instant.parse("2026-10-25T01:30:00Z").atZone(ZoneId.of("Europe/London")),
            URI.create("./app-02:00.log"))) {
      share(() -> new Box(value)).on(bob, box -> assertThat(box.value).isEqualTo(value));
    }
  }

  @Test
  void aRegisteredValueThatWouldNotReadBackIsRefused() {
    alice.run(heap -> heap.registerValue(Path.class, path -> "" + path.getFileName(), Path::of));
    assertRefused(() -> share(() -> new Box(Path.of("a", "b"))), "another value", "registerValue");
  }

  static final class Counted {
    int comparisons;

    @Override
    public boolean equals(Object other) {
      comparisons++;
      return other == this;
    }

    @Override
    public int hashCode() {
      return 1;
    }
  }

  @Test
  void aWriteInAnEqualsThatAQueueCallsIsSaved() {
    Root<Counted> root = share(Counted::new);
    String name = root.name();
    // Bob has never held the queue's lock, so he searches under it.
    share(() -> new LinkedBlockingQueue<Object>(List.of("another")))
        .on(
            bob,
            queue -> assertThat(queue.remove(Heap.connect().root(name, Counted::new))).isFalse());
    root.locked(alice, counted -> assertThat(counted.comparisons).isEqualTo(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void whatTheFirstReleaseStoredOpensWhole(int stripes, @TempDir Path directory)
      throws IOException {
    ClusterSpec spec =
        ClusterSpec.defaults().withJvm(TestCluster.jvm()).withStripes(stripes).withSize(1);
    Path backup = Path.of("src/test/resources/first-release-kinds.backup");
    LocalCluster.restore(directory, spec, backup, (done, total) -> {});
    try (LocalCluster servers = LocalCluster.start(directory, spec)) {
      String packages = "io.oneheap.systemtests,io.oneheap.junit";
      TestNode node = CLUSTER.node(new NodeSpec(TestCluster.jvm(), packages, servers.addresses()));
      node.run(
          heap -> {
            FirstRelease stored = heap.root("first", () -> null);
            FirstRelease expected = new FirstRelease();
            assertThat(stored.concurrent).containsExactlyInAnyOrderEntriesOf(expected.concurrent);
            assertThat(stored.hashed).containsExactlyInAnyOrderEntriesOf(expected.hashed);
            assertThat(stored.values).isEqualTo(expected.values);
            assertThat(stored.singleton).isInstanceOf(FirstRelease.Singleton.class);
            assertThat(stored.byHand).isNull();
          });
    }
  }

  @Test
  void aSingletonWithNoStateStaysOne() {
    share(FirstRelease::new)
        .on(bob, root -> assertThat(root.singleton).isSameAs(FirstRelease.Singleton.INSTANCE));
  }

  private static void assertRefused(Runnable use, String cause, String remedy) {
    assertThatThrownBy(use::run)
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll(cause, remedy);
  }
}
