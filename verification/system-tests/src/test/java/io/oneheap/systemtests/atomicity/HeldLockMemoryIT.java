package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One section reads more than its node's Java heap holds, while a rival changes the first page. */
class HeldLockMemoryIT {
  private static final int PAGES = 600;
  private static final int CHARS = 200_000;
  private static final Semaphore HAS_READ = new Semaphore(0);
  private static final Semaphore RIVAL_IS_DONE = new Semaphore(0);

  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode small;
  private static TestNode rival;

  static final class Page {
    final String text = "x".repeat(CHARS);
    int views;
    int likes;
  }

  @BeforeAll
  static void writePages() {
    small = cluster.node("-Xmx96m");
    rival = cluster.node();
    rival.run(
        heap -> {
          List<Page> pages = pages(heap);
          for (int i = 0; i < PAGES; i += 20) {
            synchronized (pages) {
              for (int j = 0; j < 20; j++) {
                pages.add(new Page());
              }
            }
          }
        });
  }

  @Test
  void itsWriteIsSavedBesideAChangeToAnotherField_andRefusedOverOneToItsOwn() {
    var reader =
        small.submit(
            heap -> {
              viewAfterReadingAll(heap);
              assertThatThrownBy(() -> viewAfterReadingAll(heap))
                  .isInstanceOf(BatchRefusedException.class);
              return true;
            });
    for (boolean sameField : new boolean[] {false, true}) {
      small.run(heap -> HAS_READ.acquire());
      rival.run(
          heap -> {
            Page first = pages(heap).get(0);
            synchronized (first) {
              if (sameField) {
                first.views++;
              } else {
                first.likes++;
              }
            }
          });
      small.run(heap -> RIVAL_IS_DONE.release());
    }
    assertThat(reader.get()).isTrue();
  }

  private static void viewAfterReadingAll(Heap heap) {
    List<Page> pages = pages(heap);
    synchronized (pages) {
      int views = pages.get(0).views;
      long chars = 0;
      try {
        for (int i = 0; i < PAGES; i++) {
          chars += pages.get(i).text.length();
        }
      } finally {
        HAS_READ.release();
        RIVAL_IS_DONE.acquireUninterruptibly();
      }
      assertThat(chars).isEqualTo((long) PAGES * CHARS);
      pages.get(0).views = views + 1;
    }
  }

  private static List<Page> pages(Heap heap) {
    return heap.root("pages", ArrayList::new);
  }
}
