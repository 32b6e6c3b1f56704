package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.Task;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each of the {@link Bodies} gives the same on a hot lock as on one that never leaves its node. */
class ShippedBodiesIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  private static final int ROUNDS = 6;
  private static final int MAX_ROUNDS = 200;

  private static TestNode holder;
  private static TestNode caller;

  // On the caller: one service for the hot coach, and one for the coach that stays here.
  private static Bodies shipping;
  private static Bodies inPlace;
  private static Settings settings;
  private static Object input;

  // On the holder.
  private static final Semaphore KEEPING = new Semaphore(0);
  private static final Semaphore LEAVING = new Semaphore(0);

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
    holder.run(heap -> heap.executor("closed"));
  }

  static Stream<String> cases() {
    return Arrays.stream(Bodies.class.getDeclaredMethods())
        .filter(method -> !method.isSynthetic())
        .filter(method -> List.of(method.getParameterTypes()).equals(List.of(Coach.class)))
        .map(Method::getName)
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aBodyGivesWhatItGivesInPlace(String name) throws NoSuchMethodException {
    Bodies.Stays stays = caseNamed(name).getAnnotation(Bodies.Stays.class);
    // The holder initialises the body's classes only by using them itself.
    holder.run(heap -> caseNamed(name).invoke(new Bodies(heap), coach(heap, "rehearsed " + name)));
    holder.run(heap -> heap.executor("closed"));
    caller.run(
        heap -> {
          shipping = new Bodies(heap);
          inPlace = new Bodies(heap);
          ShippingIT.takeCauses();
        });
    int shipped = 0;
    String causes = "";
    boolean isShown = false;
    // On a slow machine the lock can go cold between two offers.
    for (int round = 0; round < ROUNDS || (!isShown && round < MAX_ROUNDS); round++) {
      moveLocksToHolder(name);
      shipped += caller.<Integer>call(heap -> callBoth(heap, name));
      causes += caller.<String>call(heap -> ShippingIT.takeCauses());
      isShown = stays == null ? shipped > 1 : causes.length() > 2 * (round + 1);
    }

    caller.run(
        heap -> {
          assertThat(coach(heap, name).state()).isEqualTo(coach(heap, "local " + name).state());
          assertThat(shipping.state()).isEqualTo(inPlace.state());
          assertThat(coach(heap, name).reminded.reminders).isZero();
        });
    if (stays == null) {
      assertThat(shipped).as(causes).isGreaterThan(1);
    } else {
      assertThat(shipped).isZero();
      assertThat(causes).contains(stays.value());
    }
  }

  /** Returns how many sections were shipped. */
  private static int callBoth(Heap heap, String name) throws ReflectiveOperationException {
    long before = heap.statistics().sectionsShipped();
    Object expected = caseNamed(name).invoke(inPlace, coach(heap, "local " + name));
    assertThat(heap.statistics().sectionsShipped()).isEqualTo(before);
    assertThat(caseNamed(name).invoke(shipping, coach(heap, name))).isEqualTo(expected);
    return (int) (heap.statistics().sectionsShipped() - before);
  }

  @Test
  void aShutdownWaitsForATaskThatABodyHasSubmitted() {
    holder.run(heap -> remindAndShutDown(heap, "rehearsed reminder"));
    holder.run(heap -> heap.executor("reminders"));
    long before = shippedByCaller();
    for (int round = 0; shippedByCaller() < before + 2; round++) {
      assertThat(round).isLessThan(MAX_ROUNDS);
      moveLocksToHolder("reminder");
      assertThat(caller.<Integer>call(heap -> remindAndShutDown(heap, "reminder")))
          .isEqualTo(round + 1);
    }
  }

  private static long shippedByCaller() {
    return caller.call(heap -> heap.statistics().sectionsShipped());
  }

  @Test
  void otherNodesRunATaskThatWasDueSoonIfItsCallerHasStopped() {
    holder.run(heap -> remindAndStop(heap, "rehearsed stop"));
    holder.run(heap -> heap.executor("stopped"));
    long before = shippedByCaller();
    int rounds = 0;
    for (; shippedByCaller() == before; rounds++) {
      assertThat(rounds).isLessThan(MAX_ROUNDS);
      moveLocksToHolder("stop");
      caller.run(heap -> remindAndStop(heap, "stop"));
    }

    int tasks = rounds;
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> holder.call(heap -> coach(heap, "stop").reminded.reminders == tasks)))
        .isTrue();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static void remindAndStop(Heap heap, String name) {
    Coach coach = coach(heap, name);
    var later = heap.executor("stopped");
    heap.<Object>atomically(
        List.of(coach),
        () -> later.schedule(new Coach.Remind(coach.reminded), 500, TimeUnit.MILLISECONDS));
    later.shutdownNow();
  }

  record RemindSlowly(Coach.Basket basket) implements Runnable {
    @Override
    public void run() {
      LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
      new Coach.Remind(basket).run();
    }
  }

  private static int remindAndShutDown(Heap heap, String name) throws InterruptedException {
    Coach coach = coach(heap, name);
    var later = heap.executor("reminders");
    heap.atomically(List.of(coach), () -> later.execute(new RemindSlowly(coach.reminded)));
    later.shutdown();
    assertThat(later.awaitTermination(1, TimeUnit.MINUTES)).isTrue();
    return heap.snapshot(() -> coach.reminded.reminders);
  }

  @Test
  void aBodyNeverUsesTheExecutorOfAnotherNamespace() {
    TestNode freight = cluster.node("-Doneheap.node.namespace=freight");
    String name = "freight::train";
    freight.run(heap -> new Bodies(heap).holdsAndSchedules(coach(heap, "train")));
    String causes = "";
    for (int round = 0; !causes.contains("has not asked for"); round++) {
      assertThat(round).isLessThan(MAX_ROUNDS);
      for (int use = 0; use < 3; use++) {
        freight.run(heap -> coach(heap, "train").fetchLocks());
      }
      long before = caller.call(heap -> heap.statistics().sectionsShipped());
      caller.run(heap -> new Bodies(heap).holdsAndSchedules(coach(heap, name)));

      assertThat(caller.<Long>call(heap -> heap.statistics().sectionsShipped())).isEqualTo(before);
      causes = caller.call(heap -> ShippingIT.takeCauses());
    }
  }

  static final class Office {
    int sold;

    synchronized void sell() {
      sold++;
    }

    @Delegated
    synchronized void sellByDelegation() {
      sold++;
    }
  }

  /** The holder of the hot lock cannot wait for a name's lock, and must not go without. */
  @ParameterizedTest
  @ValueSource(strings = {"block", "body", "delegated"})
  void whatNeedsTheLockOfANameStaysInPlace(String way) {
    String name = "office " + way;
    holder.run(heap -> book(heap, name, way));
    caller.run(heap -> ShippingIT.takeCauses());
    long before = shippedByCaller();
    String causes = "";
    for (int round = 0; !causes.contains("lock of a service"); round++) {
      assertThat(round).as(causes).isLessThan(MAX_ROUNDS);
      moveLocksToHolder(name);
      holder.run(heap -> storedOffice(heap, name).sell());
      caller.run(heap -> book(heap, name, way));

      assertThat(shippedByCaller()).isEqualTo(before);
      causes += caller.<String>call(heap -> ShippingIT.takeCauses());
    }
  }

  private static Office storedOffice(Heap heap, String name) {
    Office own = new Office();
    Heap.shareMonitors(name, own);
    return heap.root("stored " + name, () -> own);
  }

  private static void book(Heap heap, String name, String way) {
    Coach coach = coach(heap, name);
    Office office = storedOffice(heap, name);
    switch (way) {
      case "body" -> heap.atomically(List.of(coach), () -> office.sell());
      case "block" -> {
        synchronized (coach) {
          office.sell();
        }
      }
      default -> {
        synchronized (coach) {
          office.sellByDelegation();
        }
      }
    }
  }

  /** One node's own. */
  static final class Settings {
    int version;
  }

  /** A field and then a basket change while the body waits on the holder, and would read both. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBodyNeverSeesAnOldFieldBesideLaterWork(boolean byReflection) {
    String name = "settings " + byReflection;
    holder.run(heap -> readBoth(heap, coach(heap, name), new Settings()));
    String causes = "";
    for (int round = 0; !causes.contains("has just changed"); round++) {
      assertThat(round).isLessThan(MAX_ROUNDS);
      caller.run(heap -> settings = new Settings());
      caller.run(heap -> setVersion(coach(heap, name), 0, false));
      String read =
          whileOfferWaits(
              name,
              heap -> readBoth(heap, coach(heap, name), settings),
              heap -> setVersion(coach(heap, name), 1, byReflection));

      assertThat(read).isEqualTo("1 and 1");
      causes = caller.call(heap -> ShippingIT.takeCauses());
    }
  }

  /** One thread of the caller does something while another's body waits for the holder's lock. */
  private static <T> T whileOfferWaits(String name, Task<T> body, Task.Action meanwhile) {
    moveLocksToHolder(name);
    Pending<Void> keeper = holder.start(heap -> keepLock(coach(heap, name)));
    holder.run(heap -> KEEPING.acquire());
    long sent = caller.call(heap -> heap.statistics().callsSent());
    Pending<T> result = caller.submit(body);
    // After a trap, a site may skip some offers.
    Await.within(
        Duration.ofSeconds(1), () -> caller.call(heap -> heap.statistics().callsSent() > sent));
    caller.run(meanwhile);
    holder.run(heap -> LEAVING.release());
    keeper.get();
    return result.get();
  }

  static final class Ticket {
    final int seat = 1;
  }

  @ParameterizedTest
  @ValueSource(strings = {"mutable", "immutable", "record"})
  void aBodyKnowsAnInputThatAnotherThreadHasSharedMeanwhile(String kind) {
    holder.run(heap -> isInBasket(heap, coach(heap, kind), newInput(kind)));
    String causes = "";
    for (int round = 0; !causes.matches(".*(has just|with ==).*"); round++) {
      assertThat(round).isLessThan(MAX_ROUNDS);
      caller.run(heap -> input = newInput(kind));
      boolean isFound =
          whileOfferWaits(
              kind,
              heap -> isInBasket(heap, coach(heap, kind), input),
              heap -> putInBasket(coach(heap, kind).basket));

      assertThat(isFound).isTrue();
      causes = caller.call(heap -> ShippingIT.takeCauses());
    }
  }

  private static Object newInput(String kind) {
    return switch (kind) {
      case "mutable" -> new Settings();
      case "immutable" -> new Ticket();
      default -> new Coach.Hold("Ada", 1);
    };
  }

  private static boolean isInBasket(Heap heap, Coach coach, Object item) {
    return heap.atomically(
        List.of(coach),
        () -> {
          synchronized (coach.basket) {
            List<Object> items = coach.basket.items;
            return item instanceof Record
                ? items.stream().anyMatch(each -> each == item)
                : items.contains(item);
          }
        });
  }

  private static void putInBasket(Coach.Basket basket) {
    synchronized (basket) {
      basket.items.add(input);
      Coach.localCount++;
    }
  }

  private static String readBoth(Heap heap, Coach coach, Settings own) {
    return heap.atomically(
        List.of(coach),
        () -> {
          coach.taken++;
          synchronized (coach.basket) {
            return own.version + " and " + coach.basket.step;
          }
        });
  }

  private static void setVersion(Coach coach, int version, boolean byReflection)
      throws ReflectiveOperationException {
    if (byReflection) {
      Settings.class.getDeclaredField("version").setInt(settings, version);
    } else {
      settings.version = version;
    }
    synchronized (coach.basket) {
      coach.basket.step = version;
      Coach.localCount++;
    }
  }

  private static void keepLock(Coach coach) throws InterruptedException {
    synchronized (coach) {
      KEEPING.release();
      LEAVING.acquire();
    }
  }

  /** Only the caller has this executor. */
  record Sell(Coach coach, boolean isSoldOut) implements Runnable {
    @Override
    public void run() {
      synchronized (coach) {
        coach.take("task");
        if (isSoldOut) {
          throw new Coach.SoldOut("no seats");
        }
      }
    }
  }

  @Test
  void aTaskRunsOnTheHolderOfItsLockOrSavesOnlyItsFailure() {
    holder.run(heap -> heap.executor("bodies").submit(new Sell(coach(heap, "sold"), false)).get());
    int[] shipped = new int[2];
    int rounds = 0;
    for (; shipped[0] < 2 || shipped[1] < 2; rounds++) {
      assertThat(rounds).isLessThan(MAX_ROUNDS);
      moveLocksToHolder("sold");
      boolean isSoldOut = rounds % 2 == 1;
      shipped[rounds % 2] += caller.<Integer>call(heap -> sell(heap, isSoldOut));
    }

    assertThat(caller.<Integer>call(heap -> heap.snapshot(() -> coach(heap, "sold").taken)))
        .isEqualTo(1 + (rounds + 1) / 2);
  }

  private static int sell(Heap heap, boolean isSoldOut) throws Exception {
    long before = heap.statistics().sectionsShipped();
    Future<?> sale = heap.executor("sales").submit(new Sell(coach(heap, "sold"), isSoldOut));
    if (isSoldOut) {
      assertThatThrownBy(sale::get).hasCauseInstanceOf(Coach.SoldOut.class);
    } else {
      sale.get();
    }
    return (int) (heap.statistics().sectionsShipped() - before);
  }

  @Test
  void aBodyThatKeepsItsLockMovingIsReportedWhereItWasWritten() {
    String place = ShippedBodiesIT.class.getName() + ".countLocally:";
    assertThat(
            Await.value(
                Duration.ofMinutes(1),
                () -> {
                  moveLocksToHolder("reported");
                  return caller.<List<String>>call(ShippedBodiesIT::countLocally).stream()
                      .filter(lock -> lock.contains(place) && lock.endsWith(")"))
                      .findAny();
                }))
        .get()
        .asString()
        .endsWith("(it uses the static field " + Coach.class.getName() + ".localCount)");
  }

  private static List<String> countLocally(Heap heap) {
    Coach coach = coach(heap, "reported");
    for (int call = 0; call < 2; call++) { // The second finds the lock here.
      coach.change(heap, () -> coach.taken += ++Coach.localCount);
    }
    return List.copyOf(heap.statistics().hotLocks().keySet());
  }

  private static Method caseNamed(String name) throws NoSuchMethodException {
    return Bodies.class.getDeclaredMethod(name, Coach.class);
  }

  private static Coach coach(Heap heap, String name) {
    return heap.root(name, Coach::new);
  }

  /** A node hands back a lock that it uses only once, and an offer then finds no holder. */
  private static void moveLocksToHolder(String name) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> coach(heap, name).fetchLocks());
    }
  }
}
