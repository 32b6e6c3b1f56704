package io.oneheap.systemtests.atomicity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.HeapException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.PartlySavedException;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A block is saved whole or not at all, and its explicit locks are freed however it ends. */
class WholeBlocksIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode one;
  private static TestNode other;

  /** Counts the blocks that have yet to begin. A latch would count as setting off work. */
  private static final AtomicInteger OUTSIDE = new AtomicInteger(7);

  private static final CountDownLatch RESUMED = new CountDownLatch(1);

  @BeforeAll
  static void startNodes() {
    one = cluster.node();
    other = cluster.node();
  }

  @Test
  void anInnerLockThatOnlyReadsPublishesNothing() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("reads", Ledger::new);
          long batches = heap.statistics().batches();
          synchronized (ledger) {
            ledger.from -= 10;
            ledger.keeper.price();
            ledger.fees.get("card");
            ledger.notes.remove("absent");
            ledger.keeper.open().close();
            ledger.readWrite.writeLock().lock();
            ledger.readWrite.writeLock().unlock();
            heap.atomically(List.of(ledger.keeper), ledger.keeper::price);
            assertThat(heap.statistics().batches()).isEqualTo(batches);
            ledger.to += 10;
          }
          assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
        });
    assertBalances("reads", "90+10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDowngradeInAnAtomicBodyLetsReadersInOnceItEnds(boolean isListed) {
    one.run(
        heap -> {
          Ledger ledger = heap.root("downgraded " + isListed, Ledger::new);
          heap.atomically(
              List.of(isListed ? ledger.readWrite.writeLock() : ledger),
              () -> {
                if (!isListed) {
                  ledger.readWrite.writeLock().lock();
                }
                ledger.from -= 10;
                ledger.readWrite.readLock().lock();
                if (!isListed) {
                  ledger.readWrite.writeLock().unlock();
                }
              });
          FutureTask<Boolean> reader =
              new FutureTask<>(
                  () -> {
                    boolean taken = ledger.readWrite.readLock().tryLock(10, TimeUnit.SECONDS);
                    if (taken) {
                      ledger.readWrite.readLock().unlock();
                    }
                    return taken;
                  });
          new Thread(reader).start();
          try {
            assertThat(reader.get()).isTrue();
          } finally {
            ledger.readWrite.readLock().unlock();
          }
          assertThat(ledger.readWrite.writeLock().tryLock()).isTrue();
          ledger.readWrite.writeLock().unlock();
        });
    assertBalances("downgraded " + isListed, "90+0");
  }

  @Test
  void anInnerWriteOrSignalPublishesWhatCameBefore() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("writes", Ledger::new);
          long batches = heap.statistics().batches();
          synchronized (ledger) {
            ledger.from -= 10;
            synchronized (ledger.keeper) {
              ledger.keeper.notifyAll();
            }
            assertThat(heap.statistics().batches()).isEqualTo(batches + 1);
            ledger.to += 10;
            ledger.fees.put("card", 1);
            assertThat(heap.statistics().batches()).isEqualTo(batches + 2);
          }
        });
  }

  @Test
  void aRefusalThatUnwindsABlockSavesNoneOfIt() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("refused", Ledger::new);
          for (Consumer<Ledger> block : refusedBlocks()) {
            assertThatThrownBy(() -> block.accept(ledger))
                .isInstanceOf(UnshareableException.class)
                .hasMessageContaining("Thread");
            assertThat(ledger.balances()).isEqualTo("100+0");
          }
        });
    assertBalances("refused", "100+0");
  }

  private static List<Consumer<Ledger>> refusedBlocks() {
    return List.of(
        Ledger::refusedTransferInMethod,
        ledger -> {
          synchronized (ledger) {
            try {
              ledger.refusedTransfer();
            } catch (UnshareableException e) {
              throw new IllegalStateException(e);
            }
          }
        },
        ledger -> {
          synchronized (ledger) {
            try {
              ledger.refusedTransfer();
            } finally {
              ledger.attempts.incrementAndGet();
            }
          }
        },
        ledger -> {
          ledger.lock.lock();
          try {
            ledger.refusedTransfer();
          } finally {
            ledger.lock.unlock();
          }
        },
        ledger -> {
          try (Ledger.Keeper keeper = ledger.keeper.open()) {
            ledger.refusedTransfer();
          }
        },
        ledger ->
            ledger.notes.compute(
                "note",
                (key, old) -> {
                  ledger.refusedTransfer();
                  return "done";
                }));
  }

  @Test
  void aClauseThatNamesTheRefusalKeepsItsRepairAndItsOwnException() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("repaired", Ledger::new);
          assertThatThrownBy(() -> repair(ledger)).isInstanceOf(IllegalArgumentException.class);
        });
    assertBalances("repaired", "90+10");
  }

  private static void repair(Ledger ledger) {
    ledger.lock.lock();
    try {
      ledger.refusedTransfer();
    } catch (UnshareableException e) {
      ledger.to += 10;
      ledger.lock.unlock();
      throw new IllegalArgumentException(e.getMessage());
    }
  }

  @Test
  void aRefusalThatIsCaughtInsideAndTheProgramsOwnExceptionLeaveTheWrites() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("caught", Ledger::new);
          ledger.lock.lock();
          try {
            try {
              try {
                ledger.refusedTransfer();
              } finally {
                ledger.keeper.price();
              }
            } catch (UnshareableException e) {
              ledger.to += 10;
            }
          } finally {
            ledger.lock.unlock();
          }
          assertThatThrownBy(
                  () -> {
                    synchronized (ledger) {
                      ledger.from--;
                      throw new ArithmeticException();
                    }
                  })
              .isInstanceOf(ArithmeticException.class);
        });
    assertBalances("caught", "89+10");
  }

  @Test
  void aLostLeaseIsToldAndLeaksNoLockWhereverTheProgramFindsIt() throws Exception {
    TestNode paused = cluster.node();
    Pending<Void> sections =
        paused.start(
            heap -> {
              List<FutureTask<Void>> threads = new ArrayList<>();
              for (BiConsumer<Ledger, Runnable> idiom : idioms()) {
                Ledger ledger = heap.root("idiom " + threads.size(), Ledger::new);
                boolean downgrades = threads.size() == idioms().size() - 1; // That saves.
                Callable<Void> work =
                    () -> {
                      assertThatThrownBy(() -> idiom.accept(ledger, WholeBlocksIT::sitOutThePause))
                          .isInstanceOf(
                              downgrades
                                  ? PartlySavedException.class
                                  : LeaseExpiredException.class);
                      idiom.accept(ledger, () -> {});
                      return null;
                    };
                threads.add(new FutureTask<>(work));
                new Thread(threads.get(threads.size() - 1)).start();
              }
              for (FutureTask<Void> thread : threads) {
                thread.get();
              }
            });
    paused.run(
        heap -> assertThat(Await.within(Duration.ofMinutes(2), () -> OUTSIDE.get() == 0)).isTrue());
    paused.process().freeze();
    takeEveryIdiomsLock(); // Each stripe ends its own lease, so one lock says nothing of the rest.
    paused.process().thaw();
    paused.run(heap -> RESUMED.countDown());
    sections.get();
    takeEveryIdiomsLock();
  }

  private static void takeEveryIdiomsLock() {
    other.run(
        heap -> {
          for (int i = 0; i < idioms().size(); i++) {
            idioms().get(i).accept(heap.root("idiom " + i, Ledger::new), () -> {});
          }
        });
  }

  private static void sitOutThePause() {
    OUTSIDE.decrementAndGet();
    try {
      RESUMED.await();
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  private static List<BiConsumer<Ledger, Runnable>> idioms() {
    return List.of(
        (ledger, meanwhile) -> {
          ledger.lock.lock();
          try {
            meanwhile.run();
            ledger.to++;
          } finally {
            ledger.lock.unlock();
          }
        },
        (ledger, meanwhile) -> { // The first read to fail is that of the lock itself.
          ledger.stripes[0].lock();
          try {
            meanwhile.run();
          } finally {
            ledger.stripes[0].unlock();
          }
        },
        (ledger, meanwhile) -> {
          ledger.keeper.open();
          try {
            meanwhile.run();
          } finally {
            ledger.to++;
            ledger.keeper.close();
          }
        },
        (ledger, meanwhile) -> {
          Ledger.Keeper keeper = ledger.keeper.open();
          meanwhile.run();
          keeper.close();
        },
        (ledger, meanwhile) -> {
          try (Ledger.Keeper keeper = ledger.keeper.open()) {
            meanwhile.run();
            keeper.price++;
          }
        },
        (ledger, meanwhile) -> {
          try {
            ledger.lock.lock();
            try {
              meanwhile.run();
            } finally {
              ledger.lock.unlock();
            }
          } catch (HeapException e) {
            ledger.balances(); // The section is over by now, so this works.
            throw new LeaseExpiredException(e.getMessage());
          }
        },
        (ledger, meanwhile) -> {
          ledger.readWrite.writeLock().lock();
          try {
            ledger.to++;
            ledger.readWrite.readLock().lock();
          } finally {
            ledger.readWrite.writeLock().unlock();
          }
          try {
            meanwhile.run();
            assertThat(ledger.to).isPositive();
          } finally {
            ledger.readWrite.readLock().unlock();
          }
        });
  }

  @Test
  void aDowngradeSavesAndLetsReadersButNoWriterIn() {
    one.run(
        heap -> {
          Ledger ledger = heap.root("downgrade", Ledger::new);
          ledger.readWrite.writeLock().lock();
          ledger.to = 7;
          ledger.readWrite.readLock().lock();
          ledger.readWrite.writeLock().unlock();
          Callable<Boolean> writer = () -> ledger.readWrite.writeLock().tryLock();
          Callable<Integer> reader =
              () -> {
                ledger.readWrite.readLock().lock();
                try {
                  return ledger.to;
                } finally {
                  ledger.readWrite.readLock().unlock();
                }
              };
          assertThat(onAnotherThread(reader)).isEqualTo(7);
          assertThat(onAnotherThread(writer)).isFalse();
          ledger.readWrite.readLock().unlock();
        });
  }

  private static <T> T onAnotherThread(Callable<T> work) throws Exception {
    FutureTask<T> task = new FutureTask<>(work);
    new Thread(task).start();
    return task.get();
  }

  @Test
  void aNodeThatDiesInAPartlySavedSectionIsLoggedWithItsCallSite() throws Exception {
    TestNode doomed = cluster.node();
    doomed.run(heap -> payFee(heap.root("finished", Ledger::new), () -> {}));
    doomed.start(heap -> payFee(heap.root("torn", Ledger::new), WholeBlocksIT::sitOutThePause));
    other.run(
        heap -> {
          while (heap.root("torn", Ledger::new).attempts.get() == 0) {
            Thread.sleep(10);
          }
        });
    doomed.process().kill();
    assertBalances("torn", "90+0");
    List<String> logged = new ArrayList<>();
    for (LocalServer active : cluster.actives()) {
      logged.addAll(Files.readAllLines(active.log()));
    }
    assertThat(logged)
        .filteredOn(line -> line.contains("ended inside the lock of"))
        .singleElement()
        .asString()
        .contains("WholeBlocksIT.payFee(WholeBlocksIT.java:");
  }

  private static void payFee(Ledger ledger, Runnable meanwhile) {
    synchronized (ledger) {
      ledger.from -= 10;
      ledger.attempts.compareAndSet(0, 1); // A set would wait, and be saved elsewhere.
      meanwhile.run();
      ledger.to += 10;
    }
  }

  private static void assertBalances(String root, String expected) {
    assertThat(other.<String>call(heap -> heap.root(root, Ledger::new).balances()))
        .isEqualTo(expected);
  }
}
