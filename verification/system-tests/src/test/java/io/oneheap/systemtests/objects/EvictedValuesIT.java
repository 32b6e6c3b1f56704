package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A program still has a time or a decimal, and its node has only the bytes, or not even those. */
class EvictedValuesIT extends TwoNodes {
  private static final Map<Object, String> NOTES = new IdentityHashMap<>();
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

  @Test
  void equalBoxesAndTimesEachKeepTheHashThatTheyHad_whereverTheyAreStoredAgain() {
    Root<Box> root = share(Box::new);
    root.on(
        small,
        box -> {
          List<Object> marked = List.of(Instant.ofEpochSecond(5), 5_000L);
          List<Object> hashed = List.of(Instant.ofEpochSecond(5), 5_000L);
          box.set(marked.stream().map(Box::new).toList());
          marked.forEach(value -> NOTES.put(value, "marked"));
          hashed.forEach(value -> NOTES.put(value, "hashed"));
          box.set(Stream.concat(marked.stream(), hashed.stream()).map(Box::new).toList());
        });
    root.on(
        bob, box -> box.set(box.<List<Box>>get().stream().map(old -> new Box(old.value)).toList()));
    root.on(
        small,
        box ->
            assertThat(box.<List<Box>>get().stream().map(holder -> NOTES.get(holder.value)))
                .containsExactly("marked", "marked", "hashed", "hashed"));
  }

  @Test
  void aHashedBoxOrTimeIsFoundByAnEqualOne() {
    record Holders(List<Collection<Object>> all, AtomicReference<Object> cell) {}
    for (Maker<Object> key : List.<Maker<Object>>of(() -> Instant.ofEpochSecond(6), () -> 6_000L)) {
      Root<Holders> root =
          share(
              () -> {
                Object hashed = key.get();
                NOTES.put(hashed, "hashed");
                List<Collection<Object>> all =
                    List.of(
                        new ArrayList<>(),
                        new HashSet<>(),
                        new TreeSet<>(),
                        ConcurrentHashMap.newKeySet());
                all.forEach(each -> each.add(hashed));
                return new Holders(all, new AtomicReference<>(hashed));
              });
      root.locked(
          bob,
          holders -> {
            Object equal = key.get();
            assertThat(holders.all()).allMatch(each -> each.remove(equal) && each.isEmpty());
            assertThat(holders.cell().compareAndSet(equal, null)).isTrue();
          });
    }
  }

  @Test
  void aWeakReferenceLastsWhileTheProgramHasItsValue_alsoIfItIsTheFirstAfterManyReads() {
    share(Box::new)
        .on(
            CLUSTER.node(),
            box -> {
              box.set(Stream.generate(() -> new BigDecimal("9.5")).limit(20_000).toList());
              List<Object> kept = List.of(new BigDecimal("49.99"), Instant.ofEpochSecond(8));
              List<WeakReference<Object>> toKept = new ArrayList<>();
              kept.forEach(value -> toKept.add(referToACopy(box, value)));
              WeakReference<Object> toDropped = referToACopy(box, new BigDecimal("59.99"));

              assertThat(Await.within(Duration.ofSeconds(60), () -> isCleared(toDropped))).isTrue();
              assertThat(toKept).map(WeakReference::get).isEqualTo(kept);
            });
  }

  @Test
  @ExpectedToFail(
      value = "weak-text-is-cleared-early: a node does not know which reads a program still has",
      withExceptions = AssertionError.class)
  void aWeakEntryLastsWhileTheProgramHasAnotherReadOfItsStringOrBox() {
    String text = "order-".concat("17");
    share(() -> Stream.of(text, 17_000L, text, 17_000L, 18_000L).map(Box::new).toList())
        .on(
            CLUSTER.node(),
            holders -> {
              List<Object> kept = List.of(holders.get(0).value, holders.get(1).value);
              Map<Object, String> notes = new WeakHashMap<>();
              holders.subList(2, 4).forEach(holder -> notes.put(holder.value, "noted"));
              WeakReference<Object> toDropped = new WeakReference<>(holders.get(4).value);
              holders.forEach(holder -> holder.set(null));
              if (!Await.within(Duration.ofSeconds(60), () -> isCleared(toDropped))) {
                throw new IllegalStateException("What nothing holds was never cleared");
              }
              // The node may let go of the others in a later pass.
              Await.within(Duration.ofSeconds(20), () -> isCleared(toDropped) && notes.size() < 2);
              assertThat(kept).map(notes::get).containsExactly("noted", "noted");
            });
  }

  @Test
  @ExpectedToFail(
      value = "weak-text-is-cleared-early: a node does not know what an evicted object has",
      withExceptions = AssertionError.class)
  void aWeakReferenceLastsWhileAnEvictedObjectHasItsValue() {
    share(Box::new)
        .on(
            CLUSTER.node("-Doneheap.cache.size=1m"),
            box -> {
              List<Box> holders =
                  Stream.of("order-".concat("19"), 19_000L, new BigDecimal("3.33"), Instant.now())
                      .map(Box::new)
                      .toList();
              Box filler = new Box();
              box.set(List.of(holders, filler));
              List<WeakReference<Object>> toKept =
                  holders.stream().map(holder -> new WeakReference<>(holder.value)).toList();
              boolean isAnyCleared =
                  Await.within(
                      Duration.ofSeconds(60),
                      () -> {
                        filler.set(Stream.generate(() -> new byte[20_000]).limit(100).toList());
                        return toKept.stream().anyMatch(EvictedValuesIT::isCleared);
                      });
              assertThat(isAnyCleared).as("cleared, though %s have them", holders).isFalse();
            });
  }

  private static WeakReference<Object> referToACopy(Box box, Object value) {
    Box holder = new Box(value);
    box.set(holder);
    WeakReference<Object> reference = new WeakReference<>(holder.value);
    holder.set(null);
    return reference;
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
