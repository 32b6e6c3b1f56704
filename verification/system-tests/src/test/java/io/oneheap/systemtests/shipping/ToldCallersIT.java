package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Delegated;
import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.Arrays;
import java.util.List;
import java.util.Vector;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A thread is told of an unsaved write by a flag, and then takes a lock that is hot elsewhere. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ToldCallersIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static TestNode holder;
  private static TestNode caller;

  /** Each round has a new show, since a lock goes to a node that has long been its only caller. */
  private static int round;

  static final class Cart {
    int seats;
    int limit;
  }

  static final class Jobs extends ConcurrentLinkedQueue<String> {}

  record Signal(Runnable tell, BooleanSupplier isTold) {}

  enum Way {
    FLAG,
    SUBCLASS_OF_A_QUEUE,
    /** The node does not see this one. */
    LIBRARYS_MONITOR;

    Signal signal() {
      AtomicBoolean flag = new AtomicBoolean();
      Jobs jobs = new Jobs();
      List<Boolean> vector = new Vector<>();
      return switch (this) {
        case FLAG -> new Signal(() -> flag.set(true), () -> flag.get());
        case SUBCLASS_OF_A_QUEUE -> new Signal(() -> jobs.add("job"), () -> jobs.poll() != null);
        case LIBRARYS_MONITOR -> new Signal(() -> vector.add(true), () -> !vector.isEmpty());
      };
    }
  }

  static final class Show {
    static int localCount;

    final Cart cart = new Cart();
    int visits;

    synchronized void fetchLock() {
      localCount++;
    }

    synchronized int seatsIn(Cart given) {
      return given.seats;
    }

    @Delegated
    synchronized int seatsInMarked(Cart given) {
      return given.seats;
    }

    synchronized int seats() {
      return cart.seats;
    }

    @Delegated
    synchronized int seatsMarked() {
      return cart.seats;
    }

    synchronized int limit() {
      return cart.limit;
    }

    synchronized int visit() {
      return visits++;
    }
  }

  enum Call {
    SHIPPED,
    DELEGATED,
    WITH_NO_ARGUMENT,
    DELEGATED_WITH_NO_ARGUMENT,
    UNRELATED,
    OTHER_FIELD;

    int on(Show show) {
      return switch (this) {
        case SHIPPED -> show.seatsIn(show.cart);
        case DELEGATED -> show.seatsInMarked(show.cart);
        case WITH_NO_ARGUMENT -> show.seats();
        case DELEGATED_WITH_NO_ARGUMENT -> show.seatsMarked();
        case UNRELATED -> show.visit();
        case OTHER_FIELD -> show.limit();
      };
    }
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"UNRELATED", "OTHER_FIELD"},
      mode = EnumSource.Mode.EXCLUDE)
  void aCallSeesTheWriteHoweverItFindsTheObject(Call call) {
    awaitServed(call, () -> callPlainly(call));

    assertThat(callOnceTold(call)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"SHIPPED", "DELEGATED_WITH_NO_ARGUMENT"})
  void itThrowsIfTheWriterWaitsForIt(Call call) {
    awaitServed(call, () -> callPlainly(call));

    assertThatThrownBy(() -> callOnceTold(call, Way.FLAG, true))
        .hasRootCauseInstanceOf(UnshareableException.class)
        .hasMessageContaining("Only a block's tasks see");
  }

  @Test
  void anUnrelatedSectionIsStillShipped() {
    awaitServed(Call.UNRELATED, () -> callOnceTold(Call.UNRELATED));
  }

  @Test
  void aSubclassOfAQueueTellsTheCallerToo() {
    requireSeen(Way.SUBCLASS_OF_A_QUEUE);
  }

  @Test
  @ExpectedToFail(
      value = "handover-inside-lock: no hook sees this signal",
      withExceptions = AssertionError.class)
  void soDoesALibrarysMonitor() {
    requireSeen(Way.LIBRARYS_MONITOR);
  }

  /** In place, the read would wait for no block. */
  @Test
  void aSectionThatReadsAnotherFieldOfAChangingObjectIsStillShipped() {
    awaitServed(Call.OTHER_FIELD, () -> callOnceTold(Call.OTHER_FIELD, Way.LIBRARYS_MONITOR, true));
  }

  private static void requireSeen(Way way) {
    Call call = Call.WITH_NO_ARGUMENT;
    for (int tries = 0; tries < 5; tries++) {
      awaitServed(call, () -> callPlainly(call));
      assertThat(callOnceTold(call, way, false)).isOne();
    }
  }

  private static void callPlainly(Call call) {
    String name = call.name() + round;
    caller.run(heap -> call.on(heap.root(name, Show::new)));
  }

  private static int callOnceTold(Call call) {
    return callOnceTold(call, Way.FLAG, false);
  }

  private static int callOnceTold(Call call, Way way, boolean writerAwaitsIt) {
    String name = call.name() + round;
    return caller.call(
        heap -> {
          Show show = heap.root(name, Show::new);
          Signal signal = way.signal();
          FutureTask<Integer> result =
              new FutureTask<>(
                  () -> {
                    while (!signal.isTold().getAsBoolean()) {
                      Thread.yield();
                    }
                    return call.on(show);
                  });
          Thread told = new Thread(result);
          told.start();
          synchronized (show.cart) {
            show.cart.seats = 1;
            signal.tell().run();
            while (!result.isDone() && (writerAwaitsIt || !isReading(told))) {
              Thread.yield();
            }
          }
          told.join();
          synchronized (show.cart) {
            show.cart.seats = 0;
          }
          return result.get();
        });
  }

  /** Tells a read that waits for the write to be saved from a wait for a call's answer. */
  private static boolean isReading(Thread thread) {
    List<String> methods =
        Arrays.stream(thread.getStackTrace()).map(StackTraceElement::getMethodName).toList();
    return methods.contains("readFor") && methods.contains("oneheap$get$seats");
  }

  /** Repeats a call until the holder has run it. */
  private static void awaitServed(Call call, Runnable attempt) {
    round++;
    long before = served();
    while (served() == before) {
      moveLockToHolder(call);
      attempt.run();
    }
  }

  private static void moveLockToHolder(Call call) {
    String name = call.name() + round;
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> heap.root(name, Show::new).fetchLock());
    }
  }

  private static long served() {
    return holder.call(heap -> heap.statistics().callsServed());
  }
}
