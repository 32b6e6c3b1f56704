package com.example.fares;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.oneheap.Heap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.assertj.core.util.Throwables;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.annotation.Cacheable;
import org.springframework.stereotype.Component;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** An atomic body calls cached methods that see its writes, and then throws. */
@RestController
class FailedBodyChecks {
  private final Heap heap;
  private final Quotes quotes;
  private final CacheManager caches;

  static final class Train {
    int free = 10;
  }

  @Component
  static class Quotes {
    @Cacheable(cacheNames = "failedBody", key = "#p0")
    public CompletableFuture<Integer> later(String key, CompletableFuture<Integer> load) {
      return load;
    }

    @Cacheable(cacheNames = "failedBody", key = "#p0", sync = true)
    public CompletableFuture<Integer> laterOnce(String key, CompletableFuture<Integer> load) {
      return load;
    }

    @Cacheable(cacheNames = "failedBody", key = "#p0")
    public int now(String key, Supplier<Integer> load) {
      return load.get();
    }

    @Cacheable(cacheNames = "failedBody", key = "#p0", sync = true)
    public int nowOnce(String key, Supplier<Integer> load) {
      return load.get();
    }
  }

  FailedBodyChecks(Heap heap, Quotes quotes, CacheManager caches) {
    this.caches = caches;
    this.heap = heap;
    this.quotes = quotes;
  }

  @GetMapping("/failedBody")
  String check() {
    Throwable failure =
        catchThrowable(
            () ->
                assertAll(
                    this::repeatedPut,
                    () -> plain("now", quotes::now),
                    () -> plain("nowOnce", quotes::nowOnce),
                    () -> future("later", quotes::later, false),
                    () -> future("later, in the body", quotes::later, true),
                    () -> future("laterOnce", quotes::laterOnce, false),
                    () -> future("laterOnce, in the body", quotes::laterOnce, true)));
    return failure == null ? "passed" : Throwables.getStackTrace(failure);
  }

  /** A miss in a snapshot may be outdated, however many bodies it takes to put its result. */
  private void repeatedPut() {
    Train train = heap.root("failedBody", Train::new);
    Cache kept = caches.getCache("failedBody");
    for (Supplier<Cache> cache :
        List.<Supplier<Cache>>of(() -> kept, () -> caches.getCache("failedBody"))) {
      assertThat(heap.snapshot(() -> cache.get().get("put") == null)).isTrue();
      Runnable put = () -> cache.get().put("put", "old");
      undone(train, put);
      heap.atomically(List.of(train), put);

      assertThat(cache.get().get("put")).isNull();
    }
  }

  private void plain(String key, BiFunction<String, Supplier<Integer>, Integer> method) {
    Train train = heap.root("failedBody", Train::new);
    undone(train, () -> assertThat(method.apply(key, () -> train.free)).isEqualTo(9));

    assertThat(method.apply(key, () -> train.free)).as(key).isEqualTo(10);
    assertThat(method.apply(key, () -> -1)).as(key).isEqualTo(10);
  }

  /** The answer comes on a thread that is no task of the body, as from a client's event loop. */
  private void future(
      String key,
      BiFunction<String, CompletableFuture<Integer>, CompletableFuture<Integer>> method,
      boolean endsInBody) {
    Train train = heap.root("failedBody", Train::new);
    CompletableFuture<Integer> load = new CompletableFuture<>();
    EventLoop loop = new EventLoop(() -> load.complete(9));
    undone(
        train,
        () -> {
          assertThat(method.apply(key, load)).isNotDone();
          if (endsInBody) {
            loop.run();
          }
        });
    loop.run();

    assertThat(method.apply(key, CompletableFuture.completedFuture(10)).join())
        .as(key)
        .isEqualTo(10);
    assertThat(method.apply(key, CompletableFuture.completedFuture(-1)).join())
        .as(key)
        .isEqualTo(10);
  }

  /** Has a thread from before the body do its work, once. */
  private static final class EventLoop implements Runnable {
    private volatile boolean isDue;
    private volatile boolean isDone;

    EventLoop(Runnable work) {
      new Thread(
              () -> {
                while (!isDue) {
                  Thread.yield();
                }
                work.run();
                isDone = true;
              })
          .start();
    }

    @Override
    public void run() {
      isDue = true;
      while (!isDone) {
        Thread.yield();
      }
    }
  }

  private void undone(Train train, Runnable work) {
    Runnable body =
        () -> {
          train.free--;
          work.run();
          throw new IllegalStateException("undone");
        };
    assertThatThrownBy(() -> heap.atomically(List.of(train), body)).hasMessage("undone");
  }
}
