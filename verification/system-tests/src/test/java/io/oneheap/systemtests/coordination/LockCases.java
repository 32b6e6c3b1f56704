package io.oneheap.systemtests.coordination;

import static io.oneheap.systemtests.coordination.CoordinationIT.CLUSTER;
import static io.oneheap.systemtests.coordination.CoordinationIT.alice;
import static io.oneheap.systemtests.coordination.CoordinationIT.bob;
import static io.oneheap.systemtests.coordination.Scene.inThread;
import static io.oneheap.systemtests.coordination.Scene.until;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnlockedWriteException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.systemtests.coordination.Scene.Started;
import java.io.Serializable;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("LockNotBeforeTry")
abstract class LockCases {
  /** Holds a lock on a node from when this returns until the result is run. */
  private static Runnable hold(TestNode node, Scene<Room> scene, Pick pick) {
    Scene<Semaphore[]> cues =
        Scene.on(node, () -> new Semaphore[] {new Semaphore(0), new Semaphore(0)});
    Pending<Void> holder =
        scene.start(
            node,
            room -> {
              Semaphore[] cue = Heap.connect().root(cues.name(), () -> null);
              pick.apply(room).lock();
              cue[0].release();
              cue[1].acquire();
              pick.apply(room).unlock();
            });
    cues.run(node, cue -> cue[0].acquire());
    return () -> {
      cues.run(node, cue -> cue[1].release());
      holder.get();
    };
  }

  /** Code for a node. */
  interface Pick extends Function<Room, Lock>, Serializable {}

  private static final List<Pick> EXCLUSIVE =
      List.of(
          room -> room.lock,
          room -> room.readWrite.writeLock(),
          room -> Heap.connect().lock("a name"));

  @Test
  void tryLockFailsOnlyWhileAThreadHoldsTheLock() {
    for (Pick pick : EXCLUSIVE) {
      Scene<Room> scene = Scene.on(alice, Room::new);
      Runnable leave = hold(alice, scene, pick);
      scene.run(
          bob,
          room -> {
            Lock lock = pick.apply(room);
            assertThat(lock.tryLock()).isFalse();
            assertThat(lock.tryLock(20, MILLISECONDS)).isFalse();
            assertThatThrownBy(lock::unlock).isInstanceOf(IllegalMonitorStateException.class);
            Started<Integer> blocked =
                inThread(
                    () -> {
                      lock.lockInterruptibly();
                      return 0;
                    });
            blocked.thread().interrupt();
            assertThatThrownBy(blocked::get).hasCauseInstanceOf(InterruptedException.class);
          });
      leave.run();
      for (TestNode node : List.of(bob, alice)) {
        scene.run(
            node,
            room -> {
              Lock lock = pick.apply(room);
              assertThat(lock.tryLock(0, MILLISECONDS)).isTrue();
              assertThat(Heap.connect().fencingToken(lock)).isGreaterThanOrEqualTo(room.count);
              room.count++;
              lock.unlock();
            });
      }
    }
  }

  @Test
  void aGrantThatRacesAnInterruptOrATimeOutIsHeldOrFree() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    Scene.Use<Room> race =
        room -> {
          Random random = new Random(7);
          Started<Integer> racer =
              inThread(
                  () -> {
                    for (int won = 0; won < 100; ) {
                      boolean held;
                      try {
                        held = room.lock.tryLock(random.nextInt(2000), MICROSECONDS);
                      } catch (InterruptedException e) {
                        held = false;
                      }
                      assertThat(room.lock.isHeldByCurrentThread()).isEqualTo(held);
                      if (held) {
                        room.count++;
                        won++;
                        room.lock.unlock();
                      }
                    }
                    return 0;
                  });
          while (!racer.result().isDone()) {
            LockSupport.parkNanos(2_000_000);
            racer.thread().interrupt();
          }
          racer.get();
        };
    Stream.of(alice, bob, alice, bob)
        .map(node -> scene.start(node, race))
        .toList()
        .forEach(Pending::get);
    scene.run(
        bob,
        room -> {
          assertThat(room.lock.isLocked()).isFalse();
          assertThat(room.lock.tryLock()).isTrue();
          assertThat(room.count).isEqualTo(400);
          room.lock.unlock();
        });
  }

  @Test
  void aLockThatWasSharedWhileHeldIsFreeOnceItIsUnlocked() {
    alice.run(
        heap -> {
          for (int round = 0; round < 30; round++) {
            Room room = new Room();
            Lock held = round % 2 == 0 ? room.lock : room.readWrite.readLock();
            held.lock();
            try {
              heap.root(UUID.randomUUID().toString(), () -> room);
            } finally {
              held.unlock();
            }
            assertThat(room.lock.isLocked() || room.readWrite.isWriteLocked()).isFalse();
          }
        });
  }

  @Test
  void locksAreLeftInAnyOrderAndAreNotTheirMonitors() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    scene.run(
        bob,
        room -> {
          Lock named = Heap.connect().lock("any order");
          room.lock.lock();
          named.lock();
          room.count = 1;
          room.lock.unlock();
          assertThat(inThread(() -> room.count).get()).isOne();
          room.count = 2;
          Heap.connect().lock("any order").unlock();
          assertThatThrownBy(() -> room.count++).isInstanceOf(UnlockedWriteException.class);
          Object monitor = room.lock;
          synchronized (monitor) {
            assertThat(room.lock.isLocked()).isFalse();
          }
          assertThatThrownBy(room.lock::getQueueLength).hasMessageContaining("count of your own");
          assertThatThrownBy(() -> Scene.share(named)).hasMessageContaining("lock's name");
        });
  }

  @Test
  void readersShareAndCannotWrite() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    Runnable leave = hold(alice, scene, room -> room.readWrite.readLock());
    scene.run(
        bob,
        room -> {
          assertThat(room.readWrite.writeLock().tryLock()).isFalse(); // It must leave no trace.
          room.readWrite.readLock().lock();
          assertThat(room.readWrite.getReadHoldCount()).isOne();
          assertThatThrownBy(() -> room.count++).isInstanceOf(UnlockedWriteException.class);
          assertThatThrownBy(room.readWrite.writeLock()::lock)
              .hasMessageContaining("Unlock the read");
          room.readWrite.readLock().unlock();
          assertThat(room.readWrite.writeLock().tryLock()).isFalse();
        });
    leave.run();
  }

  @Test
  void aDowngradePublishesAndLetsNoWriterIn() {
    Scene<Room> scene = Scene.on(alice, Room::new);
    Scene.Use<Room> downgrade =
        room -> {
          for (int i = 0; i < 30; i++) {
            room.readWrite.writeLock().lock();
            int written = ++room.count;
            room.readWrite.readLock().lock();
            room.readWrite.writeLock().unlock();
            assertThat(room.count).isEqualTo(written);
            assertThat(inThread(() -> room.count).get()).isEqualTo(written);
            assertThatThrownBy(() -> room.count++).isInstanceOf(UnlockedWriteException.class);
            room.readWrite.readLock().unlock();
          }
        };
    Stream.of(alice, bob, alice)
        .map(node -> scene.start(node, downgrade))
        .toList()
        .forEach(Pending::get);
  }

  @Test
  void aLockThatIsSharedWhileHeldKeepsOthersOut() {
    for (Pick pick : EXCLUSIVE.subList(0, 2)) {
      Scene<Room[]> scene = Scene.on(alice, () -> new Room[1]);
      Pending<Void> holder =
          scene.start(
              alice,
              slot -> {
                Room room = new Room();
                Lock lock = pick.apply(room);
                lock.lock();
                Started<Integer> queued =
                    inThread(
                            () -> {
                              lock.lock();
                              int seen = room.count;
                              room.arrived++;
                              lock.unlock();
                              return seen;
                            })
                        .asleep();
                inThread(
                        () -> {
                          synchronized (slot) {
                            return slot[0] = room;
                          }
                        })
                    .get();
                until(() -> room.open);
                lock.lock();
                Heap.connect().atomically(List.of(lock), () -> room.count++);
                lock.unlock();
                room.count++;
                lock.unlock();
                assertThat(queued.get()).isEqualTo(2);
              });
      scene.run(
          bob,
          slot -> {
            until(() -> slot[0] != null);
            Lock lock = pick.apply(slot[0]);
            assertThat(lock.tryLock()).isFalse();
            slot[0].open();
            lock.lock();
            assertThat(slot[0].count).isEqualTo(2);
            lock.unlock();
          });
      holder.get();
    }
  }

  @Test
  void atomicallyTakesEveryKindOfLock() {
    Scene.on(alice, Room::new)
        .run(
            bob,
            room -> {
              Heap heap = Heap.connect();
              List<Object> locks =
                  List.of(room.lock, room.readWrite.writeLock(), heap.lock("atomic"), room);
              Runnable failing =
                  () -> {
                    assertThat(room.lock.getHoldCount()).isOne();
                    assertThat(room.readWrite.getWriteHoldCount()).isOne();
                    locks.forEach(heap::fencingToken);
                    room.count++;
                    throw new ArithmeticException();
                  };
              assertThatThrownBy(() -> heap.atomically(locks, failing))
                  .isInstanceOf(ArithmeticException.class);
              assertThat(room.count).isZero();
              assertThat(room.readWrite.isWriteLocked()).isFalse();
            });
  }

  @Test
  void namesThatAreUsedOnceLeaveNothing() {
    TestNode small = CLUSTER.node("-Doneheap.cache.size=128k");
    small.run(heap -> heap.statistics());
    ServerStatus.Contents before = FaultCases.contents();
    long cachedBytes =
        small.call(
            heap -> {
              List<Started<Integer>> threads =
                  IntStream.range(0, 32)
                      .mapToObj(
                          thread ->
                              inThread(
                                  () -> {
                                    for (int i = 0; i < 300; i++) {
                                      Lock lock = heap.lock(thread + " " + i);
                                      lock.lock();
                                      lock.unlock();
                                    }
                                    return 0;
                                  }))
                      .toList();
              for (Started<Integer> thread : threads) {
                thread.get();
              }
              return heap.statistics().cachedBytes();
            });
    assertThat(cachedBytes).isLessThan(256 << 10);
    until(() -> FaultCases.contents().grants() < before.grants() + 1000);
    assertThat(FaultCases.contents().objects()).isLessThanOrEqualTo(before.objects());
    small.process().stop();
  }
}
