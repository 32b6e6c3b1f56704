package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.systemtests.objects.Things.Kind;
import io.oneheap.unwoven.Allocations;
import java.io.IOException;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.logging.LogManager;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Has each allocation fail, one at a time, that the node and the runtime make for a step. */
class OutOfMemoryIT extends TwoNodes {
  private static final int STUCK_SECONDS = 15;

  @TempDir static Path directory;

  /** A step that met an error, and then another. At least {@code returned} of them are saved. */
  record Trial(Kind kind, String root, int returned, boolean left, String place)
      implements Serializable {}

  @Test
  void theThreadIsSoundOrTheNodeLeaves() throws IOException {
    Path jar = directory.resolve("allocations.jar");
    try (FileSystem zip = FileSystems.newFileSystem(jar, Map.of("create", true))) {
      Files.write(
          Files.createDirectory(zip.getPath("META-INF")).resolve("MANIFEST.MF"),
          List.of("Premain-Class: " + Allocations.class.getName()));
    }
    List<Trial> trials = CLUSTER.node("-javaagent:" + jar).call(OutOfMemoryIT::failEachAllocation);

    assertThat(trials).anyMatch(Trial::left).anyMatch(trial -> !trial.left());
    alice.run(heap -> checkAll(heap, trials));
  }

  @Test
  void aTaskThatHangsShowsItsStack() {
    bob.run(heap -> {});
    Pending<Void> stuck = bob.start(heap -> Thread.currentThread().join());

    String firstThread = "[^\"]*\"task-[^\"]*\"[^\"]*Thread.join[^\"]*\"(?s).*";
    assertThat(
            Await.within(
                Duration.ofSeconds(STUCK_SECONDS), () -> stuck.stacks().matches(firstThread)))
        .as(stuck::stacks)
        .isTrue();
  }

  @Test
  void aFailureThatCannotBeSentIsNoHang() {
    assertThatThrownBy(() -> bob.run(heap -> throwUnsendable())).hasMessageContaining("unsendable");
  }

  private static void throwUnsendable() {
    throw new IllegalStateException("unsendable") {
      final Object notSerializable = new Object();
    };
  }

  private static List<Trial> failEachAllocation(Heap first) throws Exception {
    LogManager.getLogManager().reset(); // Each node that leaves says so.
    for (Kind kind : Kind.values()) {
      kind.step.take(first.root(kind.name(), Things::new));
    }
    List<Trial> trials = new ArrayList<>();
    Heap heap = joinAnew(first);
    for (Kind kind : Kind.values()) {
      Allocations.forget();
      for (Trial trial; (trial = attempt(heap, kind)) != null; ) {
        trials.add(trial);
        heap = trial.left() ? joinAnew(first) : heap;
      }
    }
    assertThat(Await.within(Duration.ofSeconds(STUCK_SECONDS), () -> sweepers() <= 2))
        .as("only the two nodes that have not left keep a sweeper")
        .isTrue();
    return trials;
  }

  private static long sweepers() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("oneheap-sweeper"))
        .count();
  }

  /** Returns null if every allocation of the step has failed before. */
  private static Trial attempt(Heap heap, Kind kind) throws Exception {
    String root = UUID.randomUUID().toString();
    Things things = heap.root(root, Things::new);
    String place = null;
    int returned = 0;
    Allocations.arm();
    try {
      kind.step.take(things);
      returned++;
    } catch (OutOfMemoryError | OutcomeUnknownException | HeapUnavailableException e) {
      place = Arrays.stream(e.getStackTrace()).skip(1).limit(5).toList().toString();
    }
    if (!Allocations.disarm()) {
      assertThat(place).isNull();
      return null;
    }
    try {
      kind.step.take(things);
      return new Trial(kind, root, returned + 1, false, place);
    } catch (HeapUnavailableException e) {
      assertThat(e).hasMessageContainingAll("OutOfMemoryError", "Restart");
      return new Trial(kind, root, returned, true, place);
    }
  }

  private static void checkAll(Heap heap, List<Trial> trials) {
    List<CompletableFuture<Object>> counts =
        trials.stream()
            .map(
                trial ->
                    CompletableFuture.<Object>supplyAsync(
                            () ->
                                trial.kind().saved.applyAsInt(heap.root(trial.root(), Things::new)),
                            work -> new Thread(work).start())
                        .orTimeout(STUCK_SECONDS, TimeUnit.SECONDS)
                        .exceptionally(Throwable::toString))
            .toList();
    List<String> wrong = new ArrayList<>();
    for (int i = 0; i < trials.size(); i++) {
      Trial trial = trials.get(i);
      Object saved = counts.get(i).join();
      if (!List.of(trial.returned(), trial.returned() + 1).contains(saved)) {
        wrong.add("\n" + saved + " for " + trial);
      }
    }
    assertThat(wrong).isEmpty();
  }

  /**
   * Stands in for a restart, which would take a second. The new node takes its ids from the first,
   * or it would wait for the lease of the last one to expire.
   */
  private static Heap joinAnew(Heap first) throws ReflectiveOperationException {
    field(Class.forName("io.oneheap.runtime.boot.Boot"), "heap").set(null, null);
    Heap heap = Heap.connect();
    Field node = field(heap.getClass(), "node");
    Field ids = field(node.getType(), "ids");
    ids.set(node.get(heap), ids.get(node.get(first)));
    return heap;
  }

  private static Field field(Class<?> type, String name) throws NoSuchFieldException {
    Field field = type.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
