package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.Release;
import io.oneheap.systemtests.harness.Homes;
import io.oneheap.systemtests.harness.OtherRelease;
import io.oneheap.systemtests.harness.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * A thread changes or shares an unshared object while a section that was given it may still run.
 */
class ChangedInputsIT {
  private static final int MAX_ROUNDS = 200;

  @TempDir static Path installed;

  // On the holder.
  private static final Semaphore KEEPING = new Semaphore(0);
  private static final Semaphore LEAVING = new Semaphore(0);

  // On the caller.
  private static Settings settings = new Settings();
  private static Object input;

  static final class Settings {
    int version;
  }

  static final class Ticket {
    final int seat = 1;
  }

  @Nested
  class AfterItsCallHasThrown {
    @RegisterExtension final TestCluster cluster = Homes.cluster();

    /** Another stripe's outage ends the caller's wait, and leaves the section all that it needs. */
    @Test
    void aSectionNeverSeesAnOldFieldBesideLaterWork() {
      TestNode holder = cluster.node();
      TestNode caller = cluster.node("-Doneheap.timeout=200ms");
      holder.run(heap -> noteBoth(coach(heap)));
      for (int round = 0; shipped(caller) == 0; round++) {
        assertThat(round).isLessThan(MAX_ROUNDS);
        fetchLock(holder);
        caller.run(heap -> noteBoth(coach(heap)));
      }
      cluster.servers().active(Homes.STRIPES - 1).kill();

      boolean isUnknown = false;
      for (int round = 0; !isUnknown; round++) {
        assertThat(round).isLessThan(MAX_ROUNDS);
        Pending<Void> keeper = keepLock(holder);
        Pending<Boolean> call = caller.submit(heap -> hasUnknownOutcome(coach(heap)));
        isUnknown = Await.within(Duration.ofMillis(700), call::isDone) && call.get();
        if (isUnknown) {
          caller.start(heap -> onNewThread(() -> raiseVersion(coach(heap)))).get();
        }
        holder.run(heap -> LEAVING.release());
        keeper.get();
        call.get();
      }

      assertThat(holder.<Object>call(heap -> latest(coach(heap)))).isIn("0 and 0", "1 and 1");
    }
  }

  @Nested
  class DuringAnUpgrade {
    @RegisterExtension final TestCluster cluster = new TestCluster(ChangedInputsIT::atSecondLevel);

    @Test
    void aSectionKnowsAnInputThatAnotherThreadHasShared() {
      TestNode holder = cluster.node();
      TestNode caller = cluster.node();
      holder.run(heap -> isInBasket(coach(heap), new Ticket()));
      for (int round = 0; shipped(caller) < 2; round++) {
        assertThat(round).isLessThan(MAX_ROUNDS);
        fetchLock(holder);
        caller.run(heap -> isInBasket(coach(heap), new Ticket()));
      }

      caller.run(heap -> input = new Ticket());
      Pending<Void> keeper = keepLock(holder);
      long sent = caller.call(heap -> heap.statistics().callsSent());
      Pending<Boolean> isFound = caller.submit(heap -> isInBasket(coach(heap), input));
      assertThat(
              Await.within(
                  Duration.ofMinutes(1),
                  () -> caller.call(heap -> heap.statistics().callsSent() > sent)))
          .isTrue();
      caller.run(heap -> putInBasket(coach(heap).basket));
      holder.run(heap -> LEAVING.release());
      keeper.get();

      assertThat(isFound.get()).isTrue();
    }
  }

  private static ClusterSpec atSecondLevel(ClusterSpec spec) {
    OtherRelease.install(installed, "0.2.0", Release.SECOND_LEVEL);
    return spec.withJvm(spec.jvm().plusOptions(OtherRelease.optionFor(installed)));
  }

  private static Coach coach(Heap heap) {
    return Homes.on(heap, 0, "coach", Coach::new);
  }

  private static long shipped(TestNode node) {
    return node.call(heap -> heap.statistics().sectionsShipped());
  }

  private static void fetchLock(TestNode node) {
    for (int use = 0; use < 3; use++) {
      node.run(heap -> coach(heap).fetchLocks());
    }
  }

  /** The node keeps the coach's lock until {@link #LEAVING}. */
  private static Pending<Void> keepLock(TestNode node) {
    fetchLock(node);
    Pending<Void> keeper =
        node.start(
            heap -> {
              synchronized (coach(heap)) {
                KEEPING.release();
                LEAVING.acquire();
              }
            });
    node.run(heap -> KEEPING.acquire());
    return keeper;
  }

  private static void onNewThread(Runnable work) throws InterruptedException {
    Thread thread = new Thread(work);
    thread.start();
    thread.join();
  }

  private static void noteBoth(Coach coach) {
    Settings own = settings;
    synchronized (coach) {
      coach.taken++;
      synchronized (coach.basket) {
        coach.latest = own.version + " and " + coach.basket.step;
      }
    }
  }

  private static boolean hasUnknownOutcome(Coach coach) {
    try {
      noteBoth(coach);
      return false;
    } catch (OutcomeUnknownException e) {
      return true;
    }
  }

  private static void raiseVersion(Coach coach) {
    settings.version++;
    synchronized (coach.basket) {
      coach.basket.step++;
      Coach.localCount++;
    }
  }

  private static Object latest(Coach coach) {
    synchronized (coach) {
      Coach.localCount++;
      return coach.latest;
    }
  }

  private static boolean isInBasket(Coach coach, Object item) {
    synchronized (coach) {
      coach.taken++;
      synchronized (coach.basket) {
        return coach.basket.items.contains(item);
      }
    }
  }

  private static void putInBasket(Coach.Basket basket) {
    synchronized (basket) {
      basket.items.add(input);
      Coach.localCount++;
    }
  }
}
