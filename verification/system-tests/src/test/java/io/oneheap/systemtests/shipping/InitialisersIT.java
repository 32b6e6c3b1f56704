package io.oneheap.systemtests.shipping;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Delegated;
import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Outsider;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holder of a lock starts no static initialiser for another node's call, and awaits none. */
public class InitialisersIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster();

  /** The classes that this node has initialised. */
  private static final Set<String> INITIALISED = ConcurrentHashMap.newKeySet();

  private static final CountDownLatch BEGUN = new CountDownLatch(1);
  private static final CountDownLatch GO_ON = new CountDownLatch(1);
  private static final int ROUNDS = 4;

  private static TestNode holder;
  private static TestNode caller;

  static final class Shop {
    static final Function<String, Integer> PRICE = Prices::of;
    static int localCount;

    long sold;
    Object latest = "";

    synchronized void fetchLock() {
      localCount++;
    }

    @Delegated
    synchronized long where() {
      return ProcessHandle.current().pid();
    }

    @Delegated
    synchronized void sellMarked() {
      sold += ProcessHandle.current().pid() > 0 ? ++InMarked.calls : 0;
    }

    @Delegated
    synchronized long reflect(String way) throws Exception {
      Detours.use(way);
      return where();
    }

    @Delegated
    synchronized void add(Set<String> sorted) {
      sorted.add("item " + sorted.size());
    }

    @Delegated
    synchronized int charge() {
      return Fees.EACH;
    }
  }

  public static boolean note(String name) {
    return INITIALISED.add(name);
  }

  static final class Own {
    static {
      note("own");
    }

    static void sell(Shop shop) {
      synchronized (shop) {
        shop.sold++;
      }
    }
  }

  static final class Plain {
    static void sell(Shop shop) {
      synchronized (shop) {
        shop.sold++;
      }
    }
  }

  enum Constant {
    ONLY;

    static {
      note("constant");
    }
  }

  enum Input {
    ONLY;

    static {
      note("input");
    }
  }

  enum Listed {
    ONLY;

    static {
      note("listed");
    }
  }

  static final class Stored {
    static {
      note("stored");
    }
  }

  interface Inherited {
    boolean NOTED = note("inherited");

    default int one() {
      return 1;
    }
  }

  interface Functional {
    boolean NOTED = note("lambda");

    int get();

    default int twice() {
      return 2 * get();
    }
  }

  enum Referred {
    ONLY;

    static {
      note("referred");
    }
  }

  static final class Prices {
    static {
      note("constant reference");
    }

    static Integer of(String item) {
      return item.length();
    }
  }

  static final class Ranks {
    static {
      note("comparator");
    }

    static Integer of(String item) {
      return item.hashCode();
    }
  }

  static final class Heir implements Inherited {}

  static final class InMarked {
    static int calls;

    static {
      note("marked");
    }
  }

  static final class Fees {
    static final int EACH = readTariff();

    private static int readTariff() {
      synchronized (Heap.connect().root("tariff", Shop::new)) {
        return 3;
      }
    }
  }

  /** On the holder, its initialiser waits for the test. */
  static final class Slow {
    static {
      if (Boolean.getBoolean("slow")) {
        BEGUN.countDown();
        Await.within(Duration.ofMinutes(2), () -> GO_ON.getCount() == 0);
      }
    }

    static void sell(Shop shop) {
      synchronized (shop) {
        shop.sold++;
      }
    }
  }

  @BeforeAll
  static void startNodes() {
    holder = cluster.node("-Dslow=true");
    caller = cluster.node();
  }

  private static void use(Shop shop, String what) {
    switch (what) {
      case "own" -> Own.sell(shop);
      case "plain" -> Plain.sell(shop);
      case "slow" -> Slow.sell(shop);
      case "marked" -> shop.sellMarked();
      default -> useInBlock(shop, what);
    }
  }

  private static void useInBlock(Shop shop, String what) {
    Object input = what.equals("input") ? Input.ONLY : what;
    if (what.equals("stored") && !(shop.latest instanceof Stored)) {
      synchronized (shop) {
        Shop.localCount++;
        shop.latest = new Stored();
      }
      return;
    }
    synchronized (shop) {
      shop.sold +=
          switch (input.toString()) {
            case "constant" -> Constant.ONLY.ordinal();
            case "listed" -> EnumSet.allOf(Listed.class).size();
            case "stored" -> shop.latest == null ? 0 : 1;
            case "inherited" -> new Heir().one();
            case "lambda" -> ((Functional) () -> 1).twice();
            case "referred" -> Optional.of(Referred.class).map(EnumSet::allOf).orElseThrow().size();
            case "constant reference" -> Shop.PRICE.apply("tea");
            case "outside" -> new Outsider().getMessage().length();
            default -> 1;
          };
    }
  }

  /** Has the caller use something on a lock that the holder has, until it is told a cause. */
  private static void offerUntil(String what, String cause) {
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  offer(what);
                  return caller.<String>call(heap -> ShippingIT.takeCauses()).contains(cause);
                }))
        .isTrue();
  }

  private static void offer(String what) {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> heap.root(what, Shop::new).fetchLock());
    }
    caller.run(heap -> use(heap.root(what, Shop::new), what));
  }

  private static List<String> initialisedOn(TestNode node) {
    return node.call(heap -> new ArrayList<>(INITIALISED));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "own",
        "constant",
        "input",
        "listed",
        "stored",
        "inherited",
        "lambda",
        "referred",
        "constant reference",
        "outside"
      })
  void aSectionThatNeedsANewClassRunsInPlace(String what) {
    offerUntil(what, "the holder has not initialised");
    assertThat(initialisedOn(caller)).contains(what);
    assertThat(initialisedOn(holder)).doesNotContain(what);
    holder.run(heap -> use(new Shop(), what)); // The try has not broken the class there.
  }

  @Test
  void aClassWithNoInitialiserIsNoObstacle() {
    long before = caller.call(heap -> heap.statistics().sectionsShipped());
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  offer("plain");
                  return caller.call(heap -> heap.statistics().sectionsShipped() > before);
                }))
        .isTrue();
  }

  @Test
  void theHolderDoesNotWaitForAnInitialiserOfItsOwnThread() {
    Pending<Void> initialising = holder.start(heap -> Slow.sell(new Shop()));
    holder.run(heap -> BEGUN.await());
    offerUntil("slow", "Slow, which the holder has not initialised");
    holder.run(heap -> GO_ON.countDown());
    initialising.get();
  }

  @Test
  void aDelegatedCallThatNeedsANewClassRunsInPlace() {
    for (int round = 0; round < ROUNDS; round++) {
      delegate("marked");
      caller.run(heap -> use(heap.root("marked", Shop::new), "marked"));
    }
    assertThat(caller.<Integer>call(heap -> InMarked.calls)).isEqualTo(ROUNDS);
    assertThat(initialisedOn(holder)).doesNotContain("marked");
  }

  @Test
  void anInitialiserInADelegatedBodyMayTakeAnotherLock() {
    assertThat(caller.<Integer>call(heap -> heap.root("fees", Shop::new).charge())).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "name",
        "field",
        "method",
        "constructor",
        "handle",
        "allocation",
        "serialization",
        "proxy",
        "library"
      })
  void aDelegatedCallInitialisesNoClassOnTheHolderByADetour(String way) {
    for (int round = 0; round < ROUNDS; round++) {
      delegate(way);
      caller.run(heap -> heap.root(way, Shop::new).reflect(way));
    }
    assertThat(initialisedOn(caller)).contains(way);
    assertThat(initialisedOn(holder)).doesNotContain(way);
    holder.run(heap -> Detours.use(way)); // The try has not broken the class there.
  }

  @Test
  void norThroughAStoredComparator() {
    holder.run(
        heap -> heap.root("sorted", () -> new TreeSet<String>(Comparator.comparing(Ranks::of))));
    caller.run(heap -> heap.root("sorted", TreeSet<String>::new));
    for (int round = 0; round < ROUNDS; round++) {
      delegate("sorting");
      caller.run(
          heap -> heap.root("sorting", Shop::new).add(heap.root("sorted", TreeSet<String>::new)));
    }
    assertThat(initialisedOn(caller)).contains("comparator");
    assertThat(initialisedOn(holder)).doesNotContain("comparator");
  }

  @Test
  void anInitialiserInsideALibrarysThrowsWhereItWouldWaitForTheCallsLock() {
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  delegate("nested");
                  caller.run(heap -> heap.root("nested", Shop::new).reflect("nested"));
                  return initialisedOn(holder).stream()
                      .anyMatch(note -> note.contains("wait for ever"));
                }))
        .isTrue();
  }

  /** Returns once the caller's calls on that shop go to the holder. */
  private static void delegate(String name) {
    long holderPid = holder.process().pid();
    assertThat(
            Await.within(
                Duration.ofMinutes(1),
                () -> {
                  for (int use = 0; use < 3; use++) {
                    holder.run(heap -> heap.root(name, Shop::new).fetchLock());
                  }
                  // A node that has made nine calls in a row would get the lock instead.
                  holder.run(heap -> heap.root(name, Shop::new).where());
                  return caller.call(heap -> heap.root(name, Shop::new).where() == holderPid);
                }))
        .isTrue();
  }
}
