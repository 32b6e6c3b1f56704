package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.systemtests.objects.StaticConstantsIT.Customer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What happens when a node reads a stored constant before its own initializer has made it. */
class ConstantInitializersIT extends TwoNodes {
  static class Importer {
    static final Customer SOURCE = new Customer("import");

    static {
      System.setProperty("importer", "started");
    }
  }

  @Test
  void aReadRunsAnInitializerWhoseEffectsAreLocal() {
    share(() -> new Box(Importer.SOURCE))
        .on(
            bob,
            box -> {
              assertThat(box.<Customer>get().name).isEqualTo("import");
              assertThat(System.getProperty("importer")).isEqualTo("started");
            });
  }

  record Log(
      Box box, Map<String, Object> map, AtomicLong count, LongAdder sum, ReadWriteLock lock) {
    static Log get() {
      return Heap.connect().root("log", Log::create);
    }

    static Log create() {
      Map<String, Object> map = new ConcurrentHashMap<>(Map.of("source", "import"));
      return new Log(
          new Box(), map, new AtomicLong(), new LongAdder(), new ReentrantReadWriteLock());
    }
  }

  static class Locking {
    static final Customer SOURCE = new Customer("locking");
    static final String NONE = new String("none");
    static final int FIRST = Log.get().box.count();
  }

  static class Inheriting extends Locking {
    static final Customer HEIR = new Customer("heir");
  }

  static class Depending {
    static final Customer SOURCE = new Customer("number " + Locking.FIRST);
  }

  static class Counting {
    static final Counting OWN = new Counting();

    static {
      Log.get().count.incrementAndGet();
    }
  }

  static class Adding {
    static final Customer SOURCE = new Customer("adding");

    static {
      Log.get().sum.increment();
    }
  }

  static class ReadLocking {
    static final Customer SOURCE = new Customer("reading");

    static {
      Log.get().lock.readLock().lock();
      Log.get().lock.readLock().unlock();
    }
  }

  static class Registering {
    static final Customer SOURCE = new Customer("registering");
    static final Throwable REFUSAL = catchThrowable(() -> Log.get().map.put("own", SOURCE));
  }

  @Test
  void aConstantIsRefusedIfItsInitializerLockedOrWroteSharedState() {
    share(Box::new)
        .locked(
            alice,
            box -> {
              for (Object constant :
                  List.of(
                      Locking.SOURCE,
                      Locking.NONE,
                      Inheriting.HEIR,
                      Depending.SOURCE,
                      Counting.OWN,
                      Adding.SOURCE,
                      ReadLocking.SOURCE,
                      Registering.SOURCE)) {
                assertThatThrownBy(() -> box.value = constant)
                    .isInstanceOf(UnshareableException.class)
                    .hasMessageContainingAll("locks or writes shared state", "a class of its own");
              }
              assertThat(Registering.REFUSAL).hasMessageContaining("Registering.SOURCE");
            });
  }

  static class Reading {
    static final Log LOG = Heap.connect().root("read by an initializer", Log::create);
    static final Customer SOURCE = new Customer(LOG.map.get("source") + " " + LOG.count.get());
  }

  @Test
  void itsInitializerMayNameRootsAndReadThem() {
    share(Box::new).on(alice, box -> box.set(Reading.SOURCE));
    share(() -> new Box(Reading.SOURCE))
        .locked(bob, box -> assertThat(box.value).isSameAs(Reading.SOURCE));
  }

  /** Only Alice has the setting. */
  static class Exporter {
    static final Customer TARGET = new Customer("export");
    static final int PORT = Integer.parseInt(System.getProperty("exporter.port"));
    static final Customer SPARE = new Customer("spare");
    static final String NO_TARGET = new String("none");
  }

  @Test
  void aConstantIsReadThoughItsInitializerFailsOnTheReader() {
    alice.run(heap -> System.setProperty("exporter.port", "1"));
    Root<Map<Customer, String>> root =
        share(
            () ->
                new ConcurrentHashMap<>(
                    Map.of(Exporter.TARGET, Exporter.NO_TARGET, Exporter.SPARE, "none")));
    for (int read = 0; read < 2; read++) {
      root.on(
          bob,
          map -> {
            assertThat(map.keySet()).map(key -> key.name).containsOnly("export", "spare");
            map.keySet().forEach(key -> assertThat(map.put(key, "none")).isEqualTo("none"));
          });
    }
    root.on(alice, map -> assertThat(map).containsOnlyKeys(Exporter.TARGET, Exporter.SPARE));
  }

  /** What the initializers below do. On Alice, that is nothing. */
  static class Startup {
    static volatile Runnable work = () -> {};
  }

  static class Early {
    static final Customer SOURCE = new Customer("early");

    static {
      Startup.work.run();
    }
  }

  static class Late {
    static {
      Startup.work.run();
    }

    static final Customer SOURCE = new Customer("late");
  }

  /** Takes a box's lock, and reads it once another thread's initializer is about to want that. */
  private static void readBesideInitializer(Box box, Supplier<Object> constant, Runnable read)
      throws Exception {
    Semaphore hasBegun = new Semaphore(0);
    Startup.work =
        () -> {
          hasBegun.release();
          synchronized (box) {
            box.count++;
          }
        };
    FutureTask<Object> user = new FutureTask<>(constant::get);
    synchronized (box) {
      new Thread(user).start();
      hasBegun.acquire();
      read.run();
    }
    assertThat(user.get()).isSameAs(box.value);
    assertThat(box.count()).isOne();
  }

  @Test
  void aReadDoesNotWaitForAnInitializerThatHasMadeTheConstant() {
    share(() -> new Box(Early.SOURCE))
        .on(
            bob,
            box ->
                readBesideInitializer(
                    box,
                    () -> Early.SOURCE,
                    () -> assertThat(box.<Customer>get().name).isEqualTo("early")));
  }

  @Test
  void aReadGivesWayToAnInitializerThatNeedsItsLockFirst() {
    share(() -> new Box(Late.SOURCE))
        .on(
            bob,
            box ->
                readBesideInitializer(
                    box,
                    () -> Late.SOURCE,
                    () ->
                        assertThatThrownBy(box::get)
                            .hasMessageContainingAll("Late.SOURCE", "Try again")));
  }

  static class Counted {
    static {
      Startup.work.run();
    }

    static final Customer SOURCE = new Customer("counted");
  }

  @Test
  void anInitializerThatWritesIsNoPartOfTheReadersSnapshot() {
    share(() -> new Box(Counted.SOURCE))
        .on(
            bob,
            box -> {
              Startup.work =
                  () -> {
                    synchronized (box) {
                      box.count++;
                    }
                  };
              Supplier<List<Object>> both = () -> List.of(box.value, box.count);
              assertThat(Heap.connect().snapshot(both)).containsExactly(Counted.SOURCE, 0);
              assertThat(box.count()).isOne();
            });
  }

  static class Own {
    static final Own NONE = new Own();

    static {
      Startup.work.run();
    }
  }

  @Test
  void norIsThatOfTheConstantsOwnClass() {
    share(() -> new Box(Own.NONE))
        .on(
            bob,
            box -> {
              Startup.work = () -> box.set(null);
              assertThat(Heap.connect().snapshot(() -> box.value)).isSameAs(Own.NONE);
            });
  }

  static class Writing {
    static final Customer SOURCE = new Customer("writing");

    static {
      Startup.work.run();
    }
  }

  record Guarded(ReadWriteLock lock, Box box) {}

  @Test
  void norDoesItRunUnderTheReadersReadLock() {
    share(() -> new Guarded(new ReentrantReadWriteLock(), new Box(Writing.SOURCE)))
        .on(
            bob,
            guarded -> {
              Startup.work =
                  () -> {
                    guarded.lock.writeLock().lock();
                    guarded.lock.writeLock().unlock();
                  };
              guarded.lock.readLock().lock();
              Object read = guarded.box.value;
              guarded.lock.readLock().unlock();
              assertThat(read).isSameAs(Writing.SOURCE);
            });
  }

  static class LockingOnBob {
    static final Customer SOURCE = new Customer("locking on Bob");

    static {
      Startup.work.run();
    }
  }

  record TwoLocks(Lock first, Box second, Box data) {
    boolean takeInReverse(Semaphore hasBegun) throws InterruptedException {
      synchronized (second) {
        hasBegun.release();
        boolean hasBoth = first.tryLock(2, TimeUnit.SECONDS);
        if (hasBoth) {
          first.unlock();
        }
        return hasBoth;
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "constant-read-deadlocks-initializer: on the writer, the initializer took no lock",
      withExceptions = AssertionError.class)
  void aReaderTakesNoSecondLockForAnInitializer() {
    share(() -> new TwoLocks(new ReentrantLock(), new Box(), new Box(LockingOnBob.SOURCE)))
        .on(
            bob,
            locks -> {
              Startup.work = () -> locks.second.set(null);
              Semaphore hasBegun = new Semaphore(0);
              FutureTask<Boolean> other = new FutureTask<>(() -> locks.takeInReverse(hasBegun));
              locks.first.lock();
              try {
                new Thread(other).start();
                hasBegun.acquire();
                assertThat(locks.data.value).isNotNull();
              } finally {
                locks.first.unlock();
              }
              assertThat(other.get()).isTrue();
            });
  }

  static class Reentering {
    static final Customer SOURCE = new Customer("reentering");

    static {
      Startup.work.run();
    }
  }

  @Test
  void anInitializerCanTakeItsReadersLockAgain() {
    share(() -> new TwoLocks(new ReentrantLock(), new Box(), new Box(Reentering.SOURCE)))
        .on(
            bob,
            locks -> {
              boolean[] hasTaken = {false};
              Startup.work = () -> hasTaken[0] = locks.first.tryLock();
              locks.first.lock();
              assertThat(locks.data.value).isSameAs(Reentering.SOURCE);
              locks.first.unlock();
              assertThat(hasTaken[0]).isTrue();
              locks.first.unlock();
            });
  }

  /** On Bob, it reads its own stored constant before it has made it. */
  static class Hasty {
    static final Throwable REFUSAL = catchThrowable(() -> Inbox.box.get());
    static final Customer LATE = new Customer("late");
  }

  static class Inbox {
    static Box box = new Box();
  }

  @Test
  void anInitializerCannotReadAConstantThatItHasYetToMake() {
    share(() -> new Box(Hasty.LATE))
        .on(
            bob,
            box -> {
              Inbox.box = box;
              assertThat(Hasty.REFUSAL).hasMessageContainingAll("Hasty.LATE", "Declare it");
              assertThat(box.value).isSameAs(Hasty.LATE);
            });
  }
}
