package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A program still has a time or a decimal, and its node has only the bytes, or not even those. */
class EvictedValuesIT extends TwoNodes {
  private static TestNode small;

  @BeforeAll
  static void startASmallNode() {
    small = CLUSTER.node("-Doneheap.cache.size=1m");
  }

  @Test
  void aDrainMovesEachOnce_ifItsQueueIsSharedMeanwhile() {
    share(Box::new)
        .on(
            small,
            box -> {
              List<Object> all =
                  List.of(new BigDecimal("19.99"), Instant.ofEpochSecond(7), new BigDecimal("2.5"));
              BlockingQueue<Object> queue = new LinkedBlockingQueue<>(all);
              List<Object> target = listThatShares(queue, box);
              queue.drainTo(target);
              assertThat(target).isEqualTo(all);
              assertThat(queue).isEmpty();
            });
  }

  @Test
  @ExpectedToFail(
      value = "copy-loses-identity-entry: a copy's hash follows from its content",
      withExceptions = AssertionError.class)
  void aTimeThatWasHashedBeforeItsStoreKeepsThatHash() {
    share(Box::new)
        .on(
            small,
            box -> {
              // One flood does not always evict the holder.
              for (int round = 0; round < 10; round++) {
                Instant time = Instant.ofEpochSecond(99 + round);
                Map<Object, String> notes = new IdentityHashMap<>(Map.of(time, "noted"));
                Box holder = new Box(time);
                box.set(holder);
                floodTheCache(box);
                assertThat(notes.get(holder.value)).isEqualTo("noted");
              }
            });
  }

  @Test
  @ExpectedToFail(
      value = "copy-loses-identity-entry: a node does not know which copies a program still has",
      withExceptions = AssertionError.class)
  void aWeakReferenceLastsWhileTheProgramHasItsDecimal() {
    share(Box::new)
        .on(
            small,
            box -> {
              BigDecimal kept = new BigDecimal("29.99");
              Box first = new Box(kept);
              Box second = new Box(new BigDecimal("39.99"));
              box.set(List.of(first, second));
              WeakReference<Object> toKept = new WeakReference<>(first.value);
              WeakReference<Object> toDropped = new WeakReference<>(second.value);
              first.set(null);
              second.set(null);
              if (!Await.within(Duration.ofSeconds(60), () -> isCleared(toDropped))) {
                throw new IllegalStateException("What nothing holds was never cleared");
              }
              assertThat(toKept.get()).isEqualTo(kept);
            });
  }

  private static List<Object> listThatShares(Object queue, Box box) {
    return new ArrayList<>() {
      @Override
      public boolean add(Object element) {
        box.set(queue);
        floodTheCache(box);
        return super.add(element);
      }
    };
  }

  private static boolean isCleared(WeakReference<?> reference) {
    System.gc();
    return reference.get() == null;
  }

  private static void floodTheCache(Box box) {
    for (int i = 0; i < 300; i++) {
      box.set(new byte[20_000]);
    }
  }
}
