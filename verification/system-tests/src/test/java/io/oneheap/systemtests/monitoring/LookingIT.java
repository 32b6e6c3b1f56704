package io.oneheap.systemtests.monitoring;

import static io.oneheap.systemtests.monitoring.Operator.list;
import static io.oneheap.systemtests.monitoring.Operator.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.gson.Gson;
import com.google.gson.JsonObject;
import io.oneheap.NodeStatistics;
import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Browser.Entry;
import io.oneheap.admin.inspect.Browser.Reference;
import io.oneheap.admin.inspect.Browser.Value;
import io.oneheap.admin.inspect.LockSurvey;
import io.oneheap.admin.inspect.Nodes;
import io.oneheap.admin.inspect.Usage;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.protocol.net.Address;
import io.oneheap.systemtests.harness.Program.Outcome;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands that show nodes, objects and locks. */
class LookingIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static Operator operator;
  private static TestNode a;
  private static TestNode b;

  @BeforeAll
  static void start() {
    operator = new Operator(CLUSTER.servers());
    a = CLUSTER.node("-Doneheap.node.name=alpha");
    b = CLUSTER.node("-Doneheap.node.name=beta");
  }

  /** A test that fails must leave no holder behind, to take the next one's permit. */
  @AfterEach
  void letHoldersGo() {
    a.run(heap -> Depot.GO_ON.release(Depot.GO_ON.getQueueLength()));
  }

  @Test
  void oneCommandGivesALocksHolderAndWaiters() {
    Pending<Void> holding = a.start(heap -> Depot.named(heap, "yard").keep(Depot.HOSTILE));
    operator.await(seen -> seen.out().contains("held"), "locks", "yard");
    long heldAtNanos = System.nanoTime();
    Pending<Void> waiting = b.start(heap -> Depot.named(heap, "yard").visit("guest"));
    Outcome plain = operator.await(seen -> seen.out().contains("awaited"), "locks", "yard");
    long heldMillis = (System.nanoTime() - heldAtNanos) / 1_000_000;

    JsonObject lock = list(operator.json("locks", "yard"), "locks").get(0);
    assertThat(text(lock, "lock.owner")).isEqualTo(Depot.class.getName());
    JsonObject holder = list(lock, "holders").get(0);
    assertThat(text(holder, "node.name")).isEqualTo("alpha");
    assertThat(text(holder, "thread")).isEqualTo(Depot.HOSTILE);
    assertThat(holder.get("stack").toString()).contains("Depot.keep");
    assertThat(holder.get("ageMillis").getAsLong()).isGreaterThanOrEqualTo(heldMillis);
    JsonObject waiter = list(lock, "waiters").get(0);
    assertThat(text(waiter, "node.name") + " " + text(waiter, "thread")).isEqualTo("beta guest");
    assertThat(waiter.getAsJsonArray("stack").get(0).getAsString()).contains("Depot.visit");
    assertThat(plain.exitCode()).isZero();
    assertThat(plain.out()).contains("\\u001b[2J\\u000a\\u009b\\u202e").doesNotContain("\u001b");

    a.run(heap -> Depot.GO_ON.release());
    holding.get();
    waiting.get();
    JsonObject idle = list(operator.json("locks", "yard"), "locks").get(0);
    assertThat(idle.get("holders").toString() + idle.get("waiters")).isEqualTo("[][]");
  }

  @Test
  void aThreadWhoseCallIsAtTheHolderIsTheWaiter() throws IOException {
    Pending<Void> holding = a.start(heap -> Depot.named(heap, "shed").keep("keeper"));
    operator.await(seen -> seen.out().contains("held"), "locks", "shed");
    Pending<Void> calling =
        b.start(
            heap -> {
              Thread.currentThread().setName("courier");
              Depot.named(heap, "shed").deliver();
            });
    // The stripe declines the call after 3 s, and a command may take that long to start.
    assertThat(firstWaitersOf("shed"))
        .singleElement()
        .matches(waiter -> waiter.thread().equals("courier"))
        .matches(waiter -> waiter.stack().get(0).contains("Depot.deliver"));
    Outcome first = operator.await(seen -> seen.out().contains("awaited"), "locks", "shed");
    assertThat(first.out())
        .containsPattern("awaited .* by \"courier\" #\\d+ on beta .*\\R.*Depot.deliver")
        .doesNotContain("delegated calls");

    a.run(heap -> Depot.GO_ON.release());
    holding.get();
    calling.get();
    assertThat(operator.run("locks", "shed").out()).doesNotContain("awaited");
  }

  @Test
  void aDeadlockAcrossNodesIsReported_andAFrozenNodeHangsNothing() throws IOException {
    TestNode doomed = CLUSTER.node("-Doneheap.node.name=doomed");
    Pending<Void> first =
        a.start(heap -> Depot.named(heap, "siding").monitorThenLock(heap.lock("points")));
    operator.await(seen -> seen.out().contains("held"), "locks", "siding");
    doomed.start(heap -> Depot.named(heap, "siding").lockThenMonitor(heap.lock("points")));
    Outcome chain = operator.await(seen -> seen.out().contains("awaited"), "locks");
    assertThat(chain.exitCode()).isZero();

    a.run(heap -> Depot.GO_ON.release());
    Outcome found = operator.await(seen -> seen.exitCode() == 3, "locks", "--json");
    var cycles = Operator.parse(found).getAsJsonArray("deadlocks");
    assertThat(cycles).hasSize(1);
    assertThat(cycles.get(0).getAsJsonArray())
        .map(step -> text(step, "waiter.node.name") + ": " + text(step, "lock.owner"))
        .containsExactlyInAnyOrder("alpha: a named lock", "doomed: " + Depot.class.getName());
    assertThat(operator.run("locks", "--name", "points").out())
        .contains("named \"points\"", "DEADLOCK")
        .containsPattern("\"lock first\" #\\d+ on doomed");

    try (Actives actives = actives()) {
      doomed.process().freeze();
      assertThat(Nodes.ask(actives, true, Duration.ofMillis(500)).all())
          .anyMatch(node -> node.name().equals("doomed") && node.report() == null);
    }
    // A command takes time to start, so the frozen node's lease may have ended by then.
    Outcome partial = operator.run("locks");
    assertThat(partial.exitCode()).isEqualTo(partial.out().contains("seen on doomed") ? 1 : 0);
    first.get();
    assertThat(list(operator.json("nodes"), "nodes"))
        .map(node -> text(node, "name") + " " + text(node, "state"))
        .contains("alpha live")
        .noneMatch(node -> node.startsWith("doomed"));
    doomed.process().kill();
  }

  @Test
  void aLongWaitIsLoggedOnceWithItsHolderOnAnyNode_andIsTimed() {
    double secondsBefore = b.call(heap -> heap.statistics().lockWaits().seconds());
    Pending<Void> holding = a.start(heap -> Depot.named(heap, "halt").keep(Depot.HOSTILE));
    operator.await(seen -> seen.out().contains("held"), "locks", "halt");
    Pending<Void> near = a.start(heap -> Depot.named(heap, "halt").visit("near"));
    Pending<Void> far = b.start(heap -> Depot.named(heap, "halt").visit("far"));

    String id = text(operator.json("object", "halt"), "id");
    String entry =
        "\"%s\" has waited [0-9.]+ s for the lock of \\S+Depot .*%s\\R.*Depot.visit.*\\R(?: +at .*\\R)*"
            + "  %s has the lock, where \"\\?\\[2J\\?{3}\".* has held it for [0-9.]+ s\\R"
            + "(?: +at .*\\R)*.*Depot.keep";
    awaitLog(a, entry.formatted("near", id, "This node"));
    awaitLog(b, entry.formatted("far", id, "The node alpha"));

    a.run(heap -> Depot.GO_ON.release());
    List.of(holding, near, far).forEach(Pending::get);
    assertThat(logOf(b)).containsOnlyOnce("\"far\" has waited");
    double seconds = b.call(heap -> heap.statistics().lockWaits().seconds());
    assertThat(seconds - secondsBefore).isGreaterThanOrEqualTo(1);
  }

  @Test
  void onlyCallsThatWaitAreTimed_eachUnderItsCause() {
    a.run(heap -> heap.root("timed", () -> new long[][] {new long[100_000]}));
    b.run(
        heap -> {
          long[][] shared = heap.root("timed", () -> new long[0][]);
          NodeStatistics cold = heap.statistics();
          assertThat(shared[0][0]).isZero();
          assertThat(heap.statistics().fetchWaits().count())
              .isGreaterThan(cold.fetchWaits().count());
          assertThat(heap.statistics().saveWaits()).isEqualTo(cold.saveWaits());

          List<Lock> locks = List.of(heap.lock("timed"));
          heap.atomically(locks, () -> shared[0][0]++);
          NodeStatistics warm = heap.statistics();
          for (int i = 0; i < 10; i++) {
            heap.atomically(locks, () -> shared[0][0]++);
          }
          assertThat(heap.statistics().saveWaits().count())
              .isEqualTo(warm.saveWaits().count() + 10);
          assertThat(heap.statistics().lockWaits().count() - warm.lockWaits().count())
              .isEqualTo(heap.statistics().grants() - warm.grants());
        });
  }

  private static void awaitLog(TestNode node, String pattern) {
    Await.within(Operator.PATIENCE, () -> Pattern.compile(pattern).matcher(logOf(node)).find());
    assertThat(logOf(node)).containsPattern(pattern);
  }

  private static String logOf(TestNode node) {
    return contentOf(node.process().log().toFile());
  }

  @Test
  void anExplicitLockIsFoundByItsOwnObject() {
    Pending<Void> holding =
        a.start(
            heap -> {
              Lock gate = heap.root("gate", ReentrantLock::new);
              gate.lock();
              Depot.GO_ON.acquire();
              gate.unlock();
            });
    operator.await(seen -> seen.out().contains("held to write"), "locks", "gate");
    a.run(heap -> Depot.GO_ON.release());
    holding.get();
  }

  @Test
  void objectsShowTheirClassesFieldsAndValues() {
    a.run(heap -> heap.root("train", Depot.Train::new));
    assertThat(operator.run("roots").succeeded().out())
        .contains("train = " + Depot.Train.class.getName() + " @");

    String shown = operator.run("object", "train").succeeded().out();
    assertThat(shown.lines().map(String::strip))
        .hasSize(9)
        .contains("seats = 40", "sold = 0", "home = null", "day = java.time.DayOfWeek(\"FRIDAY\")")
        .contains("built = java.time.LocalDate(\"2020-02-29\")");
    List<JsonObject> fields = list(operator.json("object", "train"), "entries");
    assertThat(text(field(fields, "note"), "value")).isEqualTo(Depot.HOSTILE);

    String axles = text(field(fields, "axles"), "value.id");
    assertThat(operator.run("object", axles, "--limit", "1").succeeded().out().lines())
        .containsExactly("short[] " + axles, "  0 = -1", "  ... and 1 more. See --limit.");
    assertThat(operator.run("object", "no such root").exitCode()).isEqualTo(1);
    assertThat(operator.run("object", "train", "--limit", "0").exitCode()).isEqualTo(2);
  }

  /** The browser knows how nodes lay out each collection, and this keeps the two in step. */
  @Test
  void everyCollectionShowsItsEntriesAndNothingElse() throws IOException {
    a.run(Depot::makeOneOfEachCollection);
    List<List<Entry>> contents = new ArrayList<>();
    try (Actives actives = actives()) {
      Browser browser = new Browser(actives);
      for (Entry collection : entriesOf(browser, browser.root("collections").orElseThrow())) {
        contents.add(entriesOf(browser, collection));
      }
    }
    assertThat(contents.subList(0, 5)).containsOnly(List.of(new Entry("k", "v")));
    assertThat(contents.subList(5, 11)).containsOnly(List.of(new Entry(0, "k")));
    Value monday = new Value("java.time.DayOfWeek", List.of("MONDAY"));
    assertThat(contents.get(11)).containsExactly(new Entry(monday, "v"));
    assertThat(contents.get(12)).containsExactly(new Entry(0, monday));
  }

  @Test
  void usageCountsEachObjectOnce_forItsClassAndItsNearestRoot() {
    a.run(Freight::make);

    Usage usage = new Gson().fromJson(operator.json("usage", "--limit=1000"), Usage.class);

    assertThat(row(usage.classes(), Freight.Wagon.class.getName()).objects())
        .isEqualTo(Freight.WAGONS);
    // Each root has an entry of its own. The train also has its map, with an entry for each wagon.
    assertThat(row(usage.roots(), "freight").objects()).isEqualTo(3 + 2 * Freight.WAGONS);
    assertThat(row(usage.roots(), "manifest").objects()).isEqualTo(3);
    assertThat(row(usage.roots(), Depot.HOSTILE).objects()).isEqualTo(2);
    assertThat(row(usage.classes(), "float[]").bytes())
        .isBetween((long) Freight.LOAD_BYTES, Freight.LOAD_BYTES * 9L / 8);
    for (Usage.Table table : List.of(usage.roots(), usage.classes())) {
      assertThat(table.rows().stream().mapToLong(Usage.Row::bytes).sum())
          .isEqualTo(usage.reached().bytes())
          .isBetween(usage.stored().bytes() * 99 / 100, usage.stored().bytes());
    }
    assertThat(operator.run("usage", "--limit=1").succeeded().out())
        .contains("\\u001b[2J", "float[]", "more. See --limit.")
        .doesNotContain("\u001b", "freight");
    assertThat(operator.run("usage", "--limit=0").exitCode()).isEqualTo(2);
  }

  private static Usage.Row row(Usage.Table table, String name) {
    return table.rows().stream().filter(row -> row.name().equals(name)).findAny().orElseThrow();
  }

  private static List<LockSurvey.User> firstWaitersOf(String root) throws IOException {
    try (Actives actives = actives()) {
      Browser browser = new Browser(actives);
      long lock = idOf(browser.root(root).orElseThrow());
      long endNanos = System.nanoTime() + Operator.PATIENCE.toNanos();
      List<LockSurvey.User> waiters;
      do {
        Nodes nodes = Nodes.ask(actives, true, Duration.ofSeconds(2));
        waiters = new LockSurvey(actives, browser, nodes).state(lock).waiters();
      } while (waiters.isEmpty() && System.nanoTime() - endNanos < 0);
      return waiters;
    }
  }

  private static long idOf(Entry referrer) {
    return Long.parseLong(((Reference) referrer.value()).id().substring(1));
  }

  private static Actives actives() {
    var servers = CLUSTER.servers();
    List<Optional<Address>> addresses =
        IntStream.range(0, servers.stripes())
            .mapToObj(i -> Optional.of(servers.active(i).address()))
            .toList();
    return new Actives(addresses, servers.security(), Operator.PATIENCE);
  }

  private static List<Entry> entriesOf(Browser browser, Entry referrer) throws IOException {
    return browser.object(idOf(referrer), 100).orElseThrow().entries();
  }

  private static JsonObject field(List<JsonObject> fields, String name) {
    return fields.stream().filter(field -> text(field, "key").equals(name)).findAny().orElseThrow();
  }
}
