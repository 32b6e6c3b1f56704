package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.Scene.until;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.concurrent.locks.Lock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Has a heap of its own, in which every object can be accounted for. */
class DeadWaitersIT {
  private static final int NAMES = 20;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void deadWaitersLeaveNothingAndALiveOneSleepsOn() {
    TestNode survivor = cluster.node();
    TestNode doomed = cluster.node();
    Scene<Room> abandoned = Scene.on(survivor, Room::new);
    Scene<Room> occupied = Scene.on(survivor, Room::new);
    Pending<Void> sleeper =
        occupied.start(
            survivor,
            room -> {
              synchronized (room) {
                room.arrived++;
                room.wait();
                assertThat(room.open).isTrue();
              }
            });
    occupied.run(survivor, room -> room.untilArrived(1));
    survivor.start(DeadWaitersIT::useEveryStripe).get();
    long objects = cluster.objects();

    abandoned.start(doomed, Room::awaitOpen);
    abandoned.start(doomed, Room::awaitOpened);
    for (int i = 0; i < NAMES; i++) {
      String name = "order " + i;
      doomed.start(heap -> awaitName(heap, name));
    }
    until(() -> cluster.objects() >= objects + NAMES + 2);
    doomed.process().stop(); // A killed node's objects would be kept 30 s more, in case it rejoins.

    until(() -> cluster.objects() <= objects);
    occupied.run(survivor, Room::open);
    sleeper.get();
  }

  /** A stripe's first object brings its counter of ids, which is an object too, and stays. */
  private static void useEveryStripe(Heap heap) {
    for (int i = 0; i < 50; i++) {
      heap.root("on any stripe " + i, Room::new);
    }
  }

  @SuppressWarnings("WaitNotInLoop")
  private static void awaitName(Heap heap, String name) throws InterruptedException {
    Lock lock = heap.lock(name);
    lock.lock();
    try {
      lock.newCondition().await();
    } finally {
      lock.unlock();
    }
  }
}
