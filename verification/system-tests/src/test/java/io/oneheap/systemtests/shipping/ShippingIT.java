package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.NodeStatistics;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Label;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each section gives the same on a hot shared object as it does on an unshared one. */
class ShippingIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  /** The first offer finds the lock cold, and a site learns one thing from each of the next. */
  private static final int OFFERS = 6;

  private static final int MAX_ROUNDS = 200;

  private static final Semaphore STAMPING = new Semaphore(0);

  private static TestNode holder;
  private static TestNode caller;

  /** On the caller, the store that is never shared. */
  private static Store plain;

  /** What the calls of one section came to. */
  private record Tally(int offered, int shipped) {}

  @BeforeAll
  static void startNodes() {
    holder = cluster.node();
    caller = cluster.node();
    holder.run(
        heap -> assertThat(List.of(Store.Coupon.STAFF, LocalSections.Fallback.ORDER)).hasSize(2));
    holder.run(heap -> keepMonitors());
    for (TestNode node : List.of(holder, caller)) {
      node.run(ShippingIT::registerLabel);
    }
  }

  private static void registerLabel(Heap heap) {
    Label.register(heap);
  }

  private static void keepMonitors() {
    Thread keeper =
        new Thread(
            () -> {
              synchronized (Store.class) {
                synchronized (Store.Size.LARGE) {
                  Await.sleep(Duration.ofDays(1));
                }
              }
            });
    keeper.setDaemon(true);
    keeper.start();
  }

  static Stream<String> shippable() {
    return casesIn(Sections.class);
  }

  static Stream<String> local() {
    return casesIn(LocalSections.class);
  }

  private static Stream<String> casesIn(Class<?> type) {
    return Arrays.stream(type.getDeclaredMethods())
        .filter(method -> method.getModifiers() == Modifier.STATIC)
        .map(Method::getName)
        .sorted();
  }

  @ParameterizedTest
  @MethodSource("shippable")
  void aSectionRunsOnTheHolder(String name) {
    // The holder initialises the section's classes only by using them itself.
    holder.run(heap -> outcomeOf(Sections.class.getDeclaredMethod(name, Store.class), new Store()));
    Tally tally = compare(Sections.class, name, caller);
    assertThat(tally.shipped()).as(caller.<String>call(heap -> takeCauses())).isPositive();
  }

  @ParameterizedTest
  @MethodSource("local")
  void aSectionIsSentBack(String name) throws NoSuchMethodException {
    caller.run(heap -> takeCauses());
    Tally tally = compare(LocalSections.class, name, caller);
    assertThat(tally.offered()).isEqualTo(OFFERS);
    assertThat(tally.shipped()).isZero();
    Method section = LocalSections.class.getDeclaredMethod(name, Store.class);
    assertThat(caller.<String>call(heap -> takeCauses()))
        .contains(section.getAnnotation(LocalSections.Cause.class).value());
  }

  /** Returns why this node's sections were last sent back, and forgets it. */
  static String takeCauses() throws ReflectiveOperationException {
    Field field =
        Class.forName("io.oneheap.runtime.monitors.HotLockAdvice").getDeclaredField("CAUSES");
    field.setAccessible(true);
    Map<?, ?> causes = (Map<?, ?>) field.get(null);
    String all = causes.values().toString();
    causes.clear();
    return all;
  }

  @Test
  void anImmutableSetKeepsItsCallersOrder() {
    assertThat(compare(ShippingIT.class, "printsAnImmutableSet", caller).shipped()).isZero();
  }

  static Object printsAnImmutableSet(Store store) {
    Set<String> items = Set.of("tea", "bun", "jam", "egg", "ham");
    synchronized (store) {
      store.nextId++;
      return items.toString();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"underAClassLock", "underAnExplicitLock"})
  void aSectionUnderAnUnsharedLockStaysWhereItsCallersReadsAreKnown(String name) {
    holder.run(heap -> heap.root(name, Store::new));
    caller.run(heap -> plain = new Store());
    for (int round = 0; round < OFFERS; round++) {
      moveLocksToHolder(name);
      List<Boolean> call =
          caller.call(heap -> callBoth(heap, heap.root(name, Store::new), ShippingIT.class, name));
      assertThat(call).containsOnly(false);
    }
  }

  static synchronized Object underAClassLock(Store store) {
    synchronized (store) {
      return store.nextId++;
    }
  }

  static Object underAnExplicitLock(Store store) {
    ReentrantLock unshared = new ReentrantLock();
    unshared.lock();
    try {
      synchronized (store) {
        return store.nextId++;
      }
    } finally {
      unshared.unlock();
    }
  }

  @Test
  void theTimeUnderALockNeverGoesBack() {
    long before = caller.call(heap -> heap.statistics().sectionsShipped());
    for (int round = 0; round < MAX_ROUNDS; round++) {
      moveLocksToHolder("clock");
      Pending<Void> slow = holder.start(heap -> stampSlowly(heap.root("clock", Store::new)));
      holder.run(heap -> STAMPING.acquire());
      assertThat(caller.<Long>call(heap -> sinceStamp(heap.root("clock", Store::new))))
          .isNotNegative();
      slow.get();
      if (caller.call(heap -> heap.statistics().sectionsShipped() > before)) {
        return;
      }
    }
    throw new AssertionError("The section was never shipped");
  }

  /** The caller's section arrives meanwhile, and waits. */
  private static void stampSlowly(Store store) {
    synchronized (store) {
      STAMPING.release();
      Await.sleep(Duration.ofMillis(100));
      store.nextId = System.currentTimeMillis();
    }
  }

  private static long sinceStamp(Store store) {
    synchronized (store) {
      return System.currentTimeMillis() - store.nextId;
    }
  }

  @Test
  void aSectionMayHandOutAConcurrentMapsKeys() {
    int size =
        caller.call(
            heap -> {
              Store store = heap.root("keys", Store::new);
              Set<String> keys;
              synchronized (store) {
                keys = store.counts.keySet();
              }
              store.counts.put("tea", 1);
              return keys.size();
            });
    assertThat(size).isOne();
  }

  @Test
  void aNodeInAnotherTimeZoneKeepsItsSections() {
    TestNode abroad = cluster.node("-Duser.timezone=Pacific/Chatham");
    abroad.run(ShippingIT::registerLabel);
    assertThat(compare(Sections.class, "idCounter", abroad).shipped()).isZero();
  }

  @Test
  void aNodeWithAnotherDisplayLanguageKeepsItsSections() {
    TestNode abroad = cluster.node("-Duser.language.display=fi");
    abroad.run(ShippingIT::registerLabel);
    assertThat(compare(Sections.class, "namesACountry", abroad).shipped()).isZero();
  }

  @Test
  void aSectionThatKeepsItsLockMovingIsReportedWithItsCause() {
    assertReported(
        "countLocally", "uses the static field " + Store.class.getName() + ".localCount");
  }

  @Test
  void aSectionThatIsNeverOfferedIsReportedWithItsCause() {
    assertReported("countInAMonitor", "runs inside a synchronized block on an unshared object");
  }

  /** Moves a lock to and fro, until the one entry for the section's call site has the cause. */
  private static void assertReported(String section, String cause) {
    List<String> reported = new ArrayList<>();
    Await.within(
        Duration.ofMinutes(1),
        () -> {
          moveLocksToHolder(section);
          reported.clear();
          reported.addAll(caller.<List<String>>call(heap -> callAndListHotLocks(heap, section)));
          return reported.stream().anyMatch(lock -> lock.endsWith(")"));
        });
    assertThat(reported).singleElement().asString().endsWith("(it " + cause + ")");
  }

  /** The second call finds the lock here, and makes no offer. */
  private static List<String> callAndListHotLocks(Heap heap, String section) throws Exception {
    for (int call = 0; call < 2; call++) {
      ShippingIT.class
          .getDeclaredMethod(section, Store.class)
          .invoke(null, heap.root(section, Store::new));
    }
    return heap.statistics().hotLocks().keySet().stream()
        .filter(lock -> lock.contains(section))
        .toList();
  }

  static void countInAMonitor(Store store) {
    synchronized (ShippingIT.class) {
      synchronized (store) {
        store.nextId++;
      }
    }
  }

  /** No other test may use it, since a section that keeps trapping is offered less often. */
  static void countLocally(Store store) {
    synchronized (store) {
      store.nextId++;
      Store.localCount++;
    }
  }

  /** A node hands back a lock that it uses only once, and an offer then finds no holder. */
  private static void moveLocksToHolder(String root) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> heap.root(root, Store::new).fetchLocks());
    }
  }

  private static Tally compare(Class<?> type, String name, TestNode node) {
    String root = name + " from " + node.process().pid();
    holder.run(heap -> heap.root(root, Store::new));
    node.run(heap -> plain = new Store());
    int offered = 0;
    int shipped = 0;
    for (int round = 0; round < MAX_ROUNDS; round++) {
      // On a slow machine the lock can go cold between two offers.
      if (offered >= OFFERS && (shipped > 0 || type != Sections.class || node != caller)) {
        break;
      }
      moveLocksToHolder(root);
      List<Boolean> call =
          node.call(heap -> callBoth(heap, heap.root(root, Store::new), type, name));
      offered += call.get(0) ? 1 : 0;
      shipped += call.get(1) ? 1 : 0;
    }
    node.run(heap -> assertThat(heap.root(root, Store::new).state()).isEqualTo(plain.state()));
    return new Tally(offered, shipped);
  }

  /** Returns whether the call left the node, and whether it ran elsewhere. */
  private static List<Boolean> callBoth(Heap heap, Store shared, Class<?> type, String name)
      throws ReflectiveOperationException {
    Method section = type.getDeclaredMethod(name, Store.class);
    Object expected = outcomeOf(section, plain);
    NodeStatistics before = heap.statistics();
    Object actual = outcomeOf(section, shared);
    NodeStatistics after = heap.statistics();
    assertThat(actual).isEqualTo(expected);
    boolean offered = after.callsSent() > before.callsSent();
    return List.of(offered, after.sectionsShipped() > before.sectionsShipped());
  }

  private static Object outcomeOf(Method section, Store store) throws IllegalAccessException {
    try {
      return section.invoke(null, store);
    } catch (InvocationTargetException e) {
      assertThat(e.getCause()).hasMessageStartingWith("even");
      return e.getCause().toString();
    }
  }
}
