package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The monitor of a stored value keeps out the threads of every node. */
class ValueMonitorsIT extends TwoNodes {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final int ENTRIES = 100;
  private static final String WORKER = "worker";

  private static final Object SENTINEL = new Object();

  @TempDir File directory;

  enum Region {
    NORTH;

    synchronized int visit(File flag) throws IOException, InterruptedException {
      return countOthers(flag);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "uuid",
        "decimal",
        "string",
        "small box",
        "large box",
        "date",
        "constant",
        "static"
      })
  void noTwoThreadsAreInsideAtOnce(String kind) {
    assertThat(meetingsUnder(kind)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "value-monitor-is-local: these have neither a number nor a name",
      withExceptions = AssertionError.class)
  void norAreTheyInAnOptional() {
    Root<Box> root = share(() -> new Box(Optional.of(7)));
    File flag = new File(directory, "inside");
    Pending<Void> stay =
        alice.start(
            heap -> {
              synchronized (heap.root(root.name(), Box::new).value) {
                flag.createNewFile();
                Await.within(LIMIT, () -> !flag.exists()); // Bob deletes it, if he gets in.
                Files.deleteIfExists(flag.toPath());
              }
            });
    Await.within(LIMIT, () -> flag.exists() || stay.isDone());
    int meetings = bob.call(heap -> visitUnder(heap.root(root.name(), Box::new).value, flag));
    stay.get();

    assertThat(meetings).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"interned", "boxed", "method"})
  void aLockForEachIdKeepsOutOtherNodes_thoughTheIdIsNeverStored(String way) {
    assertThat(meetingsUnder(way)).isZero();
  }

  @Test
  void aLiteralAndAVariableWithItsTextKeepEachOtherOutOnOneNode_andHearEachOther() {
    alice.run(
        heap -> {
          int[] turn = {0};
          String same = new StringBuilder(WORKER).toString().intern();
          FutureTask<Boolean> byLiteral =
              MonitorsIT.inThread(
                  () -> {
                    for (int own = 0; own < ENTRIES; own += 2) {
                      synchronized (WORKER) {
                        takeTurn(same, turn, own);
                      }
                    }
                    return true;
                  });
          for (int own = 1; own < ENTRIES; own += 2) {
            synchronized (same) {
              takeTurn(same, turn, own);
            }
          }
          assertThat(byLiteral.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
          assertThat(turn[0]).isEqualTo(ENTRIES);
        });
  }

  private static void takeTurn(Object monitor, int[] turn, int own) throws InterruptedException {
    synchronized (monitor) {
      while (turn[0] != own) {
        monitor.wait();
      }
      turn[0]++;
      monitor.notify();
    }
  }

  @Test
  void aSnapshotStillTakesTheMonitor() {
    alice.run(
        heap -> {
          UUID id = heap.root("counted", () -> new AtomicReference<>(UUID.randomUUID())).get();
          int[] count = {0};
          List<FutureTask<Integer>> threads =
              List.of(
                  MonitorsIT.inThread(() -> heap.snapshot(() -> countUnder(id, count))),
                  MonitorsIT.inThread(() -> heap.snapshot(() -> countUnder(id, count))),
                  MonitorsIT.inThread(() -> countUnder(id, count)));
          synchronized (id) {
            heap.snapshot(() -> countUnder(id, count));
          }
          for (FutureTask<Integer> thread : threads) {
            thread.get(LIMIT.toSeconds(), TimeUnit.SECONDS);
          }
          assertThat(count[0]).isEqualTo(4 * ENTRIES);
        });
  }

  private static int countUnder(UUID id, int[] count) {
    for (int entry = 0; entry < ENTRIES; entry++) {
      synchronized (id) {
        int before = count[0];
        LockSupport.parkNanos(1_000_000);
        synchronized (id) {
          count[0] = before + 1;
        }
      }
    }
    return ENTRIES;
  }

  @Test
  void aThreadSafeWriteUnderAStoredStringIsNotRefused() {
    List<Pending<Void>> runs =
        Stream.of(alice, bob).map(node -> node.start(ValueMonitorsIT::addUnderName)).toList();
    runs.forEach(Pending::get);
    alice.run(
        heap -> assertThat(heap.root("hits", AtomicInteger::new).get()).isEqualTo(2 * ENTRIES));
  }

  private static void addUnderName(Heap heap) {
    String name = heap.root("name", () -> new AtomicReference<>("" + UUID.randomUUID())).get();
    AtomicInteger hits = heap.root("hits", AtomicInteger::new);
    for (int entry = 0; entry < ENTRIES; entry++) {
      synchronized (name) {
        hits.incrementAndGet();
      }
    }
  }

  @Test
  void aNodesOwnLiteralKeepsOutNoOtherNode_thoughItsTextIsStored() {
    File flag = new File(directory, "both were inside");
    Pending<Void> working =
        alice.start(
            heap -> {
              heap.root("role", AtomicReference<String>::new).set(WORKER);
              synchronized (WORKER) {
                heap.root("works", AtomicBoolean::new).set(true);
                assertThat(Await.within(LIMIT, flag::exists)).isTrue();
              }
            });
    bob.run(
        heap -> {
          heap.root("role", AtomicReference<String>::new).set(WORKER);
          assertThat(Await.within(LIMIT, heap.root("works", AtomicBoolean::new)::get)).isTrue();
          synchronized (WORKER) {
            Files.createFile(flag.toPath());
          }
        });
    working.get();
  }

  @Test
  void aThreadThatWaitsSinceBeforeTheStoreIsNotifiedByAnotherNode() {
    Pending<Void> waiting =
        alice.start(
            heap -> {
              UUID id = UUID.randomUUID();
              AtomicBoolean paid = heap.root("paid", AtomicBoolean::new);
              AtomicBoolean isInside = new AtomicBoolean();
              FutureTask<Boolean> waiter =
                  MonitorsIT.inThread(() -> awaitPayment(id, paid, isInside));
              assertThat(Await.within(LIMIT, isInside::get)).isTrue();
              synchronized (id) {
                order(heap).set(id);
              }
              assertThat(waiter.get(LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
            });
    bob.run(
        heap -> {
          assertThat(Await.within(LIMIT, () -> order(heap).get() != null)).isTrue();
          UUID id = order(heap).get();
          synchronized (id) {
            heap.root("paid", AtomicBoolean::new).set(true);
            id.notifyAll();
          }
        });
    waiting.get();
  }

  @Test
  void aThreadThatStoresWhatItHasLockedKeepsOtherNodesOut() {
    File flag = new File(directory, "left");
    Pending<Void> storing =
        alice.start(
            heap -> {
              UUID id = UUID.randomUUID();
              synchronized (id) {
                heap.root("id", AtomicReference<UUID>::new).set(id);
                AtomicBoolean isAtDoor = heap.root("at the door", AtomicBoolean::new);
                assertThat(Await.within(LIMIT, isAtDoor::get)).isTrue();
                Thread.sleep(300); // Time for the other node to get in, if it could.
                Files.createFile(flag.toPath());
              }
            });
    bob.run(
        heap -> {
          AtomicReference<UUID> id = heap.root("id", AtomicReference::new);
          assertThat(Await.within(LIMIT, () -> id.get() != null)).isTrue();
          heap.root("at the door", AtomicBoolean::new).set(true);
          synchronized (id.get()) {
            assertThat(flag).exists();
          }
        });
    storing.get();
  }

  private static AtomicReference<UUID> order(Heap heap) {
    return heap.root("order", AtomicReference::new);
  }

  private static boolean awaitPayment(UUID id, AtomicBoolean paid, AtomicBoolean isInside)
      throws InterruptedException {
    synchronized (id) {
      isInside.set(true);
      while (!paid.get()) {
        id.wait();
      }
      return Thread.holdsLock(id);
    }
  }

  private int meetingsUnder(String kind) {
    File flag = new File(directory, "inside");
    List<Pending<Integer>> runs =
        Stream.of(alice, alice, bob)
            .map(node -> node.submit(heap -> enterOften(heap, kind, flag)))
            .toList();
    return runs.stream().mapToInt(Pending::get).sum();
  }

  /** Returns how often the file showed that another thread was inside too. */
  private static int enterOften(Heap heap, String kind, File flag)
      throws IOException, InterruptedException {
    Object value =
        switch (kind) {
          case "interned" -> ("show " + kind).intern();
          case "boxed" -> 70_000 + kind.length();
          default -> heap.root(kind, () -> new AtomicReference<>(valueOf(kind))).get();
        };
    AtomicInteger ready = heap.root(kind + " is ready", AtomicInteger::new);
    ready.incrementAndGet();
    assertThat(Await.within(LIMIT, () -> ready.get() == 3)).isTrue();
    int meetings = 0;
    for (int entry = 0; entry < ENTRIES; entry++) {
      meetings += kind.equals("method") ? Region.NORTH.visit(flag) : visitUnder(value, flag);
    }
    return meetings;
  }

  private static int visitUnder(Object monitor, File flag)
      throws IOException, InterruptedException {
    synchronized (monitor) {
      return countOthers(flag);
    }
  }

  private static int countOthers(File flag) throws IOException, InterruptedException {
    int others = flag.createNewFile() ? 0 : 1;
    Thread.sleep(5);
    Files.deleteIfExists(flag.toPath());
    return others;
  }

  private static Object valueOf(String kind) {
    return switch (kind) {
      case "uuid" -> UUID.randomUUID();
      case "string" -> UUID.randomUUID().toString();
      case "small box" -> 7L;
      case "large box" -> 70_000L;
      case "decimal" -> new BigDecimal("12.50");
      case "date" -> LocalDate.of(2030, 1, 1);
      case "static" -> SENTINEL;
      default -> TimeUnit.DAYS;
    };
  }
}
