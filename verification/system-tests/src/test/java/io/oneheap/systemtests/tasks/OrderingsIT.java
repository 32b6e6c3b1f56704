package io.oneheap.systemtests.tasks;

import static io.oneheap.systemtests.tasks.Orderings.signal;
import static io.oneheap.systemtests.tasks.ToldReader.awaitTrue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.tasks.Orderings.Signal;
import io.oneheap.systemtests.tasks.Orderings.Unseen;
import io.oneheap.systemtests.tasks.Orderings.Way;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Vector;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Java orders one thread after another by something unshared, which wakes nobody. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OrderingsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  static final class Payment {
    int cents;
  }

  static final class Order {
    final Payment payment = new Payment();
    final AtomicInteger visits = new AtomicInteger();
    int paid;
    int shipped;

    synchronized void pay() {
      paid++;
      payment.cents++;
    }

    synchronized int centsNow() {
      return payment.cents;
    }

    <T> T during(Callable<T> body) throws Exception {
      return body.call();
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void aReaderThatIsToldInMidBlockSeesTheWholeBatch(Way way) {
    node.run(
        heap -> {
          Order order = heap.root("whole " + way, Order::new);
          Signal signal = signal(way);
          ToldReader reader = new ToldReader(signal, () -> List.of(order.paid, order.shipped));
          synchronized (order) {
            order.paid = 1;
            signal.tell().run();
            reader.awaitItsRead();
            order.shipped = 1;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(1, 1));
        });
  }

  @Test
  void soDoesOneWithALockOfItsOwnWhileTheWriterWaitsForAnother() {
    node.run(
        heap -> {
          Order order = heap.root("contended", Order::new);
          Signal signal = signal(Way.ATOMIC);
          Thread writer = Thread.currentThread();
          Object log = new Object();
          Object own = new Object();
          AtomicBoolean isLogging = new AtomicBoolean();
          Callable<Object> read =
              () -> {
                awaitTrue(() -> writer.getState() == Thread.State.BLOCKED && isLogging.get());
                synchronized (own) {
                  return order.paid;
                }
              };
          ToldReader reader = new ToldReader(signal, read);
          Runnable logger =
              () -> {
                synchronized (log) {
                  isLogging.set(true);
                  reader.awaitItsRead();
                }
              };
          new Thread(logger).start();
          awaitTrue(isLogging::get);
          synchronized (order) {
            order.paid = 1;
            signal.tell().run();
            synchronized (log) {
              order.shipped = 1;
            }
          }
          assertThat(reader.result.get()).isEqualTo(1);
        });
  }

  @ParameterizedTest
  @EnumSource
  void soDoesOneThatIsToldWhereTheAgentHasNoHook(Unseen way) {
    node.run(
        heap -> {
          Order order = heap.root("unseen " + way, Order::new);
          Signal signal = way.signal();
          ToldReader reader = new ToldReader(signal, () -> List.of(order.paid, order.shipped));
          synchronized (order) {
            order.paid = 1;
            signal.tell().run();
            reader.awaitItsRead();
            order.shipped = 1;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(1, 1));
        });
  }

  @Test
  @ExpectedToFail(
      value = "handover-inside-lock: no hook sees these signals",
      withExceptions = AssertionError.class)
  void ifTheBlockWaitsForSuchAReader_itGetsTheNewValueOrIsRefused() {
    node.run(
        heap -> {
          Order order = heap.root("unseen and awaited", Order::new);
          Callable<Object> request =
              () -> {
                synchronized (order.payment) {
                  order.payment.cents++;
                  return order.paid;
                }
              };
          List<Signal> signals = Stream.of(Unseen.values()).map(Unseen::signal).toList();
          List<ToldReader> readers =
              signals.stream().map(signal -> new ToldReader(signal, request)).toList();
          synchronized (order) {
            order.paid = 1;
            signals.forEach(signal -> signal.tell().run());
            for (ToldReader reader : readers) {
              try {
                assertThat(reader.result.get()).isEqualTo(1);
              } catch (ExecutionException refused) {
                assertThat(refused).hasCauseInstanceOf(UnshareableException.class);
              }
            }
          }
        });
  }

  @Test
  void aSignalledReaderThatTheBlockWaitsForThrows() {
    node.run(
        heap -> {
          Order order = heap.root("awaited", Order::new);
          List<Signal> signals = Stream.of(Way.values()).map(Orderings::signal).toList();
          List<ToldReader> readers =
              signals.stream().map(signal -> new ToldReader(signal, () -> order.paid)).toList();
          synchronized (order) {
            order.paid = 1;
            signals.forEach(signal -> signal.tell().run());
            for (Way way : Way.values()) {
              ToldReader.assertThrows(way, readers.get(way.ordinal()).result);
            }
          }
          assertThat(order.paid).isOne();
        });
  }

  @Test
  void aSignalTellsOfNoLaterWrite() {
    node.run(
        heap -> {
          Order order = heap.root("later", Order::new);
          Signal flag = signal(Way.VOLATILE_FLAG);
          Signal go = Unseen.LIBRARYS_MONITOR.signal();
          Callable<Object> read =
              () -> {
                awaitTrue(go.isTold());
                return order.shipped;
              };
          ToldReader reader = new ToldReader(flag, read);
          synchronized (order) {
            order.paid = 1;
            flag.tell().run();
            order.shipped = 1;
            go.tell().run();
            assertThat(reader.result.get()).isEqualTo(0);
          }
        });
  }

  @Test
  void aSignalledReaderThrowsIfTheWriterWaitsForItsLock() {
    assertThatThrownBy(() -> holdingTheWriterUp("queued"))
        .hasRootCauseInstanceOf(UnshareableException.class);
  }

  private static Object holdingTheWriterUp(String name) {
    return node.call(
        heap -> {
          Order order = heap.root(name, Order::new);
          Signal signal = signal(Way.ATOMIC);
          AtomicBoolean isHeld = new AtomicBoolean();
          Callable<Object> read =
              () -> {
                synchronized (order.payment) {
                  isHeld.set(true);
                  awaitTrue(signal.isTold());
                  return order.paid;
                }
              };
          ToldReader reader = new ToldReader(new Signal(() -> {}, () -> true), read);
          awaitTrue(isHeld::get);
          synchronized (order) {
            order.paid = 1;
            signal.tell().run();
            synchronized (order.payment) {
              order.payment.cents = 1;
            }
          }
          return reader.result.get();
        });
  }

  @Test
  void whatAThreadHasHeardGoesOnToThoseThatItTells() {
    relay(false);
  }

  @Test
  void theLastOfThoseThrowsIfTheWriterWaitsForIt() {
    relay(true);
  }

  private static void relay(boolean writerAwaitsTheRead) {
    node.run(
        heap -> {
          Order order = heap.root("relayed " + writerAwaitsTheRead, Order::new);
          Signal first = signal(Way.VOLATILE_FLAG);
          Signal second = signal(Way.BLOCK);
          FutureTask<Object> read = new FutureTask<>(() -> order.paid);
          Thread task = new Thread(read);
          Callable<Object> inTask = Executors.callable(() -> task.start());
          ToldReader last = new ToldReader(second, inTask);
          ToldReader relay = new ToldReader(first, Executors.callable(second.tell()));
          synchronized (order) {
            order.paid = 1;
            first.tell().run();
            relay.result.get();
            last.result.get();
            if (writerAwaitsTheRead) {
              ToldReader.assertThrows("relayed", read);
              return;
            }
            awaitTrue(() -> task.getState() != Thread.State.RUNNABLE);
          }
          assertThat(read.get()).isEqualTo(1);
        });
  }

  @Test
  void aMonitorThatWasLeftBeforeTheWriteTellsOfNothing() {
    node.run(
        heap -> {
          Order order = heap.root("unordered", Order::new);
          Signal early = signal(Way.BLOCK);
          List<Boolean> go = new Vector<>();
          Signal told = new Signal(() -> {}, () -> !go.isEmpty() && early.isTold().getAsBoolean());
          ToldReader reader = new ToldReader(told, () -> order.paid);
          Signal late = signal(Way.VOLATILE_FLAG);
          ToldReader second = new ToldReader(late, () -> order.paid);
          synchronized (order) {
            early.tell().run();
            order.paid = 1;
            go.add(true);
            assertThat(reader.result.get()).isEqualTo(0);
            late.tell().run();
            second.awaitItsRead();
          }
          assertThat(second.result.get()).as("nobody had used up the wait").isEqualTo(1);
        });
  }

  @Test
  void aSignalTellsOfNothingThatIsWrittenAfterTheNextSave() {
    node.run(
        heap -> {
          Order order = heap.root("saved", Order::new);
          Signal signal = signal(Way.ATOMIC);
          List<Boolean> go = new Vector<>();
          Signal told = new Signal(() -> {}, () -> signal.isTold().getAsBoolean() && !go.isEmpty());
          ToldReader reader = new ToldReader(told, () -> List.of(order.paid, order.shipped));
          Signal late = signal(Way.VOLATILE_FLAG);
          ToldReader second = new ToldReader(late, () -> order.shipped);
          synchronized (order) {
            order.paid = 1;
            signal.tell().run();
            synchronized (order.payment) {
              order.payment.cents = 1;
            }
            order.shipped = 1;
            go.add(true);
            assertThat(reader.result.get()).isEqualTo(List.of(1, 0));
            late.tell().run();
            second.awaitItsRead();
          }
          assertThat(second.result.get()).as("nobody had used up the wait").isEqualTo(1);
        });
  }

  @ParameterizedTest
  @EnumSource(names = {"MAP", "SET", "LIST"})
  void aCallSeesWhatTheWriterOfAnEntryHadSaved(Way way) {
    node.run(
        heap -> {
          Order order = heap.root("entry " + way, Order::new);
          Signal signal = signal(way);
          Callable<Object> call =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, signal.tell());
                return List.of(paid, signal.isTold().getAsBoolean(), order.payment.cents);
              };
          assertThat(order.during(call)).isEqualTo(List.of(0, true, 1));
        });
  }

  @Test
  void aCacheDoesNotTearACall() {
    node.run(
        heap -> {
          Order order = heap.root("cached", Order::new);
          Map<String, Integer> cache = new ConcurrentHashMap<>(Map.of("hit", 1));
          Runnable others =
              () -> {
                cache.computeIfAbsent("hit", key -> 2);
                cache.put("other", 1);
              };
          Callable<Object> call =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, others);
                int cached = cache.get("hit") + cache.computeIfAbsent("miss", key -> 1);
                return List.of(paid, cached + cache.get("miss"), order.payment.cents);
              };
          assertThat(order.during(call)).isEqualTo(List.of(0, 3, 0));
        });
  }

  record Route(String name) {}

  @Test
  void norDoesOneWithKeysOfTheProgramsOwn() {
    node.run(
        heap -> {
          Order order = heap.root("cached by route", Order::new);
          Map<Route, Integer> cache = new ConcurrentHashMap<>(Map.of(new Route("hit"), 1));
          Callable<Object> call =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, () -> cache.put(new Route("other"), 1));
                return List.of(paid, cache.get(new Route("hit")), order.payment.cents);
              };
          assertThat(order.during(call)).isEqualTo(List.of(0, 1, 0));
        });
  }

  @ParameterizedTest
  @EnumSource
  void aRenderingThatIsToldOfAChangeSeesItUnderTheLock(Way way) {
    node.run(
        heap -> {
          Order order = heap.root("rendered " + way, Order::new);
          Signal signal = signal(way);
          Supplier<Object> text =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, signal.tell());
                return paid + " " + signal.isTold().getAsBoolean() + " " + order.centsNow();
              };
          assertThat(render(text)).isEqualTo("[0 true 1]");
        });
  }

  @Test
  void soDoesARenderingThatIsToldThroughALibrarysMonitor() {
    node.run(
        heap -> {
          Order order = heap.root("rendered library", Order::new);
          List<Boolean> told = new Vector<>();
          Supplier<Object> text =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, () -> told.add(true));
                return paid + " " + !told.isEmpty() + " " + order.centsNow();
              };
          assertThat(render(text)).isEqualTo("[0 true 1]");
        });
  }

  @Test
  void soDoesOneThatIsToldOnlyByAThreadsState() {
    node.run(
        heap -> {
          Order order = heap.root("untold", Order::new);
          Supplier<Object> text =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, () -> {});
                return paid + " " + order.centsNow();
              };
          assertThat(render(text)).isEqualTo("[0 1]");
        });
  }

  @Test
  void itsWriteBuildsOnTheChange() {
    node.run(
        heap -> {
          Order order = heap.root("refused", Order::new);
          Supplier<Object> text =
              () -> {
                int paid = order.paid;
                behindItsBack(order::pay, () -> {});
                order.pay();
                return paid;
              };
          assertThat(render(text)).isEqualTo("[0]");
          assertThat(List.of(order.paid, order.centsNow())).containsOnly(2);
        });
  }

  @Test
  void andSeesItInAnAtomic() {
    node.run(
        heap -> {
          Order order = heap.root("rendered atomic", Order::new);
          List<Boolean> told = new Vector<>();
          Supplier<Object> text =
              () -> {
                int visits = order.visits.get();
                behindItsBack(order.visits::incrementAndGet, () -> told.add(true));
                return visits + " " + !told.isEmpty() + " " + order.visits.get();
              };
          assertThat(render(text)).isEqualTo("[0 true 1]");
        });
  }

  private static String render(Supplier<Object> text) {
    Object element =
        new Object() {
          @Override
          public String toString() {
            return text.get().toString();
          }
        };
    return new ArrayList<>(List.of(element)).toString();
  }

  /** Holds the thread up as the scheduler could, while another takes two steps. */
  private static void behindItsBack(Runnable first, Runnable second) {
    Thread other =
        new Thread(
            () -> {
              first.run();
              second.run();
            });
    other.start();
    while (other.getState() != Thread.State.TERMINATED) {
      // Joining it would start a new moment.
    }
  }
}
