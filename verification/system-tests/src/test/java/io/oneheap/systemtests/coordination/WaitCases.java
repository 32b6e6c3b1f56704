package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.CoordinationIT.alice;
import static io.oneheap.systemtests.coordination.CoordinationIT.bob;
import static io.oneheap.systemtests.coordination.Scene.inThread;
import static io.oneheap.systemtests.coordination.Scene.until;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.systemtests.coordination.Scene.Started;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("WaitNotInLoop")
abstract class WaitCases {
  @Test
  void waitPublishesAndANotifyFromAnotherNodeWakesIt() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    Scene.Use<Room> nested =
        room -> {
          synchronized (room) {
            room.awaitOpen();
            assertThat(Thread.holdsLock(room)).isTrue();
            room.count += 10;
          }
        };
    List<Pending<Void>> waiters =
        Stream.of(alice, alice, bob).map(node -> scene.start(node, nested)).toList();
    scene.run(
        bob,
        room -> {
          room.untilArrived(3);
          synchronized (room) {
            room.open = true;
            room.notify();
          }
        });
    waiters.forEach(Pending::get);
    scene.run(
        bob,
        room -> {
          synchronized (room) {
            assertThat(room.count).isEqualTo(33);
          }
        });
  }

  @Test
  void aTimedWaitLastsItsTimeAndLeavesNothingBehind() {
    Scene<int[]> scene = Scene.on(alice, () -> new int[1]);
    long objects = FaultCases.contents().objects();
    scene.run(
        bob,
        array -> {
          synchronized (array) {
            long start = System.nanoTime();
            array.wait(30);
            array.wait(29, 999_999);
            MILLISECONDS.timedWait(array, 31);
            assertThat(System.nanoTime() - start).isGreaterThan(MILLISECONDS.toNanos(90));
            array[0]++;
          }
        });
    // The waits' generations are garbage, like any object that the node has dropped.
    Scene.until(
        () -> {
          bob.run(heap -> System.gc());
          return FaultCases.contents().objects() <= objects;
        });
  }

  @Test
  void anInterruptedWaiterHasTheLockAgain() {
    Scene.on(alice, Room::new)
        .run(
            bob,
            room -> {
              Started<Boolean> waiter =
                  inThread(
                      () -> {
                        synchronized (room) {
                          assertThatThrownBy(room::awaitOpen)
                              .isInstanceOf(InterruptedException.class);
                          room.count++;
                          return Thread.interrupted();
                        }
                      });
              room.untilArrived(1);
              waiter.thread().interrupt();
              assertThat(waiter.get()).isFalse();
              assertThat(room.count).isOne();
            });
  }

  @Test
  void misuseThrows() {
    Scene.on(alice, Room::new)
        .run(
            bob,
            room -> {
              Heap heap = Heap.connect();
              assertThatThrownBy(room::wait).isInstanceOf(IllegalMonitorStateException.class);
              assertThatThrownBy(room::notify).isInstanceOf(IllegalMonitorStateException.class);
              assertThatThrownBy(() -> room.wait(-1)).isInstanceOf(IllegalArgumentException.class);
              heap.atomically(
                  List.of(room),
                  () -> assertThatThrownBy(room::wait).hasMessageContaining("inside atomically"));
              heap.snapshot(
                  () -> assertThatThrownBy(room::wait).hasMessageContaining("inside a snapshot"));
            });
  }

  @Test
  void threadsThatWaitedBeforeTheSharingHearOtherNodes() {
    Pending<Void> early =
        alice.start(
            heap -> {
              Room room = new Room();
              List<Started<Integer>> waiters = new ArrayList<>();
              for (int i = 0; i < 3; i++) {
                waiters.add(
                    inThread(
                            () -> {
                              room.awaitOpen();
                              return 0;
                            })
                        .asleep());
              }
              heap.root("awaited early", () -> room);
              heap.root("awaited early, shared", () -> new CountDownLatch(1)).countDown();
              for (Started<Integer> waiter : waiters) {
                waiter.get();
              }
              assertThat(room.count).isEqualTo(3);
            });
    bob.run(
        heap -> {
          heap.root("awaited early, shared", () -> new CountDownLatch(1)).await();
          Room room = heap.root("awaited early", Room::new);
          synchronized (room) {
            room.wait(200);
          }
          room.open();
        });
    early.get();
  }

  @Test
  void aThreadThatSharesWhatItHasLockedCanWaitOnIt() {
    Scene<Room[]> scene = Scene.on(alice, () -> new Room[1]);
    Pending<Void> waiter =
        scene.start(
            alice,
            slot -> {
              Room room = new Room();
              synchronized (room) {
                synchronized (slot) {
                  slot[0] = room;
                }
                room.awaitOpen();
              }
            });
    scene.run(
        bob,
        slot -> {
          until(() -> slot[0] != null);
          slot[0].untilArrived(1);
          slot[0].open();
        });
    waiter.get();
  }

  @Test
  void aConditionWakesAcrossNodesAndOnlyItsOwnWaiters() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    Pending<Void> waiter = scene.start(alice, room -> assertThat(room.awaitOpened()).isEqualTo(2));
    scene.run(
        bob,
        room -> {
          room.untilArrived(1);
          assertThatThrownBy(room.opened::signal).isInstanceOf(IllegalMonitorStateException.class);
          room.lock.lock();
          try {
            Started<Integer> opener =
                inThread(
                    () -> {
                      room.signalOpened();
                      return 0;
                    });
            assertThat(room.unused.await(200, MILLISECONDS)).isFalse();
            assertThat(room.unused.awaitNanos(1000)).isNotPositive();
            while (!opener.result().isDone()) {
              assertThat(room.unused.await(10, MILLISECONDS)).isFalse();
            }
          } finally {
            room.lock.unlock();
          }
        });
    waiter.get();
  }

  @Test
  void aConditionsEarlyWaitersMoveToTheSharedLock() {
    alice.run(
        heap -> {
          Room room = new Room();
          Started<Integer> first = inThread(room::awaitOpened).asleep();
          Started<Integer> second = inThread(room::awaitOpened).asleep();
          assertThat(room.lock.hasQueuedThreads()).isFalse();
          Scene.share(room);
          room.signalOpened();
          assertThat(List.of(first.get(), second.get())).containsOnly(2);
          assertThat(room.count).isEqualTo(2);
        });
  }
}
