package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.ref.WeakReference;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a program attaches to an object's identity holds for each instance that a node makes. */
class IdentityIT extends TwoNodes {
  static class Flight {}

  static class Charter extends Flight {
    @Override
    public boolean equals(Object other) {
      return other == this;
    }

    @Override
    public int hashCode() {
      return super.hashCode() + 1;
    }
  }

  record Seat(Flight flight, int number) {}

  @SuppressWarnings("serial")
  static class Delay extends Exception {}

  private static List<Integer> hashesOf(List<Object> objects) {
    return objects.stream()
        .flatMap(each -> List.of(each.hashCode(), System.identityHashCode(each)).stream())
        .toList();
  }

  @Test
  void anObjectKeepsTheHashThatItHadBeforeItWasShared() {
    List<Integer> before =
        alice.call(
            heap -> {
              List<Object> objects =
                  List.of(new Flight(), new Charter(), new Seat(new Flight(), 1), new Delay());
              List<Integer> hashes = hashesOf(objects);
              assertThat(hashesOf(heap.root("hashed", () -> objects))).isEqualTo(hashes);
              return hashes;
            });
    bob.run(
        heap -> {
          List<Object> objects = heap.root("hashed", List::of);
          assertThat(hashesOf(objects)).isEqualTo(before);
          assertThat(objects.stream().map(System::identityHashCode).findFirst())
              .contains(before.get(1));
        });
  }

  @Test
  void arraysAndTheJdksObjectsHaveOneHashOnEveryNode() {
    List<Integer> before =
        alice.call(
            heap -> {
              List<Object> objects =
                  List.of(
                      new boolean[] {true},
                      new byte[0],
                      new char[] {'a'},
                      new int[] {1},
                      new double[] {2},
                      new String[] {"three"},
                      new Object(),
                      new AtomicInteger(),
                      new LongAdder(),
                      new Date(),
                      new IllegalStateException());
              List<Integer> hashes = hashesOf(objects);
              ((LongAdder) heap.root("jdk", () -> objects).get(8)).increment();
              return hashes;
            });
    bob.run(
        heap -> {
          List<Object> objects = heap.root("jdk", List::of);
          assertThat(hashesOf(objects)).isEqualTo(before);
          assertThat(Arrays.deepToString(objects.subList(0, 6).toArray()))
              .isEqualTo("[[true], [], [a], [1], [2.0], [three]]");
        });
  }

  @Test
  void collectionsAndLocksHaveOneHashOnEveryNode() {
    Root<List<Object>> root =
        share(
            () ->
                List.of(
                    new ArrayList<>(),
                    new ArrayDeque<>(),
                    new ConcurrentHashMap<>(),
                    new ReentrantLock(),
                    BitSet.valueOf(new long[] {5}),
                    EnumSet.of(DayOfWeek.MONDAY),
                    new LinkedBlockingQueue<>()));
    String name = root.name();
    List<Integer> hashes = alice.call(heap -> hashesOf(heap.root(name, List::of)));
    root.on(bob, objects -> assertThat(hashesOf(objects)).isEqualTo(hashes));
  }

  @Test
  void aCollectionThatWasHashedBeforeItWasSharedHasOneHashOnEveryNode() {
    assertHashesLast("hashed early", alice, bob);
  }

  @Test
  void soItHasWithBiasedLocking() {
    String[] options = {"-XX:+IgnoreUnrecognizedVMOptions", "-XX:+UseBiasedLocking"};
    assertHashesLast("biased", CLUSTER.node(options), CLUSTER.node(options));
  }

  private static void assertHashesLast(String root, TestNode sharer, TestNode reader) {
    List<Integer> before =
        sharer.call(
            heap -> {
              List<Object> objects =
                  List.of(
                      new ArrayDeque<>(),
                      new ConcurrentHashMap<>(),
                      new ReentrantLock(),
                      new BitSet(),
                      new LinkedBlockingQueue<>(),
                      new int[1],
                      new IllegalStateException());
              List<Integer> hashes = hashesOf(objects);
              heap.root(root, () -> objects);
              return hashes;
            });
    reader.run(heap -> assertThat(hashesOf(heap.root(root, List::of))).isEqualTo(before));
  }

  static final class Connection {
    boolean isClosed;

    @Override
    public boolean equals(Object other) {
      return other == this;
    }

    @Override
    public int hashCode() {
      if (isClosed) {
        throw new IllegalStateException("closed");
      }
      return 1;
    }
  }

  @Test
  void aLocalMapsFunctionMayLeaveItsKeyUnfitToHash() {
    alice.run(
        heap -> {
          Map<Connection, Boolean> open = new ConcurrentHashMap<>();
          open.compute(new Connection(), (key, none) -> key.isClosed = true);
          assertThat(open.values()).containsExactly(true);
        });
  }

  static class Page implements Cloneable {
    Object copy() {
      try {
        return MethodHandles.lookup()
            .findSpecial(Object.class, "clone", MethodType.methodType(Object.class), Page.class)
            .invoke(this);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }
  }

  @Test
  void aCopyThatHasItsOriginalsHandleIsNotStoredAsTheOriginal() {
    Root<Box> root = share(() -> new Box(new Page()));
    assertThatThrownBy(() -> root.locked(alice, box -> box.value = box.<Page>get().copy()))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContaining("field-by-field copy");
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Ticket(Flight flight, byte[] code, Object lock, AtomicInteger uses) {}

  private static final Set<Ticket> HELD = new HashSet<>();

  @Test
  void aKeyKeepsItsHashAfterItsPartsAreEvicted() {
    TestNode small = CLUSTER.node("-Doneheap.cache.size=1m");
    Root<List<Object>> root =
        share(
            () -> {
              List<Object> all = new ArrayList<>();
              for (int i = 0; i < 20; i++) {
                all.add(new Ticket(new Flight(), new byte[1], new Object(), new AtomicInteger()));
              }
              IntStream.range(0, 2000).forEach(i -> all.add(new Box("x".repeat(2000) + i)));
              return all;
            });
    root.on(
        small,
        all -> {
          all.subList(0, 20).forEach(ticket -> HELD.add((Ticket) ticket));
          for (int round = 0; round < 4; round++) {
            all.subList(20, all.size()).forEach(page -> assertThat(((Box) page).value).isNotNull());
            System.gc();
          }
          assertThat(Heap.connect().statistics().evictions()).isPositive();
          assertThat(HELD).allMatch(HELD::contains);
        });
  }

  @Test
  void aKeyThatWasHashedBeforeItWasSharedKeepsItsHash() {
    share(Box::new)
        .on(
            CLUSTER.node("-Doneheap.cache.size=1m"),
            box -> {
              List<Ticket> tickets =
                  Stream.generate(() -> new Ticket(null, new byte[20_000], null, null))
                      .limit(300)
                      .toList();
              Set<Ticket> local = new HashSet<>(tickets);
              List<WeakReference<byte[]>> codes =
                  tickets.stream().map(ticket -> new WeakReference<>(ticket.code())).toList();
              box.set(new ArrayList<>(tickets));
              Await.within(
                  Duration.ofSeconds(60),
                  () -> {
                    System.gc();
                    return codes.stream().anyMatch(code -> code.refersTo(null));
                  });
              assertThat(tickets.stream().allMatch(local::contains)).isTrue();
            });
  }
}
