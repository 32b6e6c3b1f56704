package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class EditedKeysInOutageIT {
  @RegisterExtension
  static final TestCluster CLUSTER = new TestCluster(spec -> spec.withStripes(2).withSize(1));

  /** Enough that each stripe has one. */
  private static final int KEYS = 16;

  private static Map<Object, Integer> map = Map.of();

  @Test
  void aMissIsNoAnswerIfAnotherVersionStoredTheKeyBeforeAStripeWent(@TempDir Path directory)
      throws Exception {
    TestNode older = CLUSTER.node();
    TestNode newer = CLUSTER.node();
    String body = "{ record Key(%s) {} public static Object key(int id) { return new Key(%s); } }";
    TwoVersions.deploy(directory, older, "Keys", body.formatted("int id", "id"));
    TwoVersions.deploy(directory, newer, "Keys", body.formatted("int id, int zone", "id, 0"));
    for (TestNode node : List.of(older, newer)) {
      node.run(heap -> map = heap.root("map", () -> new ConcurrentHashMap<>()));
    }
    older.run(heap -> assertThat(map.get(EditedKeysIT.key(0))).isNull());
    newer.run(
        heap -> {
          for (int id = 0; id < KEYS; id++) {
            map.put(EditedKeysIT.key(id), id);
          }
        });

    CLUSTER.servers().server(1).kill();
    Thread.sleep(
        4000); // A node shows no sign of taking a stripe for away, which it does after 3 s.
    List<Pending<Integer>> reads =
        IntStream.range(0, KEYS)
            .mapToObj(id -> older.<Integer>submit(heap -> map.get(EditedKeysIT.key(id))))
            .toList();
    Await.within(Duration.ofSeconds(2), () -> reads.stream().anyMatch(Pending::isDone));
    CLUSTER.servers().startAll();

    for (Pending<Integer> read : reads) {
      assertThatThrownBy(read::get).hasMessageContaining("would not find");
    }
  }
}
