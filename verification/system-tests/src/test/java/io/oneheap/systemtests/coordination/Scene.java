package io.oneheap.systemtests.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.io.Serializable;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A root with a name of its own, and ways to run code on it. */
record Scene<T>(String name) implements Serializable {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  /** Code for a node. */
  interface Maker<T> extends Supplier<T>, Serializable {}

  /** Code for a node. */
  interface Use<T> extends Serializable {
    void accept(T root) throws Exception;
  }

  /** A thread, and what becomes of it. */
  record Started<R>(Thread thread, FutureTask<R> result) {
    R get() throws Exception {
      return result.get();
    }

    /** Returns once the thread sleeps. */
    Started<R> asleep() {
      until(() -> thread.getState() == Thread.State.WAITING);
      return this;
    }
  }

  static <T> Scene<T> on(TestNode node, Maker<T> maker) {
    String name = UUID.randomUUID().toString();
    node.run(heap -> heap.root(name, maker));
    return new Scene<>(name);
  }

  /** Shares an object on the node that calls this. */
  static void share(Object object) {
    Heap.connect().root(UUID.randomUUID().toString(), () -> object);
  }

  static <R> Started<R> inThread(Callable<R> work) {
    FutureTask<R> task = new FutureTask<>(work);
    Thread thread = new Thread(task);
    thread.start();
    return new Started<>(thread, task);
  }

  static void until(BooleanSupplier condition) {
    assertThat(Await.within(LIMIT, condition)).isTrue();
  }

  Pending<Void> start(TestNode node, Use<T> use) {
    String root = name;
    return node.start(heap -> use.accept(heap.<T>root(root, () -> null)));
  }

  void run(TestNode node, Use<T> use) {
    start(node, use).get();
  }
}
