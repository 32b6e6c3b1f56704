package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Stranger;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MonitorsIT extends TwoNodes {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  /** On each node, what a thread that stays inside a monitor waits for. */
  private static volatile CountDownLatch leave;

  private static volatile FutureTask<Integer> holder;

  static <T> FutureTask<T> inThread(Callable<T> work) {
    FutureTask<T> task = new FutureTask<>(work);
    new Thread(task).start();
    return task;
  }

  static class Counters {
    private final Object lock = new Object();
    private final int[] array = new int[1];
    private long byMethod;
    private long byObject;

    synchronized long nested(int depth) {
      return depth == 0 ? ++byMethod : nested(depth - 1);
    }

    Object incrementAll(int times) {
      for (int i = 0; i < times; i++) {
        nested(2);
        synchronized (lock) {
          byObject++;
        }
        synchronized (array) {
          array[0]++;
        }
      }
      return null;
    }

    synchronized List<Long> totals() {
      synchronized (lock) {
        synchronized (array) {
          return List.of(byMethod, byObject, (long) array[0]);
        }
      }
    }
  }

  @Test
  void methodsPlainObjectsAndArraysExcludeAcrossNodes() {
    String name = share(Counters::new).name();
    List<Pending<Void>> workers =
        Stream.of(alice, alice, alice, bob, bob, bob)
            .map(node -> node.start(heap -> heap.root(name, Counters::new).incrementAll(100)))
            .toList();
    workers.forEach(Pending::get);
    List<Long> totals = bob.call(heap -> heap.root(name, Counters::new).totals());
    assertThat(totals).containsExactly(600L, 600L, 600L);
  }

  @Test
  void anExceptionThatLeavesTheBlockStillPublishes() {
    Root<Box> root = share(Box::new);
    assertThatThrownBy(
            () ->
                root.locked(
                    alice,
                    box -> {
                      box.count = 1;
                      throw new ArithmeticException();
                    }))
        .isInstanceOf(ArithmeticException.class);
    root.on(bob, box -> assertThat(box.count()).isEqualTo(1));
  }

  static String overfill(Box box) {
    try {
      synchronized (box) {
        try {
          box.count = 1;
          box.value = new Object[] {new byte[30 << 20], new byte[30 << 20], new byte[30 << 20]};
          return "saved";
        } catch (BatchRefusedException e) {
          return "caught inside the block";
        }
      }
    } catch (BatchRefusedException e) {
      return Thread.holdsLock(box) ? "still locked" : "caught outside";
    }
  }

  @Test
  void aRefusedReleaseThrowsOutsideTheBlockAndLetsGo() {
    Root<Box> root = share(Box::new);
    TestNode large = CLUSTER.node("-Xmx1g");
    root.on(large, box -> assertThat(overfill(box)).isEqualTo("caught outside"));
    root.on(large, box -> assertThat(box.count()).isZero());
    root.on(bob, box -> assertThat(box.count()).isZero());
  }

  /** Checks that Bob gets the child's lock only once Alice's thread has left, with its write. */
  private static void assertBobWaitsForTheHolder(Root<Box> root, int expectedCount) {
    String name = root.name();
    Pending<Integer> count = bob.submit(heap -> heap.root(name, Box::new).<Box>get().count());
    BooleanSupplier bobWaits =
        () -> {
          String servers = "--servers=" + CLUSTER.servers().addresses();
          return Program.oneheap(Program.ROOT, "locks", servers).finish().out().contains("awaited");
        };
    assertThat(Await.within(Duration.ofMinutes(1), () -> count.isDone() || bobWaits.getAsBoolean()))
        .isTrue();
    assertThat(Await.within(Duration.ofMillis(700), count::isDone)).isFalse();
    alice.run(heap -> leave.countDown());
    assertThat(count.get()).isEqualTo(expectedCount);
  }

  @Test
  void aThreadThatSharesWhatItHasLockedKeepsTheLock() {
    Root<Box> root = share(Box::new);
    root.on(
        alice,
        box -> {
          leave = new CountDownLatch(1);
          CompletableFuture<Void> shared = new CompletableFuture<>();
          inThread(
              () -> {
                Box child = new Box();
                synchronized (child) {
                  child.count++;
                  box.set(child);
                  shared.complete(null);
                  leave.await();
                  synchronized (child) {
                    child.count++;
                  }
                  return child.count++;
                }
              });
          shared.get();
        });
    assertBobWaitsForTheHolder(root, 3);
  }

  @Test
  void aThreadKeepsALockThatAnotherSharesUnderIt() {
    Root<Box> root = share(Box::new);
    root.on(
        alice,
        box -> {
          leave = new CountDownLatch(1);
          CountDownLatch inside = new CountDownLatch(1);
          Box child = new Box(new int[1]);
          holder =
              inThread(
                  () -> {
                    synchronized (child) {
                      child.count++;
                      inside.countDown();
                      leave.await();
                      child.<int[]>get()[0]++;
                      assertThat(child.<int[]>get()[0]).isEqualTo(1);
                      return child.count++;
                    }
                  });
          inside.await();
          box.set(child);
        });
    assertBobWaitsForTheHolder(root, 2);
    alice.run(heap -> assertThat(holder.get()).isEqualTo(1));
  }

  @Test
  void aThreadThatWaitedForTheRealMonitorTakesTheSharedLock() {
    Root<Box> root = share(Box::new);
    root.on(
        alice,
        box -> {
          Box child = new Box();
          FutureTask<Integer> task =
              new FutureTask<>(
                  () -> {
                    synchronized (child) {
                      return ++child.count;
                    }
                  });
          Thread blocked = new Thread(task);
          synchronized (child) {
            blocked.start();
            assertThat(Await.within(LIMIT, () -> blocked.getState() == Thread.State.BLOCKED))
                .isTrue();
            box.set(child);
            child.count = 10;
          }
          assertThat(task.get()).isEqualTo(11);
        });
    root.on(bob, box -> assertThat(box.<Box>get().count()).isEqualTo(11));
  }

  /** Returns how many increments went through, or -1 if a loss was reported. */
  static int incrementWhileSharing(Box root, Box child) throws Exception {
    CountDownLatch started = new CountDownLatch(2);
    CountDownLatch shared = new CountDownLatch(1);
    Callable<Integer> writer =
        () -> {
          int done = 0;
          try {
            for (boolean last = false; !last; done++) {
              last = shared.getCount() == 0;
              started.countDown();
              synchronized (child) {
                child.count++;
              }
            }
            return done;
          } catch (UnshareableException e) {
            return -1;
          }
        };
    FutureTask<Integer> first = inThread(writer);
    FutureTask<Integer> second = inThread(writer);
    started.await();
    boolean reported = false;
    try {
      root.set(child);
    } catch (UnshareableException e) {
      reported = true;
    }
    shared.countDown();
    reported |= first.get() < 0 | second.get() < 0;
    return reported ? -1 : first.get() + second.get();
  }

  @Test
  void aWriteThatRacesTheSharingIsNeverLostSilently() {
    share(Box::new)
        .on(
            alice,
            root -> {
              for (int round = 0; round < 200; round++) {
                Box child = new Box();
                int increments = incrementWhileSharing(root, child);
                assertThat(increments).isIn(-1, child.count());
              }
            });
  }

  @Test
  void holdsLockAndFencingTokensFollowTheSharedLock() {
    Root<Box> root = share(Box::new);
    Use<Box> takeToken =
        box -> {
          assertThat(Thread.holdsLock(box)).isFalse();
          assertThatThrownBy(() -> Heap.connect().fencingToken(box))
              .isInstanceOf(IllegalMonitorStateException.class);
          synchronized (box) {
            assertThat(Thread.holdsLock(box)).isTrue();
            long token = Heap.connect().fencingToken(box);
            assertThat(token).isGreaterThan(box.value == null ? -1 : (Long) box.value);
            box.value = token;
          }
        };
    List.of(alice, bob, alice).forEach(node -> root.on(node, takeToken));
  }

  @Test
  void waitAndNotifyWorkOnLocalObjectsInsideASharedLock() {
    share(Box::new)
        .locked(
            bob,
            box -> {
              Box local = new Box();
              synchronized (local) {
                inThread(
                    () -> {
                      synchronized (local) {
                        local.notify();
                        return local.count++;
                      }
                    });
                while (local.count == 0) {
                  local.wait();
                }
              }
            });
  }

  @Test
  void nodesThatRaceForARootGetOneObject() {
    List<Pending<Void>> racers =
        Stream.of(alice, bob, alice, bob)
            .map(
                node ->
                    node.start(
                        heap -> {
                          for (int i = 0; i < 20; i++) {
                            Box box = heap.root("race " + i, Box::new);
                            synchronized (box) {
                              box.count++;
                            }
                          }
                        }))
            .toList();
    racers.forEach(Pending::get);
    bob.run(
        heap -> {
          for (int i = 0; i < 20; i++) {
            assertThat(heap.root("race " + i, Box::new).count()).isEqualTo(4);
          }
        });
  }

  static class NeverSharedBefore {}

  @Test
  void aNewRootOrTypeDoesNotPublishTheCallersWrites() {
    Root<Box> root = share(Box::new);
    root.on(
        alice,
        box -> {
          Stranger.hire();
          synchronized (box) {
            box.count = 1;
            Heap.connect().root("made under a lock", NeverSharedBefore::new);
            assertThat(Stranger.start(() -> box.count).get()).isZero();
          }
        });
  }
}
