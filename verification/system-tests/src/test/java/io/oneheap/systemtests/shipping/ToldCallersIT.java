package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Delegated;
import io.oneheap.UnshareableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A thread is told of an unsaved write by a flag, and then takes a lock that is hot elsewhere. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ToldCallersIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static TestNode holder;
  private static TestNode caller;

  static final class Cart {
    int seats;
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

    synchronized int visit() {
      return visits++;
    }
  }

  enum Call {
    SHIPPED,
    DELEGATED,
    WITH_NO_ARGUMENT,
    DELEGATED_WITH_NO_ARGUMENT,
    UNRELATED;

    int on(Show show) {
      return switch (this) {
        case SHIPPED -> show.seatsIn(show.cart);
        case DELEGATED -> show.seatsInMarked(show.cart);
        case WITH_NO_ARGUMENT -> show.seats();
        case DELEGATED_WITH_NO_ARGUMENT -> show.seatsMarked();
        case UNRELATED -> show.visit();
      };
    }
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
  }

  @ParameterizedTest
  @EnumSource(names = "UNRELATED", mode = EnumSource.Mode.EXCLUDE)
  void aCallSeesTheWriteHoweverItFindsTheObject(Call call) {
    awaitServed(call, () -> callPlainly(call));

    assertThat(callOnceTold(call)).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"SHIPPED", "DELEGATED_WITH_NO_ARGUMENT"})
  void itThrowsIfTheWriterWaitsForIt(Call call) {
    awaitServed(call, () -> callPlainly(call));

    assertThatThrownBy(() -> callOnceTold(call, true))
        .hasRootCauseInstanceOf(UnshareableException.class)
        .hasMessageContaining("Only a block's tasks see");
  }

  @Test
  void anUnrelatedSectionIsStillShipped() {
    awaitServed(Call.UNRELATED, () -> callOnceTold(Call.UNRELATED));
  }

  private static void callPlainly(Call call) {
    caller.run(heap -> call.on(heap.root(call.name(), Show::new)));
  }

  private static int callOnceTold(Call call) {
    return callOnceTold(call, false);
  }

  private static int callOnceTold(Call call, boolean writerAwaitsIt) {
    return caller.call(
        heap -> {
          Show show = heap.root(call.name(), Show::new);
          AtomicBoolean isTold = new AtomicBoolean();
          FutureTask<Integer> result =
              new FutureTask<>(
                  () -> {
                    while (!isTold.get()) {
                      Thread.yield();
                    }
                    return call.on(show);
                  });
          Thread told = new Thread(result);
          told.start();
          synchronized (show.cart) {
            show.cart.seats = 1;
            isTold.set(true);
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
    long before = served();
    while (served() == before) {
      moveLockToHolder(call);
      attempt.run();
    }
  }

  private static void moveLockToHolder(Call call) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> heap.root(call.name(), Show::new).fetchLock());
    }
  }

  private static long served() {
    return holder.call(heap -> heap.statistics().callsServed());
  }
}
