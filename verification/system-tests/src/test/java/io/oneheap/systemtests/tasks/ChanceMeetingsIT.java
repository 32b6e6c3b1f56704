package io.oneheap.systemtests.tasks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Futures;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.tasks.Orderings.Flag;
import io.oneheap.systemtests.tasks.Orderings.Signal;
import io.oneheap.systemtests.tasks.Orderings.Way;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A thread passes something after a block, which may have handed it work or only met it there. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ChanceMeetingsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();
  private static TestNode node;

  // These are the node's.
  private static final CountDownLatch READ = new CountDownLatch(1);
  private static final CountDownLatch SWITCHED = new CountDownLatch(1);

  static final class Account {
    int cents;
    int notes;
  }

  static final class Bank {
    final Account from = new Account();
    final Account to = new Account();

    Bank() {
      from.cents = 100;
    }

    int total() {
      return from.cents + to.cents;
    }

    List<Integer> fromTheBack(Runnable between) {
      int credited = to.cents;
      between.run();
      return List.of(credited, from.cents);
    }

    int totalFromTheBack() {
      return to.cents + from.cents;
    }
  }

  enum Place {
    LIMITER,
    GROWING_POOL,
    CACHED_FUTURE,
    EMPTY_SEMAPHORE,
    LATCH,
    FLAG,
    COUNTER;

    Signal signal() {
      Flag limiter = new Flag();
      Queue<String> buffers = new ConcurrentLinkedQueue<>();
      CompletableFuture<String> cached = new CompletableFuture<>();
      Semaphore permits = new Semaphore(0);
      CountDownLatch warm = new CountDownLatch(1);
      return switch (this) {
        case LIMITER -> new Signal(() -> notifyAt(limiter), limiter::isRaised);
        case GROWING_POOL -> new Signal(() -> buffers.add("new"), () -> buffers.poll() != null);
        case CACHED_FUTURE -> new Signal(() -> cached.complete(""), () -> cached.join() != null);
        case EMPTY_SEMAPHORE -> new Signal(permits::release, permits::tryAcquire);
        case FLAG -> Orderings.signal(Way.VOLATILE_FLAG);
        case COUNTER -> Orderings.signal(Way.COUNTER);
        case LATCH -> new Signal(warm::countDown, () -> warm.getCount() == 0);
      };
    }

    private static void notifyAt(Flag limiter) {
      synchronized (limiter) {
        limiter.raise();
        limiter.notifyAll();
      }
    }
  }

  @BeforeAll
  static void startNode() {
    node = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void aReaderSeesTheWholeBlockOnceItIsSaved(Place place) {
    node.run(
        heap -> {
          Bank bank = heap.root("saved " + place, Bank::new);
          Reader reader = new Reader(place, () -> List.of(bank.from.cents, bank.to.cents));
          synchronized (bank) {
            bank.from.cents -= 30;
            reader.tellAndWorkOn();
            bank.to.cents += 30;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(70, 30));
        });
  }

  @ParameterizedTest
  @EnumSource
  void andNothingOfOneThatIsUndone(Place place) {
    node.run(
        heap -> {
          Bank bank = heap.root("undone " + place, Bank::new);
          Reader reader = new Reader(place, bank::total);
          Runnable declined =
              () -> {
                bank.from.cents -= 30;
                reader.tellAndWorkOn();
                throw new IllegalStateException("declined");
              };
          assertThatThrownBy(() -> heap.atomically(List.of(bank), declined)).hasMessage("declined");
          assertThat(reader.result.get()).isEqualTo(100);
        });
  }

  @ParameterizedTest
  @EnumSource
  void aSnapshotIsWholeWhicheverHalfItReadsFirst(Place place) {
    node.run(
        heap -> {
          Bank bank = heap.root("audited " + place, Bank::new);
          Supplier<Object> audit = () -> List.of(bank.to.cents, bank.from.cents);
          Reader reader = new Reader(place, () -> heap.snapshot(audit));
          synchronized (bank) {
            bank.from.cents -= 30;
            reader.tellAndWorkOn();
            bank.to.cents += 30;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(30, 70));
        });
  }

  @ParameterizedTest
  @EnumSource
  void soIsACall(Place place) {
    node.run(
        heap -> {
          Bank bank = heap.root("called " + place, Bank::new);
          Reader reader = new Reader(place, () -> bank.fromTheBack(() -> {}));
          synchronized (bank) {
            bank.from.cents -= 30;
            reader.tellAndWorkOn();
            bank.to.cents += 30;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(30, 70));
        });
  }

  @ParameterizedTest
  @EnumSource
  void aCallSeesTheWriteIfTheBlockGoesOnToChangeOnlyWhatItHasNotRead(Place place) {
    node.run(
        heap -> {
          Bank bank = heap.root("noted " + place, Bank::new);
          Reader reader = new Reader(place, bank::totalFromTheBack);
          synchronized (bank) {
            bank.from.cents -= 30;
            reader.tellAndWorkOn();
            bank.to.notes++;
          }
          assertThat(reader.result.get()).isEqualTo(70);
        });
  }

  @Test
  void aSnapshotStartsAgainForEachOfManyBlocks() {
    node.run(
        heap -> {
          List<Account> accounts =
              heap.root("many", () -> Stream.generate(Account::new).limit(8).toList());
          CountDownLatch written = new CountDownLatch(accounts.size());
          AtomicInteger attempts = new AtomicInteger();
          for (int i = 0; i < accounts.size(); i++) {
            int turn = i;
            Runnable block =
                () -> {
                  Account account = accounts.get(turn);
                  synchronized (account) {
                    account.cents = 1;
                    written.countDown();
                    ToldReader.awaitTrue(() -> attempts.get() > turn);
                  }
                };
            new Thread(block).start();
          }
          written.await();
          Supplier<Integer> audit =
              () -> {
                attempts.incrementAndGet();
                return accounts.stream().mapToInt(account -> account.cents).sum();
              };
          assertThat(heap.snapshot(audit)).isEqualTo(accounts.size());
        });
  }

  static final class Branch {
    final List<Account> accounts = new ArrayList<>();
    final Map<Integer, Account> byNumber = new ConcurrentHashMap<>();

    Branch() {
      for (int number = 0; number < 1_000; number++) {
        accounts.add(new Account());
        byNumber.put(number, accounts.get(number));
      }
    }

    int total(String how) {
      Stream<Account> all =
          switch (how) {
            case "list" -> accounts.stream();
            case "parallel" -> accounts.parallelStream();
            default -> byNumber.values().stream();
          };
      return all.mapToInt(account -> account.cents).sum();
    }

    int totalWith(CountDownLatch isAtLast) {
      int others = accounts.stream().limit(999).mapToInt(account -> account.cents).sum();
      isAtLast.countDown();
      return others + accounts.get(999).cents;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "parallel", "concurrent map"})
  void aCallThatACounterHasOrderedSeesTheWriteAfterManyOtherObjects(String how) {
    node.run(
        heap -> {
          Branch branch = heap.root("branch " + how, Branch::new);
          Account last = branch.accounts.get(999);
          assertThat(branch.total(how)).isZero();
          Reader reader = new Reader(Place.COUNTER, () -> branch.total(how));
          synchronized (last) {
            last.cents = 1;
            reader.tellAndWorkOn();
            reader.thread.join(200); // Lets a reader that does not wait for the block finish.
          }
          assertThat(reader.result.get()).isEqualTo(1);
        });
  }

  enum Upset {
    EVICTIONS,
    OTHER_CHANGES,
    NEW_CONNECTION
  }

  /** None of these changes anything that the call has read. */
  @ParameterizedTest
  @EnumSource
  void andAfterTheNodeHasLostTrackOfWhatItRead(Upset upset) {
    TestNode own = upset == Upset.EVICTIONS ? cluster.node("-Doneheap.cache.size=64k") : node;
    Pending<Object> total =
        own.submit(
            heap -> {
              Branch branch = heap.root("branch " + upset, Branch::new);
              List<Account> others =
                  heap.root(
                      "others " + upset,
                      () -> new ArrayList<>(Stream.generate(Account::new).limit(5_000).toList()));
              Account last = branch.accounts.get(999);
              CountDownLatch isAtLast = new CountDownLatch(1);
              Reader reader = new Reader(Place.COUNTER, () -> branch.totalWith(isAtLast));
              synchronized (last) {
                last.cents = 1;
                reader.tellAndWorkOn();
                isAtLast.await();
                if (upset == Upset.OTHER_CHANGES) {
                  others.forEach(other -> other.notes++);
                } else if (upset == Upset.NEW_CONNECTION) {
                  READ.countDown();
                  SWITCHED.await();
                }
              }
              return reader.result.get();
            });
    if (upset == Upset.NEW_CONNECTION) {
      node.run(heap -> READ.await());
      cluster.servers().active().kill();
      cluster.servers().startAll();
      cluster.servers().awaitServing();
      node.run(heap -> SWITCHED.countDown());
    }
    assertThat(total.get()).isEqualTo(1);
  }

  /** The call has waited for 1 s, and then read the credit's old value. */
  @Test
  void aWokenCallThatHasBegunBesideASlowBlockThrows() {
    node.run(
        heap -> {
          Bank bank = heap.root("slow", Bank::new);
          assertThatThrownBy(() -> callAcrossATransfer(bank, bank, Place.FLAG))
              .hasCauseInstanceOf(UnshareableException.class)
              .hasMessageContaining("without showing two moments");
        });
  }

  @Test
  @ExpectedToFail(
      value = "counter-ordered-call-is-stale: the call stays in its moment",
      withExceptions = AssertionError.class)
  void aCallThatACounterHasOrderedSeesTheBlock() {
    node.run(
        heap -> {
          Bank bank = heap.root("counted", Bank::new);
          assertThat(callAcrossATransfer(bank, bank.from, Place.COUNTER))
              .isIn(List.of(0, 70), List.of(30, 70));
        });
  }

  private static Object callAcrossATransfer(Bank bank, Object lock, Place place) throws Exception {
    CountDownLatch hasBegun = new CountDownLatch(1);
    Reader reader = new Reader(place, () -> bank.fromTheBack(hasBegun::countDown));
    synchronized (lock) {
      bank.from.cents -= 30;
      reader.tellAndWorkOn();
      hasBegun.await();
      bank.to.cents += 30;
    }
    return reader.result.get();
  }

  /** The gateway takes longer than a reader with no signal would wait. */
  @Test
  void aLibrarysWaitInTheBlockShowsNothingToOneThatWasSignalled() {
    node.run(
        heap -> {
          Bank bank = heap.root("gateway", Bank::new);
          Reader reader = new Reader(Place.LATCH, () -> List.of(bank.from.cents, bank.to.cents));
          FutureTask<Object> gateway =
              new FutureTask<>(
                  () -> {
                    reader.thread.join(2_200);
                    return true;
                  });
          synchronized (bank) {
            bank.from.cents -= 30;
            reader.tellAndWorkOn();
            new Thread(gateway).start();
            Futures.getUnchecked(gateway);
            bank.to.cents += 30;
          }
          assertThat(reader.result.get()).isEqualTo(List.of(70, 30));
        });
  }

  enum Wait {
    FUTURE,
    JOIN,
    LIBRARY,
    SLEEPS,
    SPIN,
    UNSHARED_LOCK,
    SHARED_LOCK
  }

  record Meeting(Place place, Wait kind) {}

  @Test
  void aReaderThatTheBlockWaitsForThrows() {
    node.run(
        heap ->
            ToldReader.assertEachReaderThrows(
                Stream.of(Place.values())
                    .flatMap(place -> Stream.of(Wait.values()).map(by -> new Meeting(place, by)))
                    .toList(),
                meeting -> () -> readWhileAwaited(heap, meeting.place, meeting.kind)));
  }

  private static Object readWhileAwaited(Heap heap, Place place, Wait wait) throws Exception {
    Bank bank = heap.root(wait + " " + place, Bank::new);
    Object lock = wait == Wait.SHARED_LOCK ? bank.to : new Object();
    CountDownLatch isLocked = new CountDownLatch(1);
    Reader reader =
        new Reader(
            place,
            () -> {
              synchronized (lock) {
                isLocked.countDown();
                return bank.from.cents;
              }
            });
    synchronized (bank) {
      bank.from.cents -= 30;
      reader.tellAndWorkOn();
      isLocked.await();
      switch (wait) {
        case FUTURE -> reader.result.get();
        case LIBRARY -> List.of(reader.result).forEach(Futures::getUnchecked);
        case JOIN -> reader.thread.join();
        case SLEEPS, SPIN -> {
          while (!reader.result.isDone()) {
            if (wait == Wait.SLEEPS) {
              Thread.sleep(5);
            }
          }
        }
        default -> {
          synchronized (lock) {
            bank.to.cents += 30;
          }
        }
      }
    }
    return reader.result.get();
  }

  /** A thread that reads once it is told. */
  private static final class Reader {
    final FutureTask<Object> result;
    final Thread thread;
    private final Signal signal;
    private volatile boolean isTold;

    Reader(Place place, Callable<Object> read) {
      signal = place.signal();
      result =
          new FutureTask<>(
              () -> {
                while (!signal.isTold().getAsBoolean()) {
                  Thread.yield();
                }
                isTold = true;
                return read.call();
              });
      thread = new Thread(result);
      thread.start();
    }

    boolean hasEnded() {
      return thread.getState() == Thread.State.TERMINATED;
    }

    /** Returns when the read is over, or is waiting. */
    void tellAndWorkOn() {
      signal.tell().run();
      while (!hasEnded() && (!isTold || thread.getState() == Thread.State.RUNNABLE)) {
        Thread.yield();
      }
    }
  }
}
