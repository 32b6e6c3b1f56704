package io.oneheap.systemtests.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import io.oneheap.systemtests.harness.TestCluster;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The commands that find one entry, and change it. Nodes read back what the command wrote. */
class MendingIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static Operator operator;
  private static TestNode a;
  private static TestNode b;

  enum State {
    HELD,
    PAID
  }

  record Seat(String train, LocalDate day, int number) {}

  record Journey(Seat outward, State state) {}

  static final class Booking {
    String name = "Ada";
    State state = State.HELD;
    BigDecimal price = BigDecimal.TEN;
    short coach = 1;
    long changes;
    final int[] seats = {-1, 2};
    final AtomicLong views = new AtomicLong();

    synchronized String describe() {
      return "%s %s %s %s %s %s".formatted(name, state, price, coach, seats[0], views);
    }

    synchronized long change() {
      return ++changes;
    }
  }

  @BeforeAll
  static void start() {
    operator = new Operator(CLUSTER.servers());
    a = CLUSTER.node();
    b = CLUSTER.node();
  }

  private static Booking booking(Heap heap, String key) {
    Map<String, Booking> all = heap.root("bookings", ConcurrentHashMap::new);
    return all.computeIfAbsent(key, same -> new Booking());
  }

  /** Runs a command whose words have no spaces. */
  private static Outcome run(String command) {
    return operator.run(command.split(" "));
  }

  @Test
  void aKeyOfEachKindIsFoundInALargeMap() {
    a.run(
        heap -> {
          Map<Object, String> all = new ConcurrentHashMap<>();
          IntStream.range(0, 10_001).forEach(number -> all.put((long) number, "long " + number));
          Seat seat = new Seat("IC7", LocalDate.of(2027, 1, 9), 12);
          all.putAll(Map.of("7", "text", seat, "seat", new Journey(seat, State.PAID), "journey"));
          heap.root("large", () -> all);
        });
    String seat = " --key IC7 --key 2027-01-09 --key 12";
    assertThat(run("object large --key 7").out()).isEqualTo("\"long 7\"\n");
    assertThat(run("object large --key \"7\"").out()).isEqualTo("\"text\"\n");
    assertThat(run("object large" + seat).out()).isEqualTo("\"seat\"\n");
    assertThat(run("object large" + seat + " --key PAID").err()).contains("add --search");
    assertThat(run("object large --search --json" + seat + " --key PAID").out())
        .contains("\"value\":\"journey\"", "IC7");
  }

  @Test
  void aValueOfTheRightTypeIsSavedAndLogged_andAnyOtherChangesNothing() {
    assertThat(a.<String>call(heap -> booking(heap, "B1").describe()))
        .isEqualTo("Ada HELD 10 1 -1 0");
    String set = "set bookings --key B1 --yes --field ";
    assertThat(run(set + "state --to PIAD").err()).contains("constants are [HELD, PAID]");
    assertThat(run(set + "coach --to 70000").err()).contains("is no java.lang.Short");
    assertThat(run(set + "coach --to-null").err()).contains("cannot be null");
    assertThat(run(set + "\u001b[2J --to 1").err()).contains("no field \"\\u001b[2J\"");
    Program declined = operator.start("set", "bookings", "--key=B1", "--field=name", "--to=Bo");
    assertThat(declined.answer("no").finish().exitCode()).isEqualTo(1);
    assertThat(a.<String>call(heap -> booking(heap, "B1").describe()))
        .isEqualTo("Ada HELD 10 1 -1 0");

    assertThat(run(set + "state --to PAID").succeeded().out()).contains("HELD", "PAID");
    run(set + "price --to 9.50").succeeded();
    run(set + "name --to-null").succeeded();
    run(set + "coach --to -3").succeeded();
    var fields = Operator.list(operator.json("object", "bookings", "--key=B1"), "entries");
    for (var field : fields) {
      if (Operator.text(field, "key").matches("seats|views")) {
        run("set " + Operator.text(field, "value.id") + " --key 0 --to -5 --yes").succeeded();
      }
    }
    assertThat(a.<String>call(heap -> booking(heap, "B1").describe()))
        .isEqualTo("null PAID 9.50 -3 -5 -5");
    assertThat(run("object oneheap/changes").out())
        .contains(System.getProperty("user.name") + "@", "bookings[\\\"B1\\\"].coach: 1 -> -3")
        .doesNotContain("PIAD", "Bo\\");
    String longName = "x".repeat(300) + "end";
    run(set + "name --to " + longName).succeeded();
    assertThat(run("object oneheap/changes --json").out()).contains(longName);
  }

  @Test
  void eachCollectionIsWholeAfterARemoval() {
    a.run(
        heap -> {
          for (Map<Integer, Seat> map :
              List.<Map<Integer, Seat>>of(
                  new HashMap<>(),
                  new LinkedHashMap<>(),
                  new TreeMap<>(),
                  new ConcurrentHashMap<>())) {
            IntStream.range(0, 12).forEach(n -> map.put(n, new Seat("IC7", null, n)));
            String name = map instanceof LinkedHashMap ? "linked" : "map" + count(heap);
            assertThat(heap.root(name, () -> map).get(11)).isNotNull(); // This builds its index.
          }
          heap.root("set", () -> new HashSet<>(List.of("a", "b")));
          heap.root("gate", ReentrantLock::new);
          heap.root("list", () -> new ArrayList<>(List.of("a", "b", "c")));
        });
    List<String> maps = List.of("map1", "linked", "map2", "map3");
    assertThat(run("remove map1 --key 3 --yes").succeeded().out())
        .contains("{train=\"IC7\", day=null, number=3}");
    maps.subList(1, 4).forEach(map -> run("remove " + map + " --key 3 --yes").succeeded());
    run("remove list --key 1 --yes").succeeded();
    assertThat(run("remove set --key a --lock gate --yes").succeeded().out())
        .contains("of io.oneheap.Lock");
    assertThat(run("remove list --key 2 --yes").err()).contains("has no key 2");
    a.run(
        heap -> {
          List<Integer> left = List.of(0, 1, 2, 4, 5, 6, 7, 8, 9, 10, 11);
          for (String name : List.of("map1", "linked", "map2", "map3")) {
            Map<Integer, Seat> map = heap.root(name, HashMap::new);
            heap.atomically(
                List.of(map),
                () -> {
                  assertThat(left).allMatch(key -> map.get(key).number() == key);
                  assertThat(map.size()).isEqualTo(left.size());
                });
          }
          Map<Integer, Seat> linked = heap.root("linked", HashMap::new);
          assertThat(List.copyOf(linked.keySet())).isEqualTo(left);
          Set<String> set = heap.root("set", HashSet::new);
          assertThat(heap.snapshot(() -> List.copyOf(set))).containsExactly("b");
          List<String> list = heap.root("list", ArrayList::new);
          assertThat(heap.snapshot(() -> List.copyOf(list))).containsExactly("a", "c");
        });
  }

  private static long count(Heap heap) {
    return heap.root("maps", AtomicLong::new).incrementAndGet();
  }

  @Test
  void aChangeWaitsForItsLock_andIsRefusedIfWhatItShowedHasChanged() {
    a.run(heap -> booking(heap, "B2"));
    Program removal = operator.start("remove", "bookings", "--key=B2");
    removal.awaitOutput("Type yes");
    a.run(heap -> booking(heap, "B2").change());
    assertThat(removal.answer("yes").finish().err()).contains("changed since it was shown");

    Pending<Void> holding =
        a.start(
            heap -> {
              Lock desk = heap.lock("desk");
              desk.lock();
              Depot.GO_ON.acquire();
              booking(heap, "B2").name = "Cy";
              desk.unlock();
            });
    operator.await(seen -> seen.out().contains("held"), "locks", "--name=desk");
    Program set =
        operator.start(
            "set bookings --key B2 --field name --to Bo --lock-name desk --yes".split(" "));
    operator.await(seen -> seen.out().contains("on oneheap command of"), "locks", "--name=desk");
    a.run(heap -> Depot.GO_ON.release());
    holding.get();
    assertThat(set.finish().err()).contains("changed since it was shown");
    assertThat(a.<String>call(heap -> booking(heap, "B2").describe())).startsWith("Cy ");
  }

  @Test
  void aViewOfAReadWriteLockStandsForThatLock_andASemaphoreIsRefused() {
    a.run(
        heap -> {
          booking(heap, "B4");
          heap.root("turnstile", () -> new Semaphore(1));
          heap.root("reading", heap.root("both", ReentrantReadWriteLock::new)::readLock);
          heap.root("writing", heap.root("both", ReentrantReadWriteLock::new)::writeLock);
        });
    String set = "set bookings --key B4 --field name --to Bo --lock ";
    assertThat(List.of(lockShownBy(set + "reading"), lockShownBy(set + "writing")))
        .containsOnly(lockShownBy(set + "both"));
    assertThat(run(set + "turnstile --yes").err()).contains("cannot take a permit");
  }

  private static String lockShownBy(String command) {
    String shown = operator.start(command.split(" ")).answer("no").finish().out();
    return shown.lines().filter(line -> line.contains("under the lock")).findAny().orElseThrow();
  }

  @Test
  void anArgumentThatTheLocaleHasGarbledIsRefused() {
    String command = " ./oneheap locks --servers " + CLUSTER.servers().addresses() + " --name ";

    assertThat(inShell("LC_ALL=C" + command + "$'Z\\xc3\\xbcrich'").err()).contains("garbled");
    assertThat(inShell("LC_ALL=C.UTF-8" + command + "$'Z\\xfcrich'").err()).contains("garbled");
    assertThat(inShell("LC_ALL=C.UTF-8" + command + "$'Z\\xef\\xbf\\xbdrich'").out())
        .contains("No thread");
  }

  @Test
  void aCommandLeavesOutTheOptionsOfAServerBesideIt() {
    String taken =
        "-Dcom.sun.management.jmxremote.port=" + CLUSTER.servers().server(0).address().port();

    Outcome outcome =
        inShell(
            "JDK_JAVA_OPTIONS='%s -Xmx200m -Dnote=\"a b\"' JAVA_TOOL_OPTIONS=-javaagent:absent.jar ./oneheap --version"
                .formatted(taken));

    assertThat(outcome.succeeded().err()).contains("JDK_JAVA_OPTIONS: -Xmx200m -Dnote=\"a b\"");
  }

  private static Outcome inShell(String command) {
    return Program.of(Program.ROOT, List.of("bash", "-c", command)).finish();
  }

  @Test
  void aHotObjectIsNamed_andMendedAcrossAFailover_andLosesNoOtherWrite() {
    a.run(heap -> booking(heap, "B3"));
    List<Pending<Long>> loads =
        List.of(a, b).stream()
            .map(
                node ->
                    node.submit(
                        heap -> {
                          Booking hot = booking(heap, "B3");
                          long made = 0;
                          for (; !Depot.stopped; made++) {
                            hot.change();
                          }
                          return made;
                        }))
            .toList();
    operator.await(seen -> seen.out().contains("bookings[\"B3\"] {"), "locks");
    Program set = operator.start("set", "bookings", "--key=B3", "--field=name", "--to=Bo");
    set.awaitOutput("Type yes");
    var active = CLUSTER.servers().active(0);
    active.kill();
    set.answer("yes").finish().succeeded();
    active.start();
    List.of(a, b).forEach(node -> node.run(heap -> Depot.stopped = true));
    long made = loads.stream().mapToLong(Pending::get).sum();
    assertThat(b.<Long>call(heap -> booking(heap, "B3").change())).isEqualTo(made + 1);
    assertThat(b.<String>call(heap -> booking(heap, "B3").describe())).startsWith("Bo ");
    CLUSTER.servers().awaitServing();
  }

  @Test
  void theStartersOwnLocksAreHiddenUnlessAskedFor() {
    Pending<Void> holding =
        b.start(
            heap -> {
              Lock office = heap.lock("web sessions/shop/expiry");
              office.lock();
              Depot.GO_ON.acquire();
              office.unlock();
            });
    operator.await(seen -> seen.out().contains("shop/expiry"), "locks", "--all");
    assertThat(run("locks").out()).doesNotContain("shop/expiry");
    b.run(heap -> Depot.GO_ON.release());
    holding.get();
  }
}
