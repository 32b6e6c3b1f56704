package io.oneheap.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LimitsIT {
  /** One stripe, so that what is full for one shelf is full for all. */
  @RegisterExtension
  static final TestCluster cluster =
      new TestCluster(
          spec -> spec.withStripes(1).withArguments(server -> List.of("--capacity=48m")));

  private static final int MEGABYTE = 1 << 20;
  private static TestNode writer;
  private static TestNode reader;

  static final class Shelf {
    int changes;
    final List<String> texts = new ArrayList<>();
    final List<byte[]> blocks = new ArrayList<>();

    static Shelf of(Heap heap, String name) {
      return heap.root(name, Shelf::new);
    }

    synchronized void change(Runnable change) {
      changes++;
      change.run();
    }

    synchronized List<Integer> counts() {
      return List.of(changes, texts.size(), blocks.size());
    }
  }

  @BeforeAll
  static void startNodes() {
    writer = cluster.node("-Xmx1g");
    reader = cluster.node();
  }

  @Test
  void anOversizedBatchIsRefusedWhole() {
    assertThatThrownBy(() -> writer.run(heap -> addBlocks(heap, "batch", 65, MEGABYTE)))
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContainingAll("batch", "64 M");
    assertUntouchedAndUsable("batch");
  }

  /** Spring Boot's buildpacks allow this much. */
  @Test
  void aNodeWithLittleDirectMemorySendsAndReceivesLongerFrames() {
    TestNode small = cluster.node("-Xmx1g", "-XX:MaxDirectMemorySize=10m");
    small.run(
        heap -> {
          List<Callable<Object>> batches = new ArrayList<>();
          for (int i = 1; i <= 40; i++) {
            int bytes = i == 40 ? 12 * MEGABYTE : i * i * 300;
            batches.add(Executors.callable(() -> addBlocks(heap, "sent" + bytes, 1, bytes)));
          }
          ExecutorService pool = Executors.newFixedThreadPool(batches.size());
          for (Future<Object> batch : pool.invokeAll(batches)) {
            batch.get();
          }
          pool.shutdown();
        });
    writer.run(heap -> addBlocks(heap, "received", 1, 12 * MEGABYTE));

    small.run(heap -> assertThat(Shelf.of(heap, "received").blocks.get(0)[MEGABYTE]).isZero());
  }

  @Test
  void anOversizedArrayIsRefusedWhereItIsStored() {
    writer.run(
        heap -> {
          Shelf shelf = Shelf.of(heap, "array");
          synchronized (shelf) {
            assertThatThrownBy(() -> shelf.blocks.add(new byte[33 * MEGABYTE]))
                .isInstanceOf(UnshareableException.class)
                .hasMessageContainingAll("byte[]", "32 M");
          }
        });
    assertUntouchedAndUsable("array");
  }

  @Test
  void anObjectCannotGrowPastTheLimitInSmallBatches() {
    writer.run(heap -> addTexts(heap, 17));
    assertThatThrownBy(() -> writer.run(heap -> addTexts(heap, 16)))
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContainingAll("object", "32 M");

    assertCounts("growing", 1, 17, 0);
    writer.run(heap -> clearTexts(heap, "growing"));
    assertCounts("growing", 2, 0, 0);
  }

  @Test
  void aFullStoreRefusesByNameAndRemovalRestoresService() {
    assertThatThrownBy(
            () ->
                writer.run(
                    heap -> {
                      for (int i = 0; i < 100; i++) {
                        addText(heap, "filler " + i);
                      }
                    }))
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContaining("full");
    assertThat(cluster.servers().active().awaitStatus().warnings()).isNotEmpty();
    assertThatThrownBy(() -> reader.run(heap -> addText(heap, "filler 0")))
        .isInstanceOf(BatchRefusedException.class);
    assertCounts("filler 0", 1, 1, 0);

    writer.run(
        heap -> {
          for (int i = 0; i < 100; i++) {
            clearTexts(heap, "filler " + i);
          }
        });
    reader.run(heap -> addText(heap, "filler 0"));
    assertCounts("filler 0", 3, 1, 0);
  }

  private static void assertUntouchedAndUsable(String name) {
    assertCounts(name, 0, 0, 0);
    writer.run(heap -> addBlocks(heap, name, 1, 1));
    assertCounts(name, 1, 0, 1);
  }

  private static void assertCounts(String name, Integer... counts) {
    for (TestNode node : List.of(writer, reader)) {
      List<Integer> found = node.call(heap -> Shelf.of(heap, name).counts());
      assertThat(found).containsExactly(counts);
    }
  }

  private static void addBlocks(Heap heap, String name, int count, int bytes) {
    Shelf shelf = Shelf.of(heap, name);
    shelf.change(
        () -> {
          for (int i = 0; i < count; i++) {
            shelf.blocks.add(new byte[bytes]);
          }
        });
  }

  private static void addTexts(Heap heap, int megabytes) {
    Shelf shelf = Shelf.of(heap, "growing");
    shelf.change(() -> shelf.texts.addAll(Collections.nCopies(megabytes, "x".repeat(MEGABYTE))));
  }

  private static void addText(Heap heap, String name) {
    Shelf shelf = Shelf.of(heap, name);
    shelf.change(() -> shelf.texts.add("x".repeat(MEGABYTE)));
  }

  private static void clearTexts(Heap heap, String name) {
    Shelf shelf = Shelf.of(heap, name);
    shelf.change(shelf.texts::clear);
  }
}
