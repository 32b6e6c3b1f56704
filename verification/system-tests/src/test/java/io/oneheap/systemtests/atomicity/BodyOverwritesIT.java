package io.oneheap.systemtests.atomicity;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An atomic body reads a value, another thread changes it, and the body then writes there. */
class BodyOverwritesIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static TestNode one;
  private static TestNode other;

  // Of the node that runs the body.
  private static CountDownLatch hasRead;
  private static CountDownLatch isChanged;

  static final class Train {
    int sold;
  }

  /** All seats have one hash code, and so one bucket. */
  static final class Seat {
    final int number;

    Seat(int number) {
      this.number = number;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Seat seat && seat.number == number;
    }

    @Override
    public int hashCode() {
      return 7;
    }
  }

  static final class Points implements Cloneable {
    final String id = UUID.randomUUID().toString();
    final Map<Seat, Integer> seats = new ConcurrentHashMap<>(Map.of(new Seat(1), 0));
    final Set<String> hashedTags = ConcurrentHashMap.newKeySet();
    final Set<String> sortedTags = new ConcurrentSkipListSet<>();
    final Train east = new Train();
    final Train west = new Train();
    final Map<String, Integer> hashed = new ConcurrentHashMap<>(Map.of("pat", 0));
    final Map<String, Integer> sorted = new ConcurrentSkipListMap<>(Map.of("pat", 0));
    final List<Integer> listed = new CopyOnWriteArrayList<>(List.of(0));
    final AtomicInteger number = new AtomicInteger();
    final AtomicReference<String> text = new AtomicReference<>("0");
    volatile int field;
    volatile int neighbour;
    final Lock lock = new ReentrantLock();
    final ReadWriteLock readWrite = new ReentrantReadWriteLock();

    int seat(int number) {
      return seats.getOrDefault(new Seat(number), 0);
    }

    int cached() {
      return cache().getOrDefault(id, 0);
    }

    Points copy() {
      try {
        return (Points) clone();
      } catch (CloneNotSupportedException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  interface Read extends Serializable {
    int from(Points points);
  }

  interface Write extends Serializable {
    void to(Points points, int value);
  }

  enum Plain {
    PUT(it -> it.hashed.get("pat"), (it, value) -> it.hashed.put("pat", value)),
    NEW_KEY(it -> it.hashed.getOrDefault("sam", 0), (it, value) -> it.hashed.put("sam", value)),
    PUT_ALL(it -> it.hashed.get("pat"), (it, value) -> it.hashed.putAll(Map.of("pat", value))),
    REPLACE(it -> it.hashed.get("pat"), (it, value) -> it.hashed.replace("pat", value)),
    AFTER_A_WALK(
        it -> it.hashed.values().iterator().next(), (it, value) -> it.hashed.put("pat", value)),
    AFTER_A_SECOND_READ(
        it -> it.hashed.get("pat"),
        (it, value) -> it.hashed.put("pat", it.hashed.containsKey("pat") ? value : 0)),
    AFTER_A_SECOND_READ_UNDER_NO_FURTHER_LOCK(
        it -> it.number.get(), (it, value) -> it.number.set(Math.min(value, it.number.get() + 10))),
    AFTER_A_SECOND_READ_UNDER_A_LOCK_THAT_IS_LEFT(
        it -> it.hashed.get("pat"),
        (it, value) -> {
          int limit;
          synchronized (it.west) {
            limit = it.hashed.get("pat") + 10;
          }
          it.hashed.put("pat", Math.min(value, limit));
        }),
    AFTER_A_LOOK_AT_THE_KEY_UNDER_A_LOCK(
        it -> it.hashed.get("pat"),
        (it, value) -> {
          synchronized (it.west) {
            it.hashed.put("pat", it.hashed.containsKey("pat") ? value : 0);
          }
        }),
    AFTER_A_FAILED_COMPARISON(
        it -> it.number.get(),
        (it, value) -> {
          it.number.compareAndSet(-1, 0);
          it.number.set(value);
        }),
    SKIP_LIST(it -> it.sorted.get("pat"), (it, value) -> it.sorted.put("pat", value)),
    SKIP_LIST_AFTER_ANOTHER_KEY(
        it -> it.sorted.get("pat"),
        (it, value) -> {
          it.sorted.put("ann", 0);
          it.sorted.replace("pat", value);
        }),
    SKIP_LIST_AFTER_OTHER_READS_UNDER_A_LOCK(
        it -> it.sorted.get("pat"),
        (it, value) -> {
          synchronized (it.west) {
            boolean isAlone = it.sorted.get("ann") == null && it.sorted.size() == 1;
            it.sorted.put("pat", isAlone && it.sorted.containsKey("pat") ? value : 0);
          }
        }),
    SKIP_LIST_AFTER_A_SECOND_READ_UNDER_A_LOCK_THAT_IS_LEFT(
        it -> it.sorted.get("pat"),
        (it, value) -> {
          int limit;
          synchronized (it.west) {
            limit = it.sorted.get("pat") + 10;
          }
          it.sorted.put("pat", Math.min(value, limit));
        }),
    COPY_ON_WRITE_LIST_AFTER_A_SECOND_READ_UNDER_NO_FURTHER_LOCK(
        it -> it.listed.get(0),
        (it, value) -> it.listed.set(0, Math.min(value, it.listed.get(0) + 10))),
    COPY_ON_WRITE_LIST(it -> it.listed.get(0), (it, value) -> it.listed.set(0, value)),
    AFTER_A_REMOVAL(it -> it.hashed.get("pat"), (it, value) -> removeAndPut(it.hashed, value)),
    AFTER_A_CLEAR(it -> it.hashed.get("pat"), (it, value) -> clearAndAdd(it.hashed, value)),
    BLIND_FUNCTION(
        it -> it.hashed.get("pat"), (it, value) -> it.hashed.compute("pat", (key, old) -> value)),
    BLIND_REPLACE_ALL(
        it -> it.hashed.get("pat"), (it, value) -> it.hashed.replaceAll((key, old) -> value)),
    READ_BY_A_TASK(
        it -> supplyAsync(() -> it.hashed.get("pat")).join(),
        (it, value) -> it.hashed.put("pat", value)),
    SKIP_LIST_AFTER_A_REMOVAL(
        it -> it.sorted.get("pat"), (it, value) -> removeAndPut(it.sorted, value)),
    SKIP_LIST_AFTER_A_CLEAR(
        it -> it.sorted.get("pat"), (it, value) -> clearAndAdd(it.sorted, value)),
    SKIP_LIST_BLIND_FUNCTION(
        it -> it.sorted.get("pat"), (it, value) -> it.sorted.compute("pat", (key, old) -> value)),
    SKIP_LIST_AFTER_A_WALK(
        it -> it.sorted.values().iterator().next(), (it, value) -> it.sorted.put("pat", value)),
    SKIP_LIST_AFTER_ITS_SIZE(
        it -> it.sorted.size() == 1 ? 0 : it.sorted.get("sam"),
        (it, value) -> it.sorted.put("sam", value)),
    SKIP_LIST_READ_BY_A_TASK(
        it -> supplyAsync(() -> it.sorted.get("pat")).join(),
        (it, value) -> it.sorted.put("pat", value)),
    NEW_KEY_AFTER_A_WALK_OF_KEYS(
        it -> new HashSet<>(it.hashed.keySet()).contains("sam") ? it.hashed.get("sam") : 0,
        (it, value) -> it.hashed.put("sam", value)),
    NEW_KEY_AFTER_A_COPY(
        it -> new HashMap<>(it.hashed).getOrDefault("sam", 0),
        (it, value) -> it.hashed.put("sam", value)),
    SEAT(it -> it.seat(1), (it, value) -> it.seats.put(new Seat(1), value)),
    NEW_SEAT(it -> it.seat(2), (it, value) -> it.seats.put(new Seat(2), value)),
    SEAT_AFTER_ANOTHER_OF_ITS_BUCKET(
        it -> it.seat(3) + it.seat(1),
        (it, value) -> {
          it.seats.put(new Seat(3), 0);
          it.seats.put(new Seat(1), value);
        }),
    CACHE(Points::cached, (it, value) -> cache().put(it.id, value)),
    UNUSED_SWAP(it -> it.number.get(), (it, value) -> it.number.getAndSet(value)),
    BLIND_UPDATE(it -> it.number.get(), (it, value) -> it.number.updateAndGet(old -> value)),
    VOLATILE_READ_BY_A_TASK(
        it -> supplyAsync(() -> it.field).join(), (it, value) -> it.field = value),
    VOLATILE_OF_A_CLONE(it -> it.copy().field, (it, value) -> it.field = value),
    NUMBER(it -> it.number.get(), (it, value) -> it.number.set(value)),
    REFERENCE(it -> Integer.parseInt(it.text.get()), (it, value) -> it.text.lazySet("" + value)),
    VOLATILE(it -> it.field, (it, value) -> it.field = value);

    final Read read;
    final Write write;

    Plain(Read read, Write write) {
      this.read = read;
      this.write = write;
    }
  }

  private static Map<String, Integer> cache() {
    return Heap.connect().cache("points", Duration.ofHours(1), 1000);
  }

  private static void removeAndPut(Map<String, Integer> map, int value) {
    map.remove("pat");
    map.put("pat", value);
  }

  private static void clearAndAdd(Map<String, Integer> map, int value) {
    map.clear();
    map.putIfAbsent("pat", value);
  }

  /** Each follows the read and the change of a plain kind, and leaves this value there. */
  enum Right {
    MERGE(Plain.PUT, 11, (it, any) -> it.hashed.merge("pat", 1, Integer::sum)),
    PUT_IF_ABSENT(Plain.NEW_KEY, 10, (it, any) -> it.hashed.putIfAbsent("sam", 1)),
    CONDITIONAL_REPLACE(Plain.PUT, 11, (it, any) -> it.hashed.replace("pat", 10, 11)),
    PUT_AFTER_A_REMOVAL(
        Plain.PUT, 11, (it, any) -> it.hashed.put("pat", it.hashed.remove("pat") + 1)),
    OTHER_KEY(Plain.PUT, 10, (it, value) -> it.hashed.put("sam", value)),
    OTHER_SEAT(Plain.SEAT, 10, (it, value) -> it.seats.put(new Seat(2), value)),
    SKIP_LIST_MERGE(Plain.SKIP_LIST, 11, (it, any) -> it.sorted.merge("pat", 1, Integer::sum)),
    SKIP_LIST_OTHER_KEY(Plain.SKIP_LIST, 10, (it, value) -> it.sorted.put("sam", value)),
    SKIP_LIST_PUT_AFTER_A_REMOVAL(
        Plain.SKIP_LIST, 11, (it, any) -> it.sorted.put("pat", it.sorted.remove("pat") + 1)),
    INCREMENT(Plain.NUMBER, 11, (it, any) -> it.number.incrementAndGet()),
    COMPARE_AND_SET(Plain.NUMBER, 11, (it, any) -> it.number.compareAndSet(10, 11)),
    SET_AFTER_AN_INCREMENT(
        Plain.NUMBER, 22, (it, any) -> it.number.set(2 * it.number.incrementAndGet())),
    OTHER_FIELD(Plain.VOLATILE, 10, (it, value) -> it.neighbour = value);

    final Plain place;
    final int result;
    final Write write;

    Right(Plain place, int result, Write write) {
      this.place = place;
      this.result = result;
      this.write = write;
    }
  }

  @BeforeAll
  static void startNodes() {
    one = CLUSTER.node();
    other = CLUSTER.node();
  }

  @ParameterizedTest
  @EnumSource
  void aPlainWriteIsRefusedAndCanBeRepeated(Plain kind) {
    for (TestNode rival : List.of(other, one)) {
      String name = UUID.randomUUID().toString();
      assertThatThrownBy(() -> race(name, rival, kind, kind.read, kind.write))
          .isInstanceOf(BatchRefusedException.class)
          .hasMessageContaining("Repeat the body");
      one.run(heap -> book(heap, points(heap, name).east, points(heap, name), kind));
      assertThat(stateOf(name, kind)).containsExactly(1, 11);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWriteThatLosesNothingIsSaved(Right kind) {
    String name = UUID.randomUUID().toString();
    race(name, other, kind.place, kind.place.read, kind.write);
    assertThat(stateOf(name, kind.place)).containsExactly(1, kind.result);
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "PUT",
        "REPLACE",
        "SKIP_LIST",
        "NUMBER",
        "VOLATILE",
        "AFTER_A_REMOVAL",
        "BLIND_REPLACE_ALL",
        "SKIP_LIST_AFTER_A_REMOVAL"
      })
  void soIsAPlainWriteWithNoReadBeforeIt(Plain kind) {
    String name = UUID.randomUUID().toString();
    race(name, other, kind, any -> 4, kind.write);
    assertThat(stateOf(name, kind)).containsExactly(1, 5);
  }

  @Test
  void andOneAfterReadsOfOtherEntries() {
    String name = UUID.randomUUID().toString();
    Read others = it -> it.sorted.getOrDefault("ann", 3) + it.sorted.size();
    race(name, other, Plain.SKIP_LIST, others, Plain.SKIP_LIST.write);
    assertThat(stateOf(name, Plain.SKIP_LIST)).containsExactly(1, 5);

    String listed = UUID.randomUUID().toString();
    Plain list = Plain.COPY_ON_WRITE_LIST;
    one.run(heap -> points(heap, listed).listed.add(2));
    race(listed, other, list, it -> it.listed.get(1) + it.listed.size(), list.write);
    assertThat(stateOf(listed, list)).containsExactly(1, 5);
  }

  @Test
  void andOneWhoseKeyOnlySharesItsBucketWithAChangedOne() {
    Write first = Plain.SEAT.write;
    Write second = Plain.NEW_SEAT.write;
    Read walk = it -> it.seats.values().stream().mapToInt(value -> value).sum();
    race(fresh(), other, second, Plain.SEAT.read, first);
    race(fresh(), other, first, Plain.NEW_SEAT.read, second);
    race(fresh(), other, second, Plain.SEAT.read, second);
    race(fresh(), other, second, walk, first);
    race(fresh(), other, first, walk, second);
    String name = fresh();
    Write removal = (it, any) -> it.seats.remove(new Seat(1));
    race(name, other, removal, it -> it.seat(1) + it.seat(2), second);
    assertThat(stateOf(name, Plain.NEW_SEAT)).containsExactly(1, 1);
  }

  @Test
  void andASetsAddAll() {
    List<String> tags = List.of("night", "sleeper");
    String name = fresh();
    race(
        name,
        other,
        (it, any) -> List.of(it.hashedTags, it.sortedTags).forEach(set -> set.add("night")),
        it -> it.hashedTags.contains("night") || it.sortedTags.contains("night") ? 1 : 0,
        (it, any) -> List.of(it.hashedTags, it.sortedTags).forEach(set -> set.addAll(tags)));
    other.run(
        heap -> {
          assertThat(points(heap, name).hashedTags).hasSameElementsAs(tags);
          assertThat(points(heap, name).sortedTags).hasSameElementsAs(tags);
        });
  }

  @Test
  void andAPutInACacheAfterItsSizeOrItsKeys() {
    for (Read look :
        List.<Read>of(it -> cache().size(), it -> Set.copyOf(cache().keySet()).size())) {
      String name = cachedPoints();
      race(name, other, Plain.CACHE, look, (it, any) -> cache().put(it.id, 5));
      assertThat(stateOf(name, Plain.CACHE)).containsExactly(1, 5);
    }
  }

  @Test
  void andAPutInACacheWhoseEntryHasExpiredAndBeenSwept() {
    String name = fresh();
    one.run(
        heap -> {
          Map<String, Integer> brief = heap.cache(name, Duration.ofSeconds(1), 1000);
          Points points = points(heap, name);
          brief.put("pat", 1);
          heap.atomically(
              List.of(points.east),
              () -> {
                int seen = brief.getOrDefault("pat", 1);
                assertThat(Await.within(Duration.ofMinutes(2), brief::isEmpty)).isTrue();
                Thread sweeper = new Thread(brief::clear); // It removes what a sweep would.
                sweeper.start();
                assertThat(Await.within(Duration.ofMinutes(2), () -> !sweeper.isAlive())).isTrue();
                brief.put("pat", seen + 1);
                points.east.sold++;
              });
        });
    assertThat(stateOf(name, Plain.PUT)).containsExactly(1, 0);
  }

  @Test
  void aCachesReplaceIsRefusedAndSoIsAPutOverARemoval() {
    Write put = Plain.CACHE.write;
    Write replace = (it, value) -> cache().replace(it.id, value);
    Write removal = (it, any) -> cache().remove(it.id);
    assertThatThrownBy(() -> race(cachedPoints(), other, put, Points::cached, replace))
        .isInstanceOf(BatchRefusedException.class);
    assertThatThrownBy(() -> race(cachedPoints(), other, removal, Points::cached, put))
        .isInstanceOf(BatchRefusedException.class);
  }

  private static String cachedPoints() {
    String name = fresh();
    one.run(heap -> cache().put(points(heap, name).id, 0));
    return name;
  }

  private static String fresh() {
    return UUID.randomUUID().toString();
  }

  enum Inner {
    MONITOR,
    LOCK,
    WRITE_LOCK,
    BODY;

    void run(Points points, Runnable work) {
      if (this == BODY) {
        Heap.connect().atomically(List.of(points.west), work);
      } else if (this == MONITOR) {
        synchronized (points.west) {
          work.run();
        }
      } else {
        Lock lock = this == LOCK ? points.lock : points.readWrite.writeLock();
        lock.lock();
        try {
          work.run();
        } finally {
          lock.unlock();
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "PUT",
        "NEW_KEY",
        "NEW_KEY_AFTER_A_COPY",
        "SEAT",
        "SKIP_LIST",
        "COPY_ON_WRITE_LIST",
        "NUMBER",
        "REFERENCE",
        "VOLATILE"
      })
  void aBodyMayLookFirstAndReadAgainUnderALock(Plain kind) {
    for (Inner inner : Inner.values()) {
      String name = UUID.randomUUID().toString();
      Write again = (it, any) -> inner.run(it, () -> kind.write.to(it, kind.read.from(it) + 1));
      race(name, other, kind, kind.read, again);
      assertThat(stateOf(name, kind)).as("%s", inner).containsExactly(1, 11);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aBodysOwnWritesNeverRefuseIt_evenIfTheyAreUndone(Plain kind) {
    String name = UUID.randomUUID().toString();
    one.run(
        heap -> {
          Points points = points(heap, name);
          Runnable undone =
              () -> {
                book(heap, points.east, points, kind);
                throw new IllegalStateException("has " + kind.read.from(points));
              };
          heap.atomically(
              List.of(points.east),
              () -> {
                assertThatThrownBy(() -> heap.atomically(List.of(points.east), undone))
                    .hasMessage("has 1");
                book(heap, points.east, points, kind);
                book(heap, points.east, points, kind);
              });
        });
    assertThat(stateOf(name, kind)).containsExactly(2, 2);
  }

  /** Both trains are hot, so many of these bodies are shipped. */
  @Test
  void busyBodiesLoseNoPoint() {
    String name = UUID.randomUUID().toString();
    List<Pending<Void>> threads = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      boolean goesEast = i % 4 < 2;
      threads.add((i % 2 == 0 ? one : other).start(heap -> bookMany(heap, name, goesEast)));
    }
    threads.forEach(Pending::get);
    assertThat(stateOf(name, Plain.PUT)).containsExactly(600, 1200);
  }

  private static void bookMany(Heap heap, String name, boolean goesEast) {
    Points points = points(heap, name);
    Train train = goesEast ? points.east : points.west;
    for (int booked = 0; booked < 100; ) {
      try {
        heap.atomically(
            List.of(train),
            () -> {
              train.sold++;
              points.hashed.put("pat", points.hashed.get("pat") + 1);
            });
        booked++;
      } catch (BatchRefusedException refused) {
        assertThat(refused).isExactlyInstanceOf(BatchRefusedException.class);
      }
    }
  }

  private static void book(Heap heap, Train train, Points points, Plain kind) {
    heap.atomically(
        List.of(train),
        () -> {
          train.sold++;
          kind.write.to(points, kind.read.from(points) + 1);
        });
  }

  /** The rival stores 10 between the body's read and its write. */
  private static void race(String name, TestNode rival, Plain place, Read read, Write write) {
    race(name, rival, place.write, read, write);
  }

  private static void race(String name, TestNode rival, Write change, Read read, Write write) {
    one.run(
        heap -> {
          points(heap, name);
          hasRead = new CountDownLatch(1);
          isChanged = new CountDownLatch(1);
        });
    Pending<Void> body =
        one.start(
            heap -> {
              Points points = points(heap, name);
              heap.atomically(
                  List.of(points.east),
                  () -> {
                    int seen = read.from(points);
                    awaitRival();
                    points.east.sold++;
                    write.to(points, seen + 1);
                  });
            });
    one.run(heap -> hasRead.await());
    rival.run(heap -> change.to(points(heap, name), 10));
    one.run(heap -> isChanged.countDown());
    body.get();
  }

  private static void awaitRival() {
    hasRead.countDown();
    try {
      isChanged.await();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static List<Integer> stateOf(String name, Plain kind) {
    return other.call(
        heap -> {
          Points points = points(heap, name);
          return heap.snapshot(() -> List.of(points.east.sold, kind.read.from(points)));
        });
  }

  private static Points points(Heap heap, String name) {
    return heap.root(name, Points::new);
  }
}
