package io.oneheap.systemtests.atomics;

import static io.oneheap.systemtests.atomics.Banks.LOCAL_MONITOR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.atomics.Banks.Addition;
import io.oneheap.systemtests.atomics.Banks.Bank;
import io.oneheap.systemtests.atomics.Banks.OtherWrite;
import io.oneheap.systemtests.atomics.Banks.Seat;
import io.oneheap.systemtests.atomics.Banks.Signal;
import io.oneheap.systemtests.atomics.Banks.Step;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.BiFunction;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A block debits, adds to a counter or a queue, and credits. */
class DeferredAdditionsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static TestNode one;
  private static TestNode other;

  @BeforeAll
  static void startNodes() {
    one = CLUSTER.node();
    other = CLUSTER.node();
  }

  @Test
  void aNodeThatDiesAfterItsAdditionsLeavesNothingOfTheBlock() {
    TestNode dying = CLUSTER.node();
    dying.run(heap -> heap.root("halted", Bank::new).countOne());

    assertThatThrownBy(
        () ->
            dying.run(
                heap -> {
                  Bank bank = heap.root("halted", Bank::new);
                  synchronized (bank) {
                    bank.from -= 10;
                    bank.count.incrementAndGet();
                    bank.adder.increment();
                    bank.queue.add("paid");
                    Runtime.getRuntime().halt(0);
                  }
                }));

    assertThat(stateOf("halted")).isEqualTo("100+0, 1");
  }

  @ParameterizedTest
  @EnumSource
  void anAdditionIsSavedWithTheWholeBlockOrNotAtAll(Addition addition) {
    String name = UUID.randomUUID().toString();
    one.run(heap -> cutShort(heap.root(name, Bank::new), addition.step));
    assertThat(stateOf(name)).isEqualTo("100+0, 0");

    one.run(heap -> transfer(heap.root(name, Bank::new), addition.step));
    assertThat(stateOf(name)).isEqualTo("90+10, 1");
  }

  @ParameterizedTest
  @EnumSource
  void itIsSavedBeforeASignal(Signal signal) {
    String name = UUID.randomUUID().toString();
    one.run(heap -> cutShort(heap.root(name, Bank::new), Bank::countOne, signal.step));

    assertThat(stateOf(name)).isEqualTo("90+0, 1");
  }

  @Test
  void aLogLineSavesNothing() {
    one.run(
        heap -> {
          Logger log = Logger.getLogger("bank");
          cutShort(heap.root("logged", Bank::new), Bank::countOne, bank -> log.info("Counted"));
        });

    assertThat(stateOf("logged")).isEqualTo("100+0, 0");
  }

  @Test
  void norDoesALineOnTheConsole() {
    one.run(
        heap ->
            cutShort(
                heap.root("console", Bank::new),
                Bank::countOne,
                bank -> System.out.println("Counted"),
                bank -> System.err.printf("Counted %d%n", 1)));

    assertThat(stateOf("console")).isEqualTo("100+0, 0");
  }

  @Test
  void norDoesAStackTrace() {
    one.run(
        heap ->
            cutShort(
                heap.root("trace", Bank::new),
                Bank::countOne,
                bank -> new Exception("Counted").printStackTrace(),
                bank -> new Exception("Counted").printStackTrace(System.out),
                bank -> System.out.write('\n')));

    assertThat(stateOf("trace")).isEqualTo("100+0, 0");
  }

  @Test
  void aLoggerThatPrintsTheCounterShowsTheAddition() {
    one.run(
        heap -> {
          var bytes = new ByteArrayOutputStream();
          var handler = new StreamHandler(bytes, new SimpleFormatter());
          Logger log = Logger.getAnonymousLogger();
          log.addHandler(handler);
          transfer(
              heap.root("printed", Bank::new),
              Bank::countOne,
              bank -> log.log(Level.INFO, "Count: {0}", bank.count),
              Addition.ADDER.step,
              bank -> log.log(Level.INFO, "Sum: {0}", bank.adder),
              bank -> bank.queue.add("paid"),
              bank -> log.log(Level.INFO, "Queue: {0}", bank.queue));
          handler.flush();
          assertThat(bytes.toString(UTF_8)).contains("Count: 1", "Sum: 1", "Queue: [paid]");
        });
  }

  @Test
  void itIsSavedBeforeAnInnerLockIsLeft() {
    one.run(
        heap -> {
          Bank bank = heap.root("inner", Bank::new);
          for (Object monitor : List.of(LOCAL_MONITOR, bank.amounts)) {
            cutShort(
                bank,
                same -> {
                  synchronized (monitor) {
                    same.countOne();
                  }
                });
          }
        });

    assertThat(stateOf("inner")).isEqualTo("80+0, 2");
  }

  @Test
  @ExpectedToFail(
      value = "inner-write-splits-block: it saves the earlier writes",
      withExceptions = AssertionError.class)
  void aBlockWithAnyOtherInnerWriteIsSavedWholeOrNotAtAll() {
    for (OtherWrite write : OtherWrite.values()) {
      String name = UUID.randomUUID().toString();
      one.run(heap -> cutShort(heap.root(name, Bank::new), write.step));

      assertThat(stateOf(name)).startsWith("100+0");
    }
  }

  @Test
  void underAnExplicitLockItIsOneBatchWithTheBlock() {
    one.run(
        heap -> {
          Bank bank = heap.root("explicit", Bank::new);
          long batches = heap.statistics().batches();
          bank.lock.lock();
          try {
            bank.from -= 10;
            bank.count.incrementAndGet();
            bank.to += 10;
          } finally {
            bank.lock.unlock();
          }
          assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
        });

    assertThat(stateOf("explicit")).isEqualTo("90+10, 1");
  }

  @Test
  void severalAreOneBatchWithTheBlock() {
    for (TestNode node : List.of(one, other, one)) {
      node.run(
          heap -> {
            Bank bank = heap.root("several", Bank::new);
            transfer(bank, same -> same.note = new Object()); // Its first ids take a batch too.
            long batches = heap.statistics().batches();
            transfer(
                bank,
                Bank::countOne,
                Addition.QUEUE.step,
                Addition.ADDER.step,
                Addition.PUT.step,
                Bank::countOne);
            assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
          });
    }

    assertThat(stateOf("several")).isEqualTo("40+60, 15");
  }

  @Test
  void oneThatComesBeforeTheBlocksWritesWaitsToo() {
    one.run(
        heap -> {
          Bank bank = heap.root("early", Bank::new);
          assertThatThrownBy(
                  () -> {
                    synchronized (bank) {
                      bank.queue.add("paid");
                      bank.note = Thread.currentThread();
                    }
                  })
              .isInstanceOf(UnshareableException.class);
        });

    assertThat(stateOf("early")).isEqualTo("100+0, 0");
  }

  @Test
  void itIsSavedBeforeAnExceptionLeavesAnInnerMonitor() {
    Step failing =
        bank -> {
          try {
            synchronized (LOCAL_MONITOR) {
              bank.countOne();
              throw new IllegalStateException("sold out");
            }
          } catch (IllegalStateException e) {
            bank.note = e.getMessage();
          }
        };
    one.run(heap -> cutShort(heap.root("thrown", Bank::new), failing));

    assertThat(stateOf("thrown")).isEqualTo("90+0, 1");
  }

  @Test
  void waitingMergesAddUp_andAFunctionThatCanThrowDoesSoAtItsCall() {
    one.run(
        heap -> {
          Bank bank = heap.root("merged", Bank::new);
          synchronized (bank) {
            for (Map<String, Integer> map : List.of(bank.receipts, bank.sorted)) {
              map.putAll(Map.of("first", 1));
              map.merge("first", 2, Integer::sum);
              map.merge("first", 4, (old, more) -> old * more);
              try {
                map.merge("first", 0, (old, parts) -> old / parts);
              } catch (ArithmeticException e) {
                bank.amounts.add(map.merge("first", 1, Integer::sum));
              }
            }
            assertThat(bank.amounts).containsExactly(10, 13, 13);
          }
        });
  }

  @Test
  void aQueuedObjectIsSavedWithItsLaterChanges() {
    Step queueThenFill =
        bank -> {
          List<String> receipt = new ArrayList<>();
          bank.queue.add(receipt);
          bank.countOne();
          receipt.add("paid");
          bank.note = receipt;
        };
    one.run(heap -> transfer(heap.root("filled", Bank::new), queueThenFill));

    other.run(
        heap -> {
          Bank bank = heap.root("filled", Bank::new);
          assertThat(bank.queue.poll()).isEqualTo(List.of("paid")).isSameAs(bank.note);
        });
  }

  @Test
  void theirBatchGivesWayToAtomicBodiesInEitherOrder() {
    for (boolean countsFirst : List.of(true, false)) {
      String name = "beside bodies " + countsFirst;
      one.run(
          heap -> {
            Bank bank = heap.root(name, Bank::new);
            CountDownLatch isInBody = new CountDownLatch(1);
            FutureTask<Void> block =
                new FutureTask<>(
                    () -> {
                      isInBody.await();
                      transfer(bank, Addition.ATOMIC.step, Addition.QUEUE.step);
                      return null;
                    });
            Thread adder = new Thread(block);
            adder.start();
            heap.atomically(
                List.of(bank.amounts),
                () -> {
                  addOne(bank, countsFirst);
                  isInBody.countDown();
                  while (!awaitsLockSet(adder)) {
                    Thread.yield();
                  }
                  addOne(bank, !countsFirst);
                });
            block.get();
          });

      assertThat(stateOf(name)).isEqualTo("90+10, 4");
    }
  }

  private static boolean awaitsLockSet(Thread thread) {
    String stack = Arrays.toString(thread.getStackTrace());
    return stack.contains(".LockSets.") && stack.contains(".sleepForLock");
  }

  private static void addOne(Bank bank, boolean toCount) {
    if (toCount) {
      bank.count.incrementAndGet();
    } else {
      bank.queue.add("paid");
    }
  }

  @Test
  void aThreadSeesItsOwnWritesHoweverItLooks() {
    one.run(
        heap -> {
          Bank bank = heap.root("own", Bank::new);
          Set<String> keys = bank.receipts.keySet();
          Set<String> sortedKeys = bank.sorted.keySet();
          List<Object> seen = new ArrayList<>();
          synchronized (bank) {
            bank.uses = 7;
            seen.add(bank.uses);
            bank.receipts.put("first", 10);
            seen.add(keys.contains("first"));
            bank.sorted.put("first", 10);
            seen.add(sortedKeys.size());
            bank.receipts.put("first", 11);
            seen.add(bank.receipts.put("first", 12));
            bank.latest.set("paid");
            seen.add("is " + bank.latest);
          }
          assertThat(seen).containsExactly(7L, true, 1, 11, "is paid");
        });
  }

  @Test
  void soDoesAWalkThatHasYetToReachTheKey() {
    one.run(
        heap -> {
          Bank bank = heap.root("walked", Bank::new);
          for (Map<String, Integer> map : List.of(bank.receipts, bank.sorted)) {
            map.putAll(Map.of("a", 0, "b", 0, "c", 0, "d", 0));
            List<String> keys = List.copyOf(map.keySet());
            List<Integer> seen = new ArrayList<>();
            synchronized (bank) {
              map.forEach(
                  (key, value) -> {
                    seen.add(value);
                    if (key.equals(keys.get(0))) {
                      map.put(keys.get(2), 7);
                      map.remove(keys.get(3));
                    }
                  });
            }
            assertThat(seen).containsExactly(0, 0, 7);
          }
        });
  }

  @Test
  void aProgramMayChangeAKeyThatTheMapHasNotKept() {
    one.run(
        heap -> {
          Bank bank = heap.root("probes", Bank::new);
          Seat stored = new Seat();
          Seat probe = new Seat();
          bank.keys.add(stored);
          synchronized (bank) {
            bank.keys.add(probe);
            probe.number = 1;
            bank.keys.remove(stored);
            stored.number = 2;
            bank.keys.add(stored);
          }
          probe.number = 2; // It needs no lock, since it was never stored.
          assertThat(bank.keys).singleElement().isSameAs(stored);
          assertThat(bank.keys.contains(probe)).isTrue();
        });
  }

  @Test
  void aBlockMaySetAFlagAndSpinForAnotherNodesReply() {
    var replier =
        other.start(
            heap -> {
              Bank bank = heap.root("spin", Bank::new);
              while (!bank.isUsed) {
                Thread.onSpinWait();
              }
              bank.uses = bank.from;
            });
    one.run(
        heap -> {
          Bank bank = heap.root("spin", Bank::new);
          Step ask =
              same -> {
                same.isUsed = true;
                while (same.uses == 0) {
                  same.note = "waiting";
                }
              };
          transfer(bank, ask);
          assertThat(bank.uses).isEqualTo(90);
        });
    replier.get();
  }

  @Test
  void aFunctionThatKeepsOneKeyMayWaitForAnEarlierWrite() {
    one.run(
        heap -> {
          Bank bank = heap.root("kept", Bank::new);
          CountDownLatch isInFunction = new CountDownLatch(1);
          BiFunction<String, Integer, Integer> awaitFlag =
              (key, old) -> {
                isInFunction.countDown();
                while (!bank.flag.get()) {
                  Thread.yield();
                }
                return 1;
              };
          var computed = new FutureTask<>(() -> bank.receipts.compute("first", awaitFlag));
          new Thread(computed).start();
          isInFunction.await();
          transfer(bank, Addition.SET_FLAG.step, Addition.MAP_PUT.step);
          assertThat(List.of(computed.get(), bank.receipts.get("first"))).containsExactly(1, 10);
        });
  }

  @Test
  void writesThatOverfillOneBatchAreNotRefused() {
    one.run(
        heap -> {
          Bank bank = heap.root("large", Bank::new);
          List<String> texts =
              Stream.of("a", "b", "c", "d").map(letter -> letter.repeat(17 << 20)).toList();
          transfer(bank, same -> texts.forEach(text -> same.notes.put(text.charAt(0), text)));
          bank.notes.clear();
          synchronized (bank) {
            for (int i = 0; i < 1500; i++) {
              bank.keys.add(i);
            }
          }
        });
    assertThat(stateOf("large")).isEqualTo("90+10, 1500");
  }

  @Test
  void oneInAMapsFunctionIsSavedWithThatKey() {
    Step compute =
        bank ->
            bank.receipts.computeIfAbsent(
                "first",
                key -> {
                  bank.count.incrementAndGet();
                  return 10;
                });
    one.run(heap -> cutShort(heap.root("computed", Bank::new), compute));

    assertThat(stateOf("computed")).isEqualTo("90+0, 2");
  }

  @Test
  void anElementThatCannotBeSharedIsRefusedAtItsCall() {
    one.run(
        heap ->
            transfer(
                heap.root("refused", Bank::new),
                bank -> {
                  try {
                    bank.queue.add(Thread.currentThread());
                  } catch (UnshareableException e) {
                    bank.count.addAndGet(7);
                  }
                }));

    assertThat(stateOf("refused")).isEqualTo("90+10, 7");
  }

  @Test
  void blocksThatCountInOppositeOrdersLoseNothing() {
    var first = one.start(heap -> countBoth(heap.root("a", Bank::new), heap.root("b", Bank::new)));
    other.run(heap -> countBoth(heap.root("b", Bank::new), heap.root("a", Bank::new)));
    first.get();

    assertThat(List.of(stateOf("a"), stateOf("b"))).containsOnly("-900+1000, 200");
  }

  private static void countBoth(Bank own, Bank theirs) throws Exception {
    for (int i = 0; i < 100; i++) {
      transfer(own, Bank::countOne, same -> theirs.count.incrementAndGet());
    }
  }

  private static void transfer(Bank bank, Step... steps) throws Exception {
    synchronized (bank) {
      bank.from -= 10;
      for (Step step : steps) {
        step.take(bank);
      }
      bank.to += 10;
    }
  }

  /** A refusal that unwinds the block drops what is unsaved, as a death would. */
  private static void cutShort(Bank bank, Step... steps) {
    Step refused =
        same -> {
          for (Step step : steps) {
            step.take(same);
          }
          same.note = Thread.currentThread();
        };
    assertThatThrownBy(() -> transfer(bank, refused)).isInstanceOf(UnshareableException.class);
  }

  private static String stateOf(String name) {
    return other.call(heap -> heap.root(name, Bank::new).state());
  }
}
