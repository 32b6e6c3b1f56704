package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.CoordinationIT.CLUSTER;
import static io.oneheap.systemtests.coordination.CoordinationIT.alice;
import static io.oneheap.systemtests.coordination.CoordinationIT.bob;
import static io.oneheap.systemtests.coordination.Scene.until;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.PartlySavedException;
import io.oneheap.cluster.LocalServer;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

abstract class FaultCases {
  static ServerStatus.Contents contents() {
    return CLUSTER.servers().active().awaitStatus().contents();
  }

  @Test
  void textbookProgramsGiveThePlainResultsThroughAFailover() throws Exception {
    Textbook plain = new Textbook();
    plain.run(0, 1, 2, 3);
    String expected = plain.results();
    alice.run(
        heap -> {
          Textbook unshared = new Textbook();
          unshared.run(0, 1, 2, 3);
          assertThat(unshared.results()).isEqualTo(expected);
        });
    Scene<Room> room = Scene.on(alice, Room::new);
    Pending<Void> waiter = room.start(alice, Room::awaitOpen);
    room.run(bob, shared -> shared.untilArrived(1));
    Scene<Textbook> scene = Scene.on(alice, Textbook::new);
    LocalServer active = CLUSTER.servers().active();
    List<Pending<Void>> workers =
        List.of(
            scene.start(alice, book -> book.run(0, 2)), scene.start(bob, book -> book.run(1, 3)));
    scene.run(bob, book -> book.underWay.await());
    // Batches that the active has sent to its mirrors are saved, and never acknowledged.
    active.freeze();
    assertThat(workers).noneMatch(Pending::isDone);
    active.kill();
    workers.forEach(Pending::get);
    scene.run(bob, book -> until(() -> book.results().equals(expected)));
    room.run(bob, Room::open);
    waiter.get();
    active.start();
    CLUSTER.servers().awaitServing();
  }

  @Test
  void aWaitersDeathCostsTheOthersNoWakeUp() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    TestNode doomed = CLUSTER.node();
    scene.start(doomed, Room::awaitOpen);
    scene.run(bob, room -> room.untilArrived(1));
    Pending<Void> survivor = scene.start(alice, Room::awaitOpen);
    scene.run(bob, room -> room.untilArrived(2));
    doomed.process().kill();
    scene.run(
        bob,
        room -> {
          synchronized (room) {
            room.open = true;
            room.notify();
          }
        });
    survivor.get();
  }

  @Test
  void aWaiterThatCannotRetakeItsLockGetsTheCause() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    TestNode frozen = CLUSTER.node();
    // An outer lock makes the expiry fail the section, and so the retaking.
    Pending<Void> onMonitor =
        scene.start(
            frozen,
            room -> {
              synchronized (room.opened) {
                synchronized (room) {
                  room.awaitOpen();
                }
              }
            });
    scene.run(bob, room -> room.untilArrived(1));
    Pending<Void> onCondition =
        scene.start(
            frozen,
            room -> {
              synchronized (room.unused) {
                room.awaitOpened();
              }
            });
    scene.run(bob, room -> room.untilArrived(2));
    frozen.process().freeze();
    scene.run(
        bob,
        room -> {
          synchronized (room.opened) {
            room.open();
            room.signalOpened();
          }
        });
    frozen.process().thaw();
    assertThatThrownBy(onMonitor::get).isInstanceOf(PartlySavedException.class);
    assertThatThrownBy(onCondition::get).isInstanceOf(PartlySavedException.class);
    frozen.process().stop();
  }

  @Test
  @Tag("newer-java")
  void tenThousandVirtualThreadsShareOneCarrier() {
    // On an older JDK no program, shared or not, can have two threads in wait() on one carrier.
    Assumptions.assumeTrue(alice.call(heap -> Runtime.version().feature()) >= 24);
    Scene<Room[]> scene =
        Scene.on(alice, () -> Stream.generate(Room::new).limit(500).toArray(Room[]::new));
    TestNode node =
        CLUSTER.node(
            "-Djdk.virtualThreadScheduler.parallelism=1",
            "-Djdk.virtualThreadScheduler.maxPoolSize=1");
    scene.run(
        node,
        rooms -> {
          ExecutorService threads =
              (ExecutorService)
                  Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
          List<Callable<Integer>> tasks =
              IntStream.range(0, 10_000)
                  .<Callable<Integer>>mapToObj(
                      i -> () -> visit(rooms[i % rooms.length], 10_000 / rooms.length))
                  .toList();
          for (Future<Integer> each : threads.invokeAll(tasks)) {
            each.get();
          }
          assertThat(Stream.of(rooms).mapToInt(room -> room.count).sum()).isEqualTo(10_000);
        });
    node.process().stop();
  }

  private static int visit(Room room, int party) throws InterruptedException {
    synchronized (room) {
      if (++room.arrived == party) {
        room.notifyAll();
      }
      while (room.arrived < party) {
        room.wait();
      }
    }
    room.lock.lock();
    try {
      return ++room.count;
    } finally {
      room.lock.unlock();
    }
  }
}
