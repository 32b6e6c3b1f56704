package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.CoordinationIT.alice;
import static io.oneheap.systemtests.coordination.CoordinationIT.bob;
import static io.oneheap.systemtests.coordination.Scene.inThread;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.systemtests.coordination.Scene.Started;
import io.oneheap.systemtests.harness.Stranger;
import io.oneheap.systemtests.harness.TrueClass;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Spliterator;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

abstract class QueueCases {
  /** The method references are serializable, which keeps them the JDK's own. */
  private static List<Scene.Maker<Queue<String>>> plainQueues() {
    return List.of(
        LinkedBlockingQueue::new,
        LinkedBlockingDeque::new,
        ConcurrentLinkedQueue::new,
        ConcurrentLinkedDeque::new);
  }

  private static List<Queue<String>> substitutes() {
    return List.of(
        new LinkedBlockingQueue<>(),
        new LinkedBlockingDeque<>(),
        new ConcurrentLinkedQueue<>(),
        new ConcurrentLinkedDeque<>(),
        new ArrayBlockingQueue<>(Integer.MAX_VALUE));
  }

  @Test
  void everyMethodAnswersAsTheJdksDoes() {
    alice.run(
        heap -> {
          for (boolean shared : new boolean[] {false, true}) {
            List<Queue<String>> queues = substitutes();
            for (int i = 0; i < queues.size(); i++) {
              Queue<String> model = plainQueues().get(i % plainQueues().size()).get();
              assertThat(TrueClass.of(model).getPackageName()).startsWith("java.");
              if (shared) {
                Scene.share(queues.get(i));
              }
              compare(queues.get(i), model);
            }
          }
        });
  }

  private static void compare(Queue<String> queue, Queue<String> model) throws Exception {
    for (Method method : queue.getClass().getMethods()) {
      if (method.getDeclaringClass() != Object.class && !Modifier.isStatic(method.getModifiers())) {
        Method same = model.getClass().getMethod(method.getName(), method.getParameterTypes());
        model.clear();
        model.addAll(List.of("a", "b", "a", "c"));
        queue.clear();
        queue.addAll(model);
        assertThat(call(queue, method)).as(method.toString()).isEqualTo(call(model, same));
        assertThat(queue).as(method.toString()).containsExactlyElementsOf(model);
      }
    }
  }

  private static Object call(Queue<String> queue, Method method) throws Exception {
    Object[] arguments = Stream.of(method.getParameterTypes()).map(QueueCases::sample).toArray();
    Object result = method.invoke(queue, arguments);
    if (result instanceof Iterator<?> iterator) {
      List<Object> seen = List.of(iterator.next(), iterator.next(), iterator.next());
      iterator.remove();
      return seen;
    } else if (result instanceof Stream<?> stream) {
      return stream.toList();
    } else if (result instanceof Spliterator<?> spliterator) {
      return spliterator.characteristics();
    }
    return result instanceof Object[] array ? List.of(array) : String.valueOf(result);
  }

  private static Object sample(Class<?> type) {
    return switch (type.getSimpleName()) {
      case "int" -> 2;
      case "long" -> 1L;
      case "TimeUnit" -> MILLISECONDS;
      case "Collection" -> new ArrayList<>(List.of("a", "d"));
      case "Object[]" -> new String[0];
      case "IntFunction" -> (IntFunction<String[]>) String[]::new;
      case "Predicate" -> (Predicate<String>) "b"::equals;
      case "Consumer" -> (Consumer<String>) new ArrayList<String>()::add;
      default -> "a";
    };
  }

  @Test
  void aBoundedQueueBlocksBothEndsAndWhatIsTakenNeedsALock() {
    Scene<BlockingQueue<Room>> scene = Scene.on(alice, () -> new ArrayBlockingQueue<>(1));
    Pending<Void> taker =
        scene.start(
            bob,
            queue -> {
              for (int i = 0; i < 20; i++) {
                Room room = queue.take();
                assertThat(room.count).isEqualTo(i);
                assertThatThrownBy(() -> room.count++).isInstanceOf(UnlockedWriteException.class);
              }
            });
    scene.run(
        alice,
        queue -> {
          for (int i = 0; i <= 20; i++) {
            Room room = new Room();
            room.count = i;
            queue.put(room);
          }
          assertThat(queue.offer(new Room(), 20, MILLISECONDS)).isFalse();
          assertThatThrownBy(() -> queue.add(new Room())).isInstanceOf(IllegalStateException.class);
        });
    taker.get();
  }

  @Test
  void aLongDequeMatchesTheJdksFromBothNodes() {
    Scene<Deque<String>> scene = Scene.on(alice, () -> new LinkedBlockingDeque<>(messages(0, 300)));
    for (int round = 0; round < 4; round++) {
      long seed = round;
      scene.run(
          round % 2 == 0 ? bob : alice,
          deque -> {
            Deque<String> model = new ArrayDeque<>(deque);
            Random calls = new Random(seed);
            for (int i = 0; i < 150; i++) {
              Function<Deque<String>, Object> call = drawCall(calls);
              assertThat(call.apply(deque)).isEqualTo(call.apply(model));
            }
            assertThat(deque).containsExactlyElementsOf(model).hasSameSizeAs(model);
          });
    }
  }

  private static Function<Deque<String>, Object> drawCall(Random random) {
    int number = random.nextInt(300);
    List<String> some = messages(number, number + 1 + random.nextInt(30));
    return switch (random.nextInt(12)) {
      case 0, 1 -> deque -> deque.offerFirst(some.get(0));
      case 2, 3 -> deque -> deque.offerLast(some.get(0));
      case 4, 5 -> deque -> String.valueOf(deque.pollFirst());
      case 6, 7 -> deque -> String.valueOf(deque.pollLast());
      case 8 -> deque -> deque.addAll(some);
      case 9 -> deque -> deque.removeAll(some);
      case 10 -> deque -> deque.removeLastOccurrence(some.get(0));
      default -> deque -> deque.peekFirst() + deque.peekLast();
    };
  }

  /** About six of these fill a chunk. */
  private static List<String> messages(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> i + "m".repeat(2_000)).toList();
  }

  @Test
  void aQueueMayOutgrowOneObjectAndAnotherNodeFetchesOnlyItsEnds() {
    Scene<BlockingQueue<String>> scene = Scene.on(alice, () -> new LinkedBlockingQueue<>());
    scene.run(
        alice, queue -> IntStream.range(0, 17).forEach(i -> queue.addAll(messages(0, 1_000))));
    scene.run(
        bob,
        queue -> {
          long before = Heap.connect().statistics().bytesReceived();
          queue.put(queue.take());
          assertThat(queue.size()).isEqualTo(17_000);
          assertThat(Heap.connect().statistics().bytesReceived() - before).isLessThan(200_000);
          queue.clear();
        });
  }

  @Test
  void aQueueThatAnEarlierReleaseStoredAsOneDequeStillWorks() {
    Scene<Queue<String>> scene = Scene.on(alice, QueueCases::inOneDeque);
    scene.run(bob, queue -> queue.add(queue.remove()));
    scene.run(alice, queue -> assertThat(queue).containsExactly("b", "a"));
  }

  /** Builds a queue from the parts that those releases stored. */
  @SuppressWarnings("unchecked")
  private static Queue<String> inOneDeque() {
    Queue<String> like = new LinkedBlockingQueue<>();
    try {
      Object[] parts = (Object[]) TrueClass.of(like).getMethod("oneheapParts").invoke(like);
      parts[1] = new ArrayDeque<>(List.of("a", "b"));
      return TrueClass.of(like).getConstructor(Object[].class).newInstance((Object) parts);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot build the queue", e);
    }
  }

  @Test
  void aPriorityQueueKeepsItsOrderAcrossNodes() {
    Scene<PriorityBlockingQueue<Integer>> scene =
        Scene.on(alice, () -> new PriorityBlockingQueue<>(1, Collections.reverseOrder()));
    List<Integer> numbers = new Random(3).ints(60, 0, 40).boxed().toList();
    scene.run(
        alice,
        queue -> {
          queue.addAll(numbers);
          queue.removeIf(number -> number % 3 == 0);
          queue.put(99);
          assertThat(queue.remove(99)).isTrue();
        });
    scene.run(
        bob,
        queue -> {
          List<Integer> taken = new ArrayList<>(List.of(queue.take()));
          queue.drainTo(taken);
          assertThat(taken)
              .isEqualTo(
                  numbers.stream()
                      .filter(number -> number % 3 != 0)
                      .sorted(queue.comparator())
                      .toList());
        });
  }

  @Test
  void aTimedPollOfAFairQueueTakesWhatIsThereThoughOthersWait() {
    alice.run(
        heap -> {
          BlockingQueue<String> queue = heap.root("fair", () -> new ArrayBlockingQueue<>(3, true));
          FutureTask<String> taken = new FutureTask<>(queue::take);
          Thread taker = new Thread(taken);
          taker.start();
          assertThat(Await.within(Duration.ofMinutes(1), () -> isWaiting(taker))).isTrue();
          Runnable addAndPoll =
              () -> {
                queue.addAll(List.of("a", "b"));
                assertThatCode(
                        () -> {
                          assertThat(queue.poll(0, MILLISECONDS)).isEqualTo("a");
                          assertThat(queue.poll(0, MILLISECONDS)).as("the taker's").isNull();
                        })
                    .doesNotThrowAnyException();
              };
          // The taker cannot get at them until this ends.
          heap.atomically(List.of(heap.root("fair room", Room::new)), addAndPoll);
          assertThat(taken.get()).isEqualTo("b");
        });
  }

  private static boolean isWaiting(Thread thread) {
    return Stream.of(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("awaitChange"));
  }

  @Test
  void aQueueIsSerializedAsTheJdksOwn() {
    Queue<String> copy =
        alice.call(
            heap ->
                heap.root(
                    "serialized", () -> new ArrayBlockingQueue<>(3, true, List.of("a", "b"))));
    assertThat(copy).isExactlyInstanceOf(ArrayBlockingQueue.class).containsExactly("a", "b");
  }

  @Test
  void onlyACallThatChangesSomethingPublishes() {
    Scene.on(alice, Room::new)
        .run(
            bob,
            room -> {
              BlockingQueue<String> queue = new LinkedBlockingQueue<>();
              Semaphore semaphore = new Semaphore(0);
              CountDownLatch latch = new CountDownLatch(0);
              Scene.share(List.of(queue, semaphore, latch));
              Stranger.hire();
              synchronized (room) {
                room.count = 1;
                assertThat(queue.poll(10, MILLISECONDS)).isNull();
                assertThat(semaphore.tryAcquire(10, MILLISECONDS)).isFalse();
                latch.countDown();
                assertThat(Stranger.start(() -> room.count).get()).isZero();
                queue.add("now");
                assertThat(Stranger.start(() -> room.count).get()).isOne();
              }
              Heap.connect()
                  .atomically(
                      List.of(room),
                      () ->
                          assertThatThrownBy(semaphore::acquire)
                              .hasMessageContaining("inside atomically"));
            });
  }

  @Test
  void threadsThatBlockedBeforeTheSharingCarryOn() {
    alice.run(
        heap -> {
          BlockingQueue<String> queue = new LinkedBlockingQueue<>();
          Semaphore semaphore = new Semaphore(0, true);
          List<Started<String>> takers =
              List.of(inThread(queue::take).asleep(), inThread(queue::take).asleep());
          Started<Boolean> acquirer =
              inThread(
                      () -> {
                        semaphore.acquire(2);
                        return true;
                      })
                  .asleep();
          assertThat(semaphore.getQueueLength()).isOne();
          Scene.share(List.of(queue, semaphore));
          queue.addAll(List.of("a", "b"));
          semaphore.release(3);
          assertThat(List.of(takers.get(0).get(), takers.get(1).get())).containsOnly("a", "b");
          assertThat(acquirer.get()).isTrue();
          assertThat(semaphore.drainPermits()).isOne();
        });
  }

  @Test
  void aLatchOpensEverywhereAndASemaphoreAdmitsItsNumber() {
    record Gate(CountDownLatch start, Semaphore permits, Room room) {}
    Scene<Gate> scene =
        Scene.on(alice, () -> new Gate(new CountDownLatch(6), new Semaphore(2), new Room()));
    Scene.Use<Gate> pass =
        gate -> {
          gate.start().countDown();
          gate.start().await();
          assertThat(gate.start().getCount()).isZero();
          for (int i = 0; i < 10; i++) {
            gate.permits().acquire();
            synchronized (gate) {
              assertThat(++gate.room().count).isLessThanOrEqualTo(2);
            }
            synchronized (gate) {
              gate.room().count--;
            }
            gate.permits().release();
          }
        };
    Stream.of(alice, bob, alice, bob, alice, bob)
        .map(node -> scene.start(node, pass))
        .toList()
        .forEach(Pending::get);
    scene.run(bob, gate -> assertThat(gate.permits().availablePermits()).isEqualTo(2));
  }
}
