package io.oneheap.systemtests.coordination;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A read that takes no lock in the JDK meets a writer whose function waits for the reader. */
class ReadsBesideWritersIT {
  private static final Semaphore LOADING = new Semaphore(0);
  private static final Semaphore CLEARED = new Semaphore(0);

  @RegisterExtension static final TestCluster cluster = new TestCluster();

  static final class Session {
    final Map<String, Integer> map = new ConcurrentHashMap<>(Map.of("key", 1));
    final List<Integer> list = new CopyOnWriteArrayList<>(List.of(1));
    final CountDownLatch entered = new CountDownLatch(1);
    final CountDownLatch writing = new CountDownLatch(1);
    int uses;

    int touch() {
      synchronized (this) {
        return ++uses;
      }
    }

    /** Saves nothing of the thread's own, since another thread counts down. */
    int touchFromFunction() {
      new Thread(writing::countDown).start();
      return touch();
    }

    synchronized int readBesideWriter(IntSupplier read) throws InterruptedException {
      entered.countDown();
      writing.await();
      uses = 10;
      return read.getAsInt();
    }
  }

  @Test
  void theReadGivesTheSavedValueAndBothThreadsEnd() {
    TestNode reader = cluster.node();
    TestNode other = cluster.node();
    for (TestNode writer : List.of(reader, other)) {
      String name = writer == reader ? "near" : "far";
      reader.run(heap -> session(heap, name).map.get("key"));
      writer.run(heap -> session(heap, name).map.put("key", 2));
      Pending<Integer> got =
          reader.submit(
              heap -> {
                Session session = session(heap, name);
                return session.readBesideWriter(() -> session.map.get("key"));
              });
      Pending<Integer> size =
          reader.submit(
              heap -> {
                Session session = session(heap, name + " list");
                return session.readBesideWriter(() -> session.list.size());
              });
      Pending<Void> removal =
          writer.start(
              heap -> {
                Session session = session(heap, name + " list");
                session.entered.await();
                session.list.removeIf(item -> session.touchFromFunction() > 0);
              });
      int computed =
          writer.call(
              heap -> {
                Session session = session(heap, name);
                session.entered.await();
                return session.map.compute("key", (key, old) -> session.touchFromFunction());
              });
      removal.get();

      assertThat(List.of(got.get(), size.get(), computed)).containsExactly(2, 1, 11);
    }
  }

  @Test
  void aRemovalWaitsForAFunctionThatAReadHasGoneRound() {
    cluster
        .node()
        .run(
            heap -> {
              removeBesideLoad(session(heap, "key").map, map -> map.remove("fare"));
              removeBesideLoad(
                  session(heap, "entry").map, map -> map.entrySet().remove(Map.entry("fare", 10)));
            });
  }

  @Test
  void aClearLeavesNoEntryOfAFunctionThatBeganBeforeIt() {
    cluster.node().run(heap -> removeBesideLoad(session(heap, "clear").map, Map::clear));
  }

  @Test
  void aClearBesideOneFunctionKeepsNoOtherOut() {
    cluster
        .node()
        .run(
            heap ->
                removeBesideLoad(
                    session(heap, "others").map,
                    Map::clear,
                    map ->
                        IntStream.range(0, 20)
                            .forEach(seat -> map.computeIfAbsent("seat " + seat, key -> seat))));
  }

  @Test
  void aClearOvertakesAFunctionThatNeedsItsLock() {
    cluster
        .node()
        .run(
            heap -> {
              Session session = session(heap, "locked");
              var loading = new CompletableFuture<Boolean>();
              Function<String, Integer> load = key -> loading.complete(true) ? session.touch() : 0;
              var loader = new FutureTask<>(() -> session.map.computeIfAbsent("fare", load));
              synchronized (session) {
                new Thread(loader).start();
                loading.join();
                session.map.clear();
              }
              assertThat(loader.get()).isOne();
              assertThat(session.map).isEmpty();
              assertThat(session.map.computeIfAbsent("fare", key -> 2)).isEqualTo(2);
              assertThat(session.map).hasSize(1).containsOnlyKeys("fare");
            });
  }

  @Test
  void aClearUnderALockOvertakesALongFunction() {
    cluster
        .node()
        .run(
            heap -> {
              Session session = session(heap, "long");
              var cleared = new CompletableFuture<Boolean>();
              removeBesideLoad(
                  session.map,
                  map -> {
                    synchronized (session) {
                      map.clear();
                    }
                    cleared.complete(true);
                  },
                  map -> cleared.completeOnTimeout(false, 30, TimeUnit.SECONDS).join());
            });
  }

  @Test
  void soDoesAClearOnAnotherNode() {
    TestNode loader = cluster.node();
    TestNode clearer = cluster.node();
    for (String key : List.of("a", "b", "c", "d")) {
      Pending<Integer> loaded =
          loader.submit(heap -> session(heap, "far").map.computeIfAbsent(key, any -> pause()));
      loader.run(heap -> LOADING.acquire());
      clearer.run(heap -> session(heap, "far").map.clear());
      loader.run(heap -> session(heap, "far").map.computeIfAbsent("later", any -> 1));
      loader.run(heap -> CLEARED.release());

      assertThat(loaded.get()).isEqualTo(10);
      clearer.run(
          heap -> assertThat(session(heap, "far").map).hasSize(1).containsOnlyKeys("later"));
    }
  }

  @Test
  void aClearThatIsUndoneOvertakesNothing() {
    cluster
        .node()
        .run(
            heap -> {
              Session session = session(heap, "undone");
              var loading = new CompletableFuture<Boolean>();
              var loaded = new CompletableFuture<Integer>();
              Function<String, Integer> load = key -> loading.complete(true) ? loaded.join() : 0;
              var loader = new FutureTask<>(() -> session.map.computeIfAbsent("fare", load));
              new Thread(loader).start();
              loading.join();
              Runnable body =
                  () -> {
                    session.map.computeIfAbsent("own", key -> 1);
                    session.map.clear();
                    loaded.complete(10);
                    session.map.put("fare", 20);
                    throw new IllegalStateException("undone");
                  };

              assertThatThrownBy(() -> heap.atomically(List.of(session), body))
                  .hasMessage("undone");
              assertThat(loader.get()).isEqualTo(10);
              assertThat(session.map).isEqualTo(Map.of("key", 1, "fare", 10));
            });
  }

  @Test
  void aClearOvertakesAnAtomicBodyThatHasLoadedAndNeedsItsLock() {
    TestNode loader = cluster.node();
    TestNode clearer = cluster.node();
    for (boolean writesAgain : List.of(false, true)) {
      Pending<Void> clear =
          clearer.start(
              heap -> {
                Session session = session(heap, "body");
                synchronized (session) {
                  pause();
                  session.map.clear();
                }
              });
      clearer.run(heap -> LOADING.acquire());
      Pending<Void> load = loader.start(heap -> loadAndTouch(heap, writesAgain));
      loader.run(heap -> LOADING.acquire());
      clearer.run(heap -> CLEARED.release());

      clear.get();
      if (writesAgain) {
        assertThatThrownBy(load::get).hasStackTraceContaining("write the key once");
      } else {
        load.get();
      }
      clearer.run(heap -> assertThat(session(heap, "body").map).isEmpty());
    }
    clearer.run(heap -> assertThat(session(heap, "body").touch()).isEqualTo(2));
  }

  private static void loadAndTouch(Heap heap, boolean writesAgain) {
    Session session = session(heap, "body");
    heap.atomically(
        List.of(session(heap, "outer")),
        () -> {
          session.map.computeIfAbsent("fare", key -> 10);
          assertThat(session.map.get("fare")).isEqualTo(10);
          LOADING.release();
          session.touch();
          if (writesAgain) {
            session.map.put("fare", 10);
          }
        });
  }

  private static int pause() {
    LOADING.release();
    CLEARED.acquireUninterruptibly();
    return 10;
  }

  @Test
  void aLoadIsRefusedIfAnAtomicBodyHasClearedAndNeedsItsLock() {
    TestNode loader = cluster.node();
    TestNode clearer = cluster.node();
    Pending<Void> load =
        loader.start(
            heap -> {
              Session session = session(heap, "crossed");
              synchronized (session) {
                session.map.computeIfAbsent("fare", key -> pause());
              }
            });
    loader.run(heap -> LOADING.acquire());
    Pending<Void> clear =
        clearer.start(
            heap -> {
              Session session = session(heap, "crossed");
              heap.atomically(
                  List.of(session(heap, "outer")),
                  () -> {
                    session.map.computeIfAbsent("own", key -> 1);
                    session.map.clear();
                    session.map.computeIfAbsent("own", key -> 1);
                    CLEARED.release();
                    session.touch();
                  });
            });
    clearer.run(heap -> CLEARED.acquire());
    loader.run(heap -> CLEARED.release());

    assertThatThrownBy(load::get).hasStackTraceContaining("outside heap.atomically");
    clear.get();
    loader.run(heap -> assertThat(session(heap, "crossed").map).containsOnlyKeys("own"));
  }

  private static void removeBesideLoad(
      Map<String, Integer> cache, Consumer<Map<String, Integer>> remove) throws Exception {
    removeBesideLoad(cache, remove, map -> {});
  }

  private static void removeBesideLoad(
      Map<String, Integer> cache,
      Consumer<Map<String, Integer>> remove,
      Consumer<Map<String, Integer>> meanwhile)
      throws Exception {
    var loading = new CompletableFuture<Boolean>();
    var loaded = new CompletableFuture<Integer>();
    Function<String, Integer> load = key -> loading.complete(true) ? loaded.join() : 0;
    Thread loader = new Thread(() -> cache.computeIfAbsent("fare", load));
    loader.start();
    loading.join();
    FutureTask<?> removal = new FutureTask<>(() -> remove.accept(cache), true);
    new Thread(removal).start();

    // Each read waits as long as the removal would, were it a read.
    assertThat(cache.get("fare")).isNull();
    assertThat(cache.get("fare")).isNull();
    meanwhile.accept(cache);
    loaded.complete(10);
    removal.get();
    loader.join();

    assertThat(cache).doesNotContainKey("fare");
  }

  private static Session session(Heap heap, String name) {
    return heap.root(name, Session::new);
  }
}
