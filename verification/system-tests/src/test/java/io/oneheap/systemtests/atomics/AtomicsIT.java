package io.oneheap.systemtests.atomics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AtomicsIT extends ThreeNodes {
  private static final int ROUNDS = 40;

  static final class Counters {
    final AtomicLong tickets = new AtomicLong();
    final AtomicInteger updates = new AtomicInteger();
    final LongAdder hits = new LongAdder();
    final AtomicBoolean stop = new AtomicBoolean();
    int plain;
  }

  record Name(String text) {}

  static final class Sequence extends AtomicLong {
    private static final long serialVersionUID = 1;
  }

  /** Treiber's stack. A push changes its link again after each failed attempt. */
  static final class Stack {
    static final class Link {
      int value;
      Link next;
    }

    final AtomicReference<Link> top = new AtomicReference<>();

    void push(int value) {
      Link link = new Link();
      link.value = value;
      do {
        link.next = top.get();
      } while (!top.compareAndSet(link.next, link));
    }

    int pop() {
      Link link;
      do {
        link = top.get();
      } while (!top.compareAndSet(link, link.next));
      return link.value;
    }
  }

  private static Counters counters(Heap heap, String name) {
    return heap.root(name, Counters::new);
  }

  @Test
  void everyPublicMethodMatchesThePlainClassAsNodesTakeTurns() throws Exception {
    Object[] plain = EveryMethod.newAtomics(); // This JVM has no agent.
    for (int turn = 0; turn < nodes.size(); turn++) {
      long seed = turn;
      List<EveryMethod.Outcome> shared =
          nodes
              .get(turn)
              .call(heap -> EveryMethod.call(heap.root("every", EveryMethod::newAtomics), seed));
      assertThat(shared).isEqualTo(EveryMethod.call(plain, seed));
    }
    List<EveryMethod.Outcome> unshared =
        alice.call(heap -> EveryMethod.call(EveryMethod.newAtomics(), 0));
    assertThat(unshared).isEqualTo(EveryMethod.call(EveryMethod.newAtomics(), 0));
  }

  @Test
  void eachUpdateCountsOnceThroughAFailover() {
    List<Pending<List<Long>>> workers =
        IntStream.range(0, 2 * nodes.size())
            .mapToObj(i -> nodes.get(i / 2).submit(heap -> count(counters(heap, "failover"))))
            .toList();
    awaitMoreTickets();
    LocalServer active = CLUSTER.servers().active();
    active.kill();
    awaitMoreTickets();
    alice.run(heap -> counters(heap, "failover").stop.set(true));
    List<Long> tickets = workers.stream().flatMap(each -> each.get().stream()).sorted().toList();
    active.start();
    CLUSTER.servers().awaitServing();

    long count = tickets.size();
    assertThat(tickets).isEqualTo(LongStream.range(0, count).boxed().toList());
    assertThat(
            onAll(
                heap -> {
                  Counters all = counters(heap, "failover");
                  return List.of(all.tickets.get(), all.updates.longValue(), all.hits.sum());
                }))
        .containsOnly(List.of(count, count, count));
  }

  private static List<Long> count(Counters counters) {
    List<Long> tickets = new ArrayList<>();
    while (!counters.stop.get()) {
      tickets.add(counters.tickets.getAndIncrement());
      counters.updates.updateAndGet(old -> old + 1);
      counters.hits.increment();
    }
    return tickets;
  }

  private static void awaitMoreTickets() {
    long goal = hits() + ROUNDS;
    assertThat(Await.within(Duration.ofMinutes(2), () -> hits() >= goal)).isTrue();
  }

  private static long hits() {
    return alice.call(heap -> counters(heap, "failover").hits.sum());
  }

  @Test
  void anUpdatesFunctionMayWaitForAnotherUpdate() {
    alice.run(
        heap -> {
          AtomicInteger number = heap.root("nested updates", AtomicInteger::new);
          IntUnaryOperator afterTheOther =
              old -> {
                if (old == 0) {
                  CompletableFuture.runAsync(() -> number.updateAndGet(other -> other + 10)).join();
                }
                return old + 1;
              };
          assertThat(number.updateAndGet(afterTheOther)).isEqualTo(11);
        });
  }

  @Test
  void aLockFreeStackLosesAndRepeatsNothing() {
    List<List<Integer>> popped =
        onAll(
            heap -> {
              Stack stack = heap.root("stack", Stack::new);
              AtomicInteger values = heap.root("values", AtomicInteger::new);
              List<Integer> mine = new ArrayList<>();
              for (int round = 0; round < ROUNDS / 2; round++) {
                stack.push(values.getAndIncrement());
                stack.push(values.getAndIncrement());
                mine.add(stack.pop());
                mine.add(stack.pop());
              }
              return mine;
            });
    assertThat(popped.stream().flatMap(List::stream).sorted())
        .isEqualTo(IntStream.range(0, nodes.size() * ROUNDS).boxed().toList());
  }

  private static List<Object> values() {
    return List.of(
        new StringBuilder("te").append("xt").toString(),
        1L << 40,
        BigDecimal.TEN,
        Duration.ofSeconds(90),
        Optional.of(1000),
        List.of("a", 1000),
        Set.of(1, 2, 3, 1000),
        Map.of("a", 1000, "b", 2000),
        Thread.State.NEW);
  }

  @Test
  void valuesCompareByContentAndObjectsByIdentity() {
    alice.run(
        heap -> heap.root("compared", () -> values().stream().map(AtomicReference::new).toArray()));
    bob.run(
        heap -> {
          Object[] references = heap.root("compared", () -> new Object[0]);
          for (int i = 0; i < values().size(); i++) {
            @SuppressWarnings("unchecked")
            AtomicReference<Object> reference = (AtomicReference<Object>) references[i];
            Object expected = values().get(i);
            Name name = new Name("same");
            assertThat(reference.compareAndSet(new BigDecimal("10.0"), name)).isFalse();
            assertThat(reference.compareAndExchange(expected, name)).isSameAs(expected);
            assertThat(reference.compareAndSet(new Name("same"), null)).isFalse();
            assertThat(reference.compareAndSet(name, List.of(name))).isTrue();
            assertThat(reference.compareAndSet(List.of(new Name("same")), null)).isFalse();
            assertThat(reference.compareAndSet(List.of(name), null)).isTrue();
          }
        });
  }

  @Test
  void aFailedCompareAndSetSplitsNoBatch() {
    alice.run(heap -> counters(heap, "split").tickets.set(1));
    bob.run(heap -> counters(heap, "split").tickets.set(2));
    alice.run(
        heap -> {
          Counters counters = counters(heap, "split");
          AtomicLong tickets = counters.tickets;
          synchronized (counters) {
            counters.plain++;
            long batches = heap.statistics().batches();
            assertThat(tickets.compareAndSet(1, 3)).isFalse(); // Found under the write lock.
            assertThat(tickets.compareAndSet(1, 3)).isFalse(); // Found in the cache.
            assertThat(heap.statistics().batches()).isEqualTo(batches);
            assertThat(tickets.compareAndSet(2, 3)).isTrue();
            assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
          }
        });
  }

  @Test
  void nodesThatOnlyAddPassNoGrants() {
    onAll(heap -> add(heap, 2));
    assertThat(onAll(heap -> add(heap, ROUNDS))).containsOnly(0L);
    long sum = alice.call(heap -> counters(heap, "adder").hits.sumThenReset());
    assertThat(sum).isEqualTo(nodes.size() * (2L + ROUNDS));
    onAll(heap -> add(heap, 1));
    assertThat(onAll(heap -> counters(heap, "adder").hits.intValue())).containsOnly(nodes.size());
  }

  /** Returns how many grants that took. */
  private static long add(Heap heap, int times) {
    LongAdder hits = counters(heap, "adder").hits;
    long grants = heap.statistics().grants();
    IntStream.range(0, times).forEach(i -> hits.increment());
    return heap.statistics().grants() - grants;
  }

  @Test
  void anAtomicBodyThatThrowsUndoesItsUpdatesAndASnapshotReadsThem() {
    alice.run(
        heap -> {
          Counters counters = counters(heap, "undone");
          counters.hits.add(1);
          counters.hits.add(1);
          Runnable body =
              () -> {
                counters.hits.increment();
                counters.tickets.addAndGet(counters.hits.sum());
                throw new IllegalStateException("saw " + counters.tickets);
              };
          assertThatThrownBy(() -> heap.atomically(List.of(counters), body)).hasMessage("saw 3");
        });
    bob.run(
        heap -> {
          Counters counters = counters(heap, "undone");
          assertThat(heap.snapshot(() -> counters.hits + " " + counters.tickets)).isEqualTo("2 0");
        });
  }

  @Test
  void librariesAndSerializationSeeTheSharedValue() {
    bob.run(heap -> heap.root("copied", EveryMethod::newAtomics));
    String values =
        alice.call(
            heap -> {
              Object[] atomics = heap.root("copied", EveryMethod::newAtomics);
              EveryMethod.call(atomics, 1);
              ((AtomicLong) atomics[1]).set(42);
              ((LongAdder) atomics[4]).add(5);
              return Arrays.toString(atomics);
            });
    bob.run(
        heap -> {
          Object[] atomics = heap.root("copied", EveryMethod::newAtomics).clone();
          assertThat(new Gson().toJson(atomics[1])).isEqualTo("42");
          ByteArrayOutputStream bytes = new ByteArrayOutputStream();
          try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
            out.writeObject(atomics);
          }
          Object copy =
              new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
          assertThat(Arrays.toString((Object[]) copy)).isEqualTo(values);
        });
  }

  @Test
  void anUpdateThatRacesTheSharingIsKeptOrReported() {
    alice.run(
        heap -> {
          AtomicReference<Object> holder = heap.root("raced", AtomicReference::new);
          holder.set(new AtomicLong());
          for (int round = 0; round < ROUNDS; round++) {
            AtomicLong counter = new AtomicLong();
            AtomicBoolean stop = new AtomicBoolean();
            CompletableFuture<Long> counted =
                CompletableFuture.supplyAsync(() -> countUntil(stop, counter));
            while (counter.get() == 0) {
              Thread.yield();
            }
            boolean told = isRefused(() -> holder.set(counter));
            stop.set(true);
            long count = counted.get();
            assertThat(told || count < 0 || counter.get() == count).isTrue();
          }
        });
  }

  /** Returns the number of increments, or -1 if one was refused. */
  private static long countUntil(AtomicBoolean stop, AtomicLong counter) {
    long count = 0;
    for (; !stop.get(); count++) {
      if (isRefused(counter::incrementAndGet)) {
        return -1;
      }
      Thread.yield();
    }
    return count;
  }

  private static boolean isRefused(Runnable action) {
    try {
      action.run();
      return false;
    } catch (UnshareableException e) {
      assertThat(e).hasMessageContaining("while another was sharing it");
      return true;
    }
  }

  @Test
  void otherAtomicsAndSubclassesAreRefusedWithARemedy() {
    alice.run(
        heap -> {
          assertThatThrownBy(() -> heap.root("array", () -> new AtomicLongArray(1)))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("an array of them");
          assertThatThrownBy(() -> heap.root("subclass", Sequence::new))
              .isInstanceOf(UnshareableException.class)
              .hasMessageContaining("instead of extending it");
        });
  }
}
