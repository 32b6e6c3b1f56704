package io.oneheap.systemtests.atomicity;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Flow;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refusal that a future or a pool catches saves no half of a block, and leaks no lock. */
@SuppressWarnings({"FutureReturnValueIgnored", "LockNotBeforeTry"})
class FutureLocksIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  private static final class Transferrer implements Flow.Subscriber<Ledger> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(1);
    }

    @Override
    public void onNext(Ledger ledger) {
      ledger.refusedTransfer();
    }

    @Override
    public void onError(Throwable thrown) {}

    @Override
    public void onComplete() {}
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  private static CompletableFuture<Void> refusedStage(Ledger ledger) {
    return completedFuture(ledger).thenAccept(Ledger::refusedTransfer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "stage",
        "pending",
        "task",
        "fork",
        "direct",
        "rethrown",
        "second",
        "unrelated",
        "consumer",
        "subscriber"
      })
  void aRefusalThatTheProgramHasNotSeenFailsTheRelease(String way) {
    node.run(
        heap -> {
          Ledger ledger = heap.root("unseen " + way, Ledger::new);
          assertThatThrownBy(
                  () -> {
                    synchronized (ledger) {
                      swallow(way, ledger);
                    }
                  })
              .isInstanceOf(UnshareableException.class);
          assertThat(ledger.balances()).isEqualTo("100+0");
          synchronized (ledger) {
            ledger.to++;
          }
          assertThat(ledger.balances()).isEqualTo("100+1");
        });
  }

  private static void swallow(String way, Ledger ledger) {
    switch (way) {
      case "stage" -> refusedStage(ledger);
      case "pending" -> {
        CompletableFuture<Ledger> source = new CompletableFuture<>();
        source.thenAccept(Ledger::refusedTransfer);
        source.complete(ledger);
      }
      case "task" -> new FutureTask<>(ledger::refusedTransfer, true).run();
      case "fork" -> ForkJoinTask.adapt(ledger::refusedTransfer).quietlyInvoke();
      case "direct" -> CompletableFuture.runAsync(ledger::refusedTransfer, Runnable::run);
      case "consumer", "subscriber" -> {
        try (var publisher = new SubmissionPublisher<Ledger>(Runnable::run, 1)) {
          if (way.equals("consumer")) {
            publisher.consume(Ledger::refusedTransfer);
          } else {
            publisher.subscribe(new Transferrer());
          }
          publisher.submit(ledger);
        }
      }
      case "second" -> {
        refusedStage(ledger);
        refusedStage(ledger).exceptionally(thrown -> null);
      }
      case "rethrown" ->
          refusedStage(ledger)
              .exceptionally(
                  thrown -> {
                    throw new IllegalStateException("No transfer");
                  });
      default -> {
        refusedStage(ledger);
        completedFuture(1).handle((one, thrown) -> one).join();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"join", "get", "task", "fork", "forks", "handle", "exceptionally", "compose"})
  void aProgramThatDealsWithTheRefusalKeepsItsWrites(String way) {
    node.run(
        heap -> {
          Ledger ledger = heap.root("seen " + way, Ledger::new);
          synchronized (ledger) {
            assertThat(seeRefusal(way, ledger)).isNotNull();
            ledger.to += 10;
          }
          assertThat(ledger.balances()).isEqualTo("90+10");
        });
  }

  private static Object seeRefusal(String way, Ledger ledger) {
    FutureTask<Boolean> task = new FutureTask<>(ledger::refusedTransfer, true);
    ForkJoinTask<?> fork = ForkJoinTask.adapt(ledger::refusedTransfer);
    return switch (way) {
      case "join" -> catchThrowable(refusedStage(ledger)::join);
      case "get" -> catchThrowable(refusedStage(ledger)::get);
      case "task" -> {
        task.run();
        yield catchThrowable(task::get);
      }
      case "fork" -> catchThrowable(fork::invoke);
      case "forks" -> catchThrowable(() -> ForkJoinTask.invokeAll(List.of(fork)));
      case "handle" -> refusedStage(ledger).handle((none, thrown) -> thrown).join();
      case "exceptionally" -> refusedStage(ledger).exceptionally(thrown -> null);
      default -> refusedStage(ledger).exceptionallyCompose(thrown -> completedFuture(null));
    };
  }

  @Test
  void aStreamThatFlatMapClosesSavesNoHalf() {
    node.run(
        heap -> {
          Ledger ledger = heap.root("flat", Ledger::new);
          Stream<Ledger> locking =
              Stream.of(ledger).flatMap(each -> Stream.of(each).onClose(each.keeper.open()::close));
          assertThatThrownBy(() -> locking.forEach(Ledger::refusedTransfer))
              .isInstanceOf(UnshareableException.class);
          assertThat(ledger.balances()).isEqualTo("100+0");

          synchronized (ledger) {
            catchThrowable(
                () -> Stream.of(ledger).flatMap(Stream::of).forEach(Ledger::refusedTransfer));
            ledger.to += 10;
          }
          assertThat(ledger.balances()).isEqualTo("90+10");
        });
  }

  @Test
  @SuppressWarnings("try")
  void aRefusalWhileSomethingClosesSavesNoHalf() {
    node.run(
        heap -> {
          Ledger ledger = heap.root("closing", Ledger::new);
          Throwable thrown =
              catchThrowable(
                  () -> {
                    synchronized (ledger) {
                      try (AutoCloseable transfer = ledger::refusedTransfer) {
                        throw new IllegalStateException("This suppresses the refusal");
                      }
                    }
                  });
          assertThat(thrown).isNotNull();
          assertThat(ledger.balances()).isEqualTo("100+0");

          Stream<Object> stream =
              Stream.empty().onClose(ledger::refusedTransfer).onClose(ledger.keeper.open()::close);
          assertThatThrownBy(stream::close).isInstanceOf(UnshareableException.class);
          assertThat(ledger.balances()).isEqualTo("100+0");
        });
  }

  @Test
  void aHandlerOfUncaughtExceptionsThatUnlocksSavesNoHalf() {
    node.run(
        heap -> {
          Ledger ledger = heap.root("uncaught", Ledger::new);
          Thread thread =
              new Thread(
                  () -> {
                    ledger.lock.lock();
                    ledger.refusedTransfer();
                  });
          thread.setUncaughtExceptionHandler((ended, thrown) -> ledger.lock.unlock());
          thread.start();
          thread.join();
          assertThat(ledger.lock.tryLock(30, TimeUnit.SECONDS)).isTrue();
          ledger.lock.unlock();
          assertThat(ledger.balances()).isEqualTo("100+0");
        });
  }

  private static ExecutorService lockingPool(Ledger ledger) {
    return new ThreadPoolExecutor(1, 1, 0, TimeUnit.SECONDS, new LinkedBlockingQueue<>()) {
      @Override
      protected void beforeExecute(Thread thread, Runnable task) {
        ledger.lock.lock();
      }

      @Override
      protected void afterExecute(Runnable task, Throwable thrown) {
        ledger.lock.unlock();
      }
    };
  }

  @Test
  void aPoolThatLocksAroundItsTasksSavesNoHalf() {
    node.run(
        heap -> {
          Ledger ledger = heap.root("around", Ledger::new);
          ExecutorService pool = lockingPool(ledger);
          pool.execute(ledger::refusedTransfer);
          pool.submit(ledger::refusedTransfer);
          assertThat(pool.submit(ledger::balances).get()).isEqualTo("100+0");
          pool.shutdown();
        });
  }

  @ParameterizedTest
  @Tag("newer-java")
  @ValueSource(strings = {"execute", "submit", "call", "invokeAll", "invokeAny"})
  @SuppressWarnings("FutureReturnValueIgnored") // Waiting could run the task on this thread.
  void aForkJoinPoolsTaskThatMissesItsUnlockLeaksNoLock(String way) {
    node.run(
        heap -> {
          Ledger ledger = heap.root("fork-join " + way, Ledger::new);
          ExecutorService pool = new ForkJoinPool(1);
          CompletableFuture<Boolean> locked = new CompletableFuture<>();
          Runnable task =
              () -> {
                ledger.keeper.open();
                locked.complete(true);
                ledger.refusedTransfer();
              };
          List<Callable<Object>> calls = List.of(Executors.callable(task));
          switch (way) {
            case "execute" -> pool.execute(task);
            case "submit" -> pool.submit(task);
            case "call" -> pool.submit(calls.get(0));
            case "invokeAll" -> pool.invokeAll(calls);
            default -> catchThrowable(() -> pool.invokeAny(calls));
          }
          locked.join();
          assertThat(ledger.keeper.lock.tryLock(30, TimeUnit.SECONDS)).isTrue();
          ledger.keeper.close();
          assertThat(ledger.balances()).isEqualTo("100+0");
          pool.shutdown();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"thrown", "caught", "executed", "forked"})
  void aTaskThatMissesItsUnlockLeaksNoLock(String way) {
    node.run(
        heap -> {
          Ledger ledger = heap.root("task " + way, Ledger::new);
          ExecutorService pool =
              way.equals("forked") ? new ForkJoinPool(1) : Executors.newSingleThreadExecutor();
          CompletableFuture<Boolean> locked = new CompletableFuture<>();
          Runnable task =
              () -> {
                ledger.keeper.open();
                locked.complete(true);
                if (way.equals("thrown")) {
                  ledger.refusedTransfer();
                }
                catchThrowable(ledger::refusedTransferInMethod);
              };
          pool.execute(way.equals("executed") ? task : new FutureTask<>(task, true));
          locked.join();
          assertThat(ledger.keeper.lock.tryLock(30, TimeUnit.SECONDS)).isTrue();
          ledger.keeper.close();
          assertThat(pool.submit(ledger::balances).get()).isEqualTo("100+0");
          pool.shutdown();
        });
  }
}
