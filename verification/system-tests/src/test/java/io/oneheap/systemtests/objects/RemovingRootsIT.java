package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** Removing a root is a write, and follows the rules of one. */
class RemovingRootsIT extends TwoNodes {
  static class Tray {
    int orders;

    Tray(int orders) {
      this.orders = orders;
    }
  }

  /** Returns the root, or makes it with this many orders. */
  private static Tray tray(Heap heap, String name, int orders) {
    return heap.root(name, () -> new Tray(orders));
  }

  @Test
  void anAtomicBodyThatThrowsRemovesNothing() {
    alice.run(
        heap -> {
          Tray old = tray(heap, "undone", 1);
          Runnable body =
              () -> {
                assertThat(heap.removeRoot("undone")).isTrue();
                assertThat(tray(heap, "undone", 2).orders).isEqualTo(2);
                throw new IllegalStateException("the totals differ");
              };
          assertThatThrownBy(() -> heap.atomically(List.of(old), body))
              .hasMessage("the totals differ");
          assertThat(tray(heap, "undone", 3)).isSameAs(old);
        });
    bob.run(heap -> assertThat(tray(heap, "undone", 3).orders).isOne());
  }

  @Test
  void anAtomicBodyReplacesARootInOneBatch() {
    alice.run(
        heap -> {
          Tray old = tray(heap, "replaced", 1);
          long batches = heap.statistics().batches();
          heap.atomically(
              List.of(old),
              () -> {
                heap.removeRoot("replaced");
                tray(heap, "replaced", 2).orders += old.orders;
              });
          assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
        });
    bob.run(heap -> assertThat(tray(heap, "replaced", 0).orders).isEqualTo(3));
  }

  static class Keeper {
    static final Tray TRAY = tray(Heap.connect(), "kept", 2);
  }

  @Test
  void aTaskSeesTheReplacement_andNeitherItNorAnInitializerGetsTheRemovedRoot() {
    alice.run(
        heap -> {
          Tray old = tray(heap, "kept", 1);
          Supplier<Tray> inTask =
              () -> CompletableFuture.supplyAsync(() -> tray(heap, "kept", 2)).join();
          heap.atomically(
              List.of(old),
              () -> {
                heap.removeRoot("kept");
                assertThatThrownBy(inTask::get).hasCauseInstanceOf(UnshareableException.class);
                assertThatThrownBy(() -> Keeper.TRAY.hashCode())
                    .hasCauseInstanceOf(UnshareableException.class);
                assertThat(tray(heap, "kept", 3)).isSameAs(inTask.get());
              });
        });
  }

  @Test
  void aRemovalIsNotSavedWithoutTheWritesBeforeIt() {
    alice.run(
        heap -> {
          Tray day = tray(heap, "day", 1);
          Tray archive = tray(heap, "archive", 0);
          long batches = heap.statistics().batches();
          synchronized (archive) {
            archive.orders += day.orders;
            heap.removeRoot("day");
          }
          assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
        });
  }

  @Test
  void aSnapshotKeepsItsRootsAndRemovesNone() {
    alice.run(
        heap -> {
          Tray old = tray(heap, "seen", 1);
          assertThatThrownBy(() -> heap.snapshot(() -> heap.removeRoot("seen")))
              .isInstanceOf(UnlockedWriteException.class);
          Runnable replace =
              () -> {
                heap.removeRoot("seen");
                tray(heap, "seen", 2);
              };
          Tray seen =
              heap.snapshot(
                  () -> {
                    CompletableFuture.runAsync(replace).join();
                    return tray(heap, "seen", 3);
                  });
          assertThat(seen).isSameAs(old);
          assertThat(tray(heap, "seen", 3).orders).isEqualTo(2);
        });
  }
}
