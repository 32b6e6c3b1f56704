package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Delegated;
import io.oneheap.FrameworkHooks;
import io.oneheap.Heap;
import io.oneheap.HeapException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every way by which a block's drafts can leave it, against everything that a batch must hold. */
class ExitsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  /** No section goes to a holder for a minute after it was slow. */
  private static final Duration LIMIT = Duration.ofSeconds(90);

  private static TestNode holder;
  private static TestNode caller;

  static final class Session {
    final AtomicInteger visits = new AtomicInteger();
    final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();
    int step;
    int cart;
    int entered;
  }

  static final class Show {
    static int localCount;

    final AtomicInteger tally = new AtomicInteger();
    int sold;

    synchronized void sellInPlace() {
      sold++;
      localCount++;
    }

    synchronized void sell() {
      sold++;
    }

    /** A section that prints never speculates. */
    synchronized void sellAndPrint() {
      sold++;
      System.out.flush();
    }

    @Delegated
    synchronized void sellDelegated() {
      sold++;
    }
  }

  enum Exit {
    RELEASE,
    DOWNGRADE,
    SAVE,
    WAIT,
    ATOMICALLY,
    DELEGATED,
    SHIPPED,
    SHIPPED_OPERATION,
    SPECULATED;

    /** Returns a count that rises when the exit is taken, if it is a call. */
    long calls() {
      return switch (this) {
        case DELEGATED -> holder.<Long>call(heap -> heap.statistics().callsServed());
        case SHIPPED, SHIPPED_OPERATION ->
            caller.<Long>call(heap -> heap.statistics().sectionsShipped());
        case SPECULATED -> caller.<Long>call(heap -> heap.statistics().sectionsSpeculated());
        default -> System.nanoTime();
      };
    }
  }

  /** Keeps the cart outside the heap, as the starter does with a copied attribute. */
  static final class Copy implements FrameworkHooks.Releases {
    final List<String> heard = new ArrayList<>();
    boolean refuses;
    boolean refusesSecond;
    boolean needsLocks;

    private final Thread thread = Thread.currentThread();
    private final Session session;

    Copy(Session session) {
      this.session = session;
    }

    @Override
    public void entering() {}

    @Override
    public void publishing() {
      if (hears("publishing") && Thread.holdsLock(session)) {
        if (refuses || (refusesSecond && heard.indexOf("publishing") < heard.size() - 1)) {
          throw new IllegalStateException("The copy is outdated.");
        }
        session.cart = session.step;
      }
    }

    @Override
    public boolean needsOtherLocks() {
      return needsLocks;
    }

    @Override
    public void failed(HeapException cause) {
      hears("failed");
    }

    @Override
    public void left(boolean hadFailed) {
      hears("left");
    }

    private boolean hears(String event) {
      return thread.equals(Thread.currentThread()) && heard.add(event);
    }
  }

  interface Block {
    void run(Session session, Show show, Copy copy) throws Exception;
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
  }

  @ParameterizedTest
  @EnumSource
  void itsBatchHoldsTheListenersWrites(Exit exit) {
    untilTaken(exit, () -> caller.run(heap -> saveCopy(heap, exit)));
  }

  private static void saveCopy(Heap heap, Exit exit) throws Exception {
    inSession(
        heap,
        exit,
        (session, show, copy) -> {
          session.step++;
          take(heap, exit, session, show, () -> requireWhole(heap, exit, session, copy));
        });
  }

  private static void requireWhole(Heap heap, Exit exit, Session session, Copy copy) {
    if (exit != Exit.WAIT) { // A wait that times out then takes itself off the list of waiters.
      assertThat(((FrameworkHooks) heap).unsavedWrites().getAsBoolean()).isFalse();
    }
    assertThat(session.cart).isEqualTo(session.step);
    assertThat(copy.heard).containsSubsequence("publishing", "left").doesNotContain("failed");
  }

  @ParameterizedTest
  @EnumSource
  void itsBatchHoldsTheAdditionsThatWerePutOff(Exit exit) {
    untilTaken(exit, () -> caller.run(heap -> saveCopy(heap, exit)));
    fetchLocks(exit);

    caller.run(heap -> saveOnlyOneBatch(heap, exit));

    holder.run(
        heap -> {
          Session session = heap.root("session " + exit, Session::new);
          assertThat(heap.snapshot(() -> List.of(session.entered, session.visits.get())))
              .containsExactly(1, 1);
        });
  }

  private static void saveOnlyOneBatch(Heap heap, Exit exit) {
    Block visit =
        (session, show, copy) -> {
          session.visits.set(0); // Its lock comes here.
          copy.heard.clear();
          copy.refusesSecond = true;
          session.entered++;
          session.visits.incrementAndGet();
          take(heap, exit, session, show, () -> session.step++);
        };
    assertThatThrownBy(() -> inSession(heap, exit, visit)).isInstanceOf(HeapException.class);
  }

  @ParameterizedTest
  @EnumSource
  void aListenerThatThrowsRefusesTheBatchAndHearsOfThat(Exit exit) {
    untilTaken(exit, () -> caller.run(heap -> saveCopy(heap, exit)));
    fetchLocks(exit);
    List<Integer> before = holder.call(heap -> state(heap, exit));

    caller.run(heap -> refuse(heap, exit));

    assertThat(holder.<List<Integer>>call(heap -> state(heap, exit))).isEqualTo(before);
  }

  private static void refuse(Heap heap, Exit exit) {
    List<String> heard = new ArrayList<>();
    Block refused =
        (session, show, copy) -> {
          copy.refuses = true;
          session.step++;
          try {
            take(heap, exit, session, show, () -> heard.add("went on"));
          } finally {
            heard.addAll(copy.heard);
          }
        };
    assertThatThrownBy(() -> inSession(heap, exit, refused))
        .isInstanceOf(BatchRefusedException.class);
    assertThat(heard).contains("publishing").doesNotContain("went on");
    assertThat(heard).containsSubsequence("publishing", "failed", "left");
  }

  @ParameterizedTest
  @EnumSource(names = {"DELEGATED", "SHIPPED", "SHIPPED_OPERATION", "SPECULATED"})
  void aSectionStaysInPlaceIfAListenerNeedsOtherLocks(Exit exit) {
    untilTaken(exit, () -> caller.run(heap -> saveCopy(heap, exit)));
    fetchLocks(exit);
    long before = exit.calls();

    caller.run(heap -> saveCopyInPlace(heap, exit));

    assertThat(exit.calls()).isEqualTo(before);
  }

  private static void saveCopyInPlace(Heap heap, Exit exit) throws Exception {
    inSession(
        heap,
        exit,
        (session, show, copy) -> {
          copy.needsLocks = true;
          session.step++;
          take(heap, exit, session, show, () -> requireWhole(heap, exit, session, copy));
        });
  }

  @Test
  void anOfferThatIsSentBackKeepsTheListenersWritesAsDrafts() {
    untilTaken(Exit.SHIPPED, () -> caller.run(heap -> saveCopy(heap, Exit.SHIPPED)));
    fetchLocks(Exit.SHIPPED);

    caller.run(ExitsIT::offerInVain);
  }

  private static void offerInVain(Heap heap) throws Exception {
    inSession(
        heap,
        Exit.SHIPPED,
        (session, show, copy) -> {
          session.step++;
          boolean isDrafted;
          synchronized (show) {
            Show.localCount++;
            isDrafted = session.cart == session.step;
          }
          assertThat(isDrafted).isTrue();
          assertThat(((FrameworkHooks) heap).unsavedWrites().getAsBoolean()).isTrue();
        });
  }

  /** Runs {@code check} once the exit has sent its batch, and before anything else can. */
  private static void take(Heap heap, Exit exit, Session session, Show show, Runnable check)
      throws InterruptedException {
    switch (exit) {
      case RELEASE -> {
        synchronized (session.lock) {
          session.step++;
        }
      }
      case DOWNGRADE -> {
        session.lock.writeLock().lock();
        session.step++;
        session.lock.readLock().lock();
        session.lock.writeLock().unlock();
      }
      case SAVE -> ((FrameworkHooks) heap).save();
      case WAIT -> session.wait(1);
      case ATOMICALLY -> heap.atomically(List.of(show), () -> show.sold++);
      case DELEGATED -> show.sellDelegated();
      case SHIPPED -> show.sellAndPrint();
      case SHIPPED_OPERATION -> assertThat(show.tally.incrementAndGet()).isPositive();
      case SPECULATED -> show.sell();
    }
    try {
      check.run();
    } finally {
      if (exit == Exit.DOWNGRADE) {
        session.lock.readLock().unlock();
      }
    }
  }

  private static void inSession(Heap heap, Exit exit, Block block) throws Exception {
    Session session = heap.root("session " + exit, Session::new);
    Show show = heap.root("show " + exit, Show::new);
    if (exit == Exit.SPECULATED) {
      SpeculationIT.speculateOn(show);
    }
    Copy copy = new Copy(session);
    Runnable stopListening = ((FrameworkHooks) heap).listen(copy);
    try {
      synchronized (session) {
        block.run(session, show, copy);
      }
    } finally {
      stopListening.run();
    }
  }

  private static List<Integer> state(Heap heap, Exit exit) {
    Session session = heap.root("session " + exit, Session::new);
    Show show = heap.root("show " + exit, Show::new);
    return heap.snapshot(() -> List.of(session.step, session.cart, show.sold, show.tally.get()));
  }

  private static void untilTaken(Exit exit, Runnable attempt) {
    BooleanSupplier isTaken =
        () -> {
          fetchLocks(exit);
          long before = exit.calls();
          attempt.run();
          return exit.calls() > before;
        };
    assertThat(Await.within(LIMIT, isTaken)).as("%s was taken", exit).isTrue();
  }

  private static void fetchLocks(Exit exit) {
    for (int use = 0; use < 3; use++) {
      holder.run(
          heap -> {
            Show show = heap.root("show " + exit, Show::new);
            show.sellInPlace();
            show.tally.set(show.tally.get());
          });
    }
  }
}
