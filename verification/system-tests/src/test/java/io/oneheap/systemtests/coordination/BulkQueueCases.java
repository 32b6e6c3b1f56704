package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.CoordinationIT.alice;
import static io.oneheap.systemtests.coordination.CoordinationIT.bob;
import static io.oneheap.systemtests.coordination.Scene.inThread;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.DelayQueue;
import java.util.concurrent.Delayed;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals by filter and by iterator, and drains. Most run unshared, and then shared. */
abstract class BulkQueueCases {
  private static <Q extends Collection<?>> Q shareIf(boolean shared, Q queue) {
    if (shared) {
      Scene.share(queue);
    }
    return queue;
  }

  private static List<Queue<String>> linked(boolean shared, String... elements) {
    List<String> all = List.of(elements);
    return List.of(
        shareIf(shared, new LinkedBlockingQueue<>(all)),
        shareIf(shared, new LinkedBlockingDeque<>(all)),
        shareIf(shared, new ConcurrentLinkedQueue<>(all)),
        shareIf(shared, new ConcurrentLinkedDeque<>(all)));
  }

  private static List<Queue<String>> everyKind(boolean shared, String... elements) {
    List<Queue<String>> queues = new ArrayList<>(linked(shared, elements));
    queues.add(shareIf(shared, new ArrayBlockingQueue<>(9, false, List.of(elements))));
    queues.add(shareIf(shared, new PriorityBlockingQueue<>(List.of(elements))));
    return queues;
  }

  private static List<Integer> numbers(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private static long batches() {
    return Heap.connect().statistics().batches();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterRemovesOnlyTheOccurrencesThatItChose(boolean shared) {
    alice.run(
        heap -> {
          for (Queue<String> queue : everyKind(shared, "a", "b", "a", "c")) {
            Set<String> seen = new HashSet<>();
            assertThat(queue.removeIf(each -> !seen.add(each))).isTrue();
            assertThat(queue).containsExactlyInAnyOrder("a", "b", "c");
          }
          for (Queue<String> queue : linked(shared, "job", "other")) {
            queue.removeIf(each -> each.equals("job") && queue.add("job"));
            assertThat(queue).containsExactly("other", "job");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIteratorRemovesNothingOnceItsElementHasGone(boolean shared) {
    alice.run(
        heap -> {
          for (Queue<String> queue : everyKind(shared, "a", "b", "a").subList(0, 5)) {
            Iterator<String> walk = queue.iterator();
            walk.next();
            inThread(queue::poll).get();
            walk.remove();
            assertThat(queue).containsExactly("b", "a");

            walk = queue.iterator();
            walk.next();
            queue.clear();
            queue.add("b");
            walk.remove();
            assertThat(queue).containsExactly("b");
          }
          Deque<String> stack = shareIf(shared, new LinkedBlockingDeque<>(List.of("a", "b")));
          Iterator<String> walk = stack.iterator();
          walk.next();
          stack.push(stack.pop());
          walk.remove();
          walk.next();
          walk.remove();
          assertThat(stack).containsExactly("a");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterSeesItsOwnProgressAndKeepsItIfItThrows(boolean shared) {
    alice.run(
        heap -> {
          Queue<Integer> queue = shareIf(shared, new ConcurrentLinkedQueue<>(numbers(6)));
          queue.removeIf(any -> queue.size() > 4);
          assertThat(queue).containsExactly(2, 3, 4, 5);
          assertThatThrownBy(() -> queue.removeIf(each -> 6 / (4 - each) > 0))
              .isInstanceOf(ArithmeticException.class);
          assertThat(queue).containsExactly(4, 5);
        });
  }

  @Test
  void aFilterOverManyChunksIsOneBatch() {
    Scene<Queue<Integer>> scene = Scene.on(alice, () -> new ConcurrentLinkedQueue<>(numbers(900)));
    scene.run(
        alice,
        queue -> {
          long before = batches();
          queue.removeIf(each -> each % 300 != 7);
          assertThat(batches() - before).isEqualTo(1);
        });
    scene.run(bob, queue -> assertThat(queue).containsExactly(7, 307, 607).hasSize(3));
  }

  @Test
  void aDrainIntoACollectionThatLocksItselfIsOneBatch() {
    alice.run(
        heap -> {
          List<Collection<Integer>> targets =
              List.of(
                  new LinkedBlockingQueue<>(),
                  new PriorityBlockingQueue<>(),
                  new CopyOnWriteArrayList<>(),
                  new ConcurrentSkipListSet<>(),
                  Collections.synchronizedList(new ArrayList<>()));
          for (Collection<Integer> target : targets) {
            Scene.share(target);
            BlockingQueue<Integer> source = shareIf(true, new LinkedBlockingQueue<>(numbers(200)));
            long before = batches();
            assertThat(source.drainTo(target)).isEqualTo(200);
            assertThat(batches() - before).as(target.getClass().getName()).isEqualTo(1);
            assertThat(source).isEmpty();
            assertThat(target).containsExactlyElementsOf(numbers(200));
          }
        });
  }

  @Test
  void aDrainIntoAConcurrentSetIsOneBatch() {
    alice.run(
        heap -> {
          Set<Integer> target = ConcurrentHashMap.newKeySet();
          Scene.share(target);
          target.add(7);
          BlockingQueue<Integer> source = shareIf(true, new LinkedBlockingQueue<>(numbers(200)));
          long before = batches();
          assertThat(source.drainTo(target)).isEqualTo(200);
          assertThat(batches() - before).isEqualTo(1);
          assertThat(target).containsExactlyInAnyOrderElementsOf(numbers(200));
        });
  }

  @Test
  void twoDrainsIntoOneSetMayMeetItsKeysInOppositeOrders() {
    alice.run(
        heap -> {
          Set<Integer> target = ConcurrentHashMap.newKeySet();
          Scene.share(target);
          List<Integer> backwards = new ArrayList<>(numbers(200));
          Collections.reverse(backwards);
          BlockingQueue<Integer> up = shareIf(true, new LinkedBlockingQueue<>(numbers(200)));
          BlockingQueue<Integer> down = shareIf(true, new LinkedBlockingQueue<>(backwards));
          CompletableFuture<Integer> other =
              CompletableFuture.supplyAsync(() -> up.drainTo(target));
          assertThat(down.drainTo(target) + other.join()).isEqualTo(400);
          assertThat(target).hasSize(200);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatATargetRefusesStaysInTheSource(boolean shared) {
    alice.run(
        heap -> {
          BlockingQueue<Integer> source = shareIf(shared, new LinkedBlockingQueue<>(numbers(4)));
          BlockingQueue<Integer> small = shareIf(true, new ArrayBlockingQueue<>(2));
          assertThatThrownBy(() -> source.drainTo(small)).isInstanceOf(IllegalStateException.class);
          assertThat(small).containsExactly(0, 1);
          assertThat(source).containsExactly(2, 3);

          Object odd = new Thread();
          BlockingQueue<Object> mixed = new LinkedBlockingQueue<>(List.of(1, odd));
          BlockingQueue<Object> target = shareIf(true, new LinkedBlockingQueue<>());
          assertThatThrownBy(() -> mixed.drainTo(target)).isInstanceOf(UnshareableException.class);
          assertThat(target).containsExactly(1);
          assertThat(mixed).containsExactly(odd);
        });
  }

  /** The 128th element is the last of its chunk. */
  @ParameterizedTest
  @ValueSource(ints = {5, 127})
  void anIteratorStillFindsWhatADrainPutBack(int room) {
    alice.run(
        heap -> {
          BlockingQueue<Integer> source = shareIf(true, new LinkedBlockingQueue<>(numbers(200)));
          Iterator<Integer> walk = source.iterator();
          IntStream.rangeClosed(0, room).forEach(passed -> walk.next());
          assertThatThrownBy(() -> source.drainTo(new ArrayBlockingQueue<>(room)))
              .isInstanceOf(IllegalStateException.class);
          assertThat(source).containsExactlyElementsOf(numbers(200).subList(room, 200));
          walk.remove();
          assertThat(source).containsExactlyElementsOf(numbers(200).subList(room + 1, 200));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoThreadsDrainTwoQueuesIntoEachOther(int shared) {
    alice.run(
        heap -> {
          BlockingQueue<Integer> one = shareIf(shared > 0, new LinkedBlockingQueue<>(numbers(6)));
          BlockingQueue<Integer> other = shareIf(shared > 1, new LinkedBlockingQueue<>(numbers(6)));
          IntStream rounds = IntStream.range(0, shared == 0 ? 100_000 : 200);
          IntStream more = IntStream.range(0, shared == 0 ? 100_000 : 200);
          var there = inThread(() -> rounds.map(round -> one.drainTo(other, 2)).sum());
          var back = inThread(() -> more.map(round -> other.drainTo(one, 2)).sum());
          int balance = back.result().get(60, SECONDS) - there.result().get(60, SECONDS);
          assertThat(one).hasSize(6 + balance);
          assertThat(other).hasSize(6 - balance);
        });
  }

  record Due(int id) implements Delayed {
    @Override
    public long getDelay(TimeUnit unit) {
      return 0;
    }

    @Override
    public int compareTo(Delayed other) {
      return Integer.compare(id, ((Due) other).id);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPutThatCannotWaitIgnoresAnInterrupt(boolean shared) {
    alice.run(
        heap -> {
          for (BlockingQueue<Due> queue :
              List.<BlockingQueue<Due>>of(new PriorityBlockingQueue<>(), new DelayQueue<>())) {
            shareIf(shared, queue);
            Thread.currentThread().interrupt();
            queue.put(new Due(1));
            boolean offered = queue.offer(new Due(2), 1, SECONDS);
            assertThat(Thread.interrupted()).isTrue();
            assertThat(offered).isTrue();
            assertThat(queue).hasSize(2);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesADequesPutOrTakeThatNeedNotWait(boolean shared) {
    alice.run(
        heap -> {
          LinkedBlockingDeque<Integer> deque = new LinkedBlockingDeque<>(2);
          shareIf(shared, deque);
          Thread.currentThread().interrupt();
          deque.put(2);
          deque.putFirst(1);
          assertThat(List.of(deque.takeLast(), deque.take())).containsExactly(2, 1);
          assertThatThrownBy(deque::take).isInstanceOf(InterruptedException.class);
        });
  }

  @Test
  void aQueueTakesMoreLargeValuesThanFitInOneObject() {
    Scene.on(alice, () -> new LinkedBlockingQueue<Object>())
        .run(
            alice,
            queue -> {
              String body = "x".repeat(1 << 20);
              for (int i = 0; i < 34; i++) {
                queue.put(Map.entry(i, body));
              }
              assertThat(queue.size()).isEqualTo(34);
              queue.clear();
            });
  }
}
