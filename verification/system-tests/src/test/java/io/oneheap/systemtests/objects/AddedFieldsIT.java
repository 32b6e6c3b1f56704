package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.Gson;
import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alice has the old version of each class. Bob and Carol have the new one, with more fields. */
class AddedFieldsIT extends TwoVersions {
  private static TestNode carol;

  @BeforeAll
  static void startCarol() {
    carol = CLUSTER.node();
  }

  private void release(String name, String body, String... lines) throws Exception {
    deploy(alice, name, "{ public int id = 1; }");
    for (TestNode node : List.of(bob, carol)) {
      deploy(node, name, body.replaceFirst("\\{", "{ public int id = 1;"), lines);
    }
  }

  private static Root<Box> madeBy(TestNode node) {
    Root<Box> root = share(Box::new);
    root.locked(node, box -> box.value = deployed.getConstructor().newInstance());
    return root;
  }

  private static Object call(Box box, String method) throws Exception {
    try {
      return deployed.getMethod(method).invoke(box.value);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof Exception cause ? cause : e;
    }
  }

  private static Object read(Box box, String field) throws Exception {
    return deployed.getField(field).get(box.value);
  }

  private static void assertShows(Root<Box> root, TestNode node, String text) {
    root.on(node, box -> assertThat(box.value.toString()).isEqualTo(text));
  }

  @Test
  void constantsAreReadUntilTheyAreAssigned_evenZeroOrNull() throws Exception {
    release(
        "Priced",
        """
        implements Cloneable {
          enum Tier { PLAIN, GOLD }
          record Fee(int pence) { private static final Fee USUAL = new Fee(5); }
          int percent = 100; long big = 1L << 40; boolean open = true; char mark = 'x';
          byte few = -3; short some = 300; float rate = 0.5f; double tax = -0.25;
          String currency = "EUR"; volatile Tier tier = Tier.GOLD; Integer boxed = 1000;
          final BigDecimal total = BigDecimal.ZERO, half = new BigDecimal("0.50");
          final Fee fee = Fee.USUAL; List<String> zones = List.of("a", "b");
          int plain; String none;
          public synchronized void clear() { percent = 0; tier = null; currency = null; }
          public Object copy() throws Exception { return clone(); }
          public boolean same() { return total == BigDecimal.ZERO && fee == Fee.USUAL && half == half; }
          public String toString() {
            return "" + Arrays.asList(percent, big, open, mark, few, some, rate, tax, currency, tier,
                boxed, total, half, fee.pence, zones, plain, none);
          }
        }
        """);
    String first =
        "[100, 1099511627776, true, x, -3, 300, 0.5, -0.25, EUR, GOLD, 1000, 0, 0.50, 5, [a, b], 0, null]";
    Root<Box> old = madeBy(alice);
    assertShows(old, bob, first);
    old.on(bob, box -> assertThat(call(box, "copy")).hasToString(first));
    old.on(bob, box -> assertThat(call(box, "same")).isEqualTo(true));
    old.on(bob, box -> call(box, "clear"));
    assertShows(old, carol, first.replace("[100", "[0").replace("EUR, GOLD", "null, null"));
    assertShows(madeBy(alice), carol, first);
  }

  @Test
  void theNewVersionMayComeFirst() throws Exception {
    release(
        "Early",
        """
        {
          String currency = "EUR"; int percent = 100;
          public static Object blank() {
            Early made = new Early(); made.currency = null; made.percent = 0; return made;
          }
          public String toString() { return currency + percent; }
          public int last;
        }
        """);
    deploy(alice, "Early", "{ public int last; String note = \"n\".repeat(100); }");
    Root<Box> blank = share(Box::new);
    blank.locked(bob, box -> box.value = call(box, "blank"));
    assertShows(blank, carol, "null0");
    assertShows(madeBy(alice), carol, "EUR100");
  }

  @Test
  void eachObjectGetsItsOwnCollections_whichAllNodesShare() throws Exception {
    release(
        "Tagged",
        """
        {
          static class Stats { int views = 7; }
          final List<String> tags = new ArrayList<>();
          Map<String, Integer> counts = new java.util.concurrent.ConcurrentHashMap<>();
          final List<String> log = Collections.synchronizedList(new ArrayList<>());
          final Object lock = new Object();
          final int[] seats = {1, 2};
          Stats stats = new Stats();
          public void use() {
            synchronized (lock) { id++; tags.add("t"); seats[0]++; stats.views++; }
            counts.merge("k", 1, Integer::sum);
            log.add("l");
          }
          public synchronized void replace() { id += stats.views; stats = new Stats(); stats.views = 0; }
          public String toString() { return "" + id + tags + counts + log + seats[0] + stats.views; }
        }
        """);
    Root<Box> used = madeBy(alice);
    used.on(bob, box -> call(box, "use"));
    used.on(carol, box -> call(box, "use"));
    assertShows(used, bob, "3[t, t]{k=2}[l, l]39");
    assertShows(madeBy(alice), bob, "1[]{}[]17");
    Root<Box> replaced = madeBy(alice);
    replaced.on(bob, box -> call(box, "replace"));
    assertShows(replaced, carol, "8[]{}[]10");
    madeBy(alice)
        .on(bob, box -> assertThat(new Gson().toJson(box.value)).contains("[1,2]", "\"views\":7"));
  }

  private static final String WITH_TAGS =
      """
      implements java.util.function.Supplier<List<String>> {
        final List<String> tags = new ArrayList<>();
        public List<String> get() { return tags; }
      }
      """;

  private static Root<List<Supplier<List<String>>>> manyOld() {
    Root<List<Supplier<List<String>>>> all = share(() -> new ArrayList<>());
    new Root<List<Object>>(all.name())
        .locked(
            alice,
            list -> {
              for (int i = 0; i < 300; i++) {
                list.add(deployed.getConstructor().newInstance());
              }
            });
    return all;
  }

  private static void tag(List<String> tags) {
    synchronized (tags) {
      tags.add("t");
    }
  }

  @Test
  void racingFirstReadersGetOneList_alsoInASnapshot() throws Exception {
    release("Raced", WITH_TAGS);
    Root<List<Supplier<List<String>>>> all = manyOld();
    Use<List<Supplier<List<String>>>> plainly = list -> list.forEach(each -> tag(each.get()));
    Use<List<Supplier<List<String>>>> bySnapshot =
        list ->
            Heap.connect()
                .snapshot(() -> list.parallelStream().map(Supplier::get).toList())
                .forEach(AddedFieldsIT::tag);
    Stream.of(plainly, bySnapshot)
        .flatMap(
            use ->
                Stream.of(bob, carol)
                    .map(node -> node.start(heap -> use.accept(heap.root(all.name(), () -> null)))))
        .toList()
        .forEach(pending -> pending.get());
    all.on(
        bob,
        list ->
            assertThat(
                    Heap.connect()
                        .snapshot(() -> list.stream().map(it -> it.get().size()).toList()))
                .containsOnly(4));
  }

  private static final String WITH_TWO_SIDES =
      """
      implements java.util.function.Function<Runnable, String> {
        final List<String> tags = new ArrayList<>();
        final List<String> log = Collections.synchronizedList(new ArrayList<>());
        int twin = 1;
        public String peek() { return "" + tags; }
        public synchronized void raise() { id++; twin++; }
        public synchronized void tag() { tags.add("t"); }
        public String apply(Runnable midway) {
          int first = id;
          midway.run();
          return first + "" + tags.size() + tags + (log != null) + twin;
        }
      }
      """;

  /** Carol makes her calls in the midst of Bob's, which is his first to read the new fields. */
  private void assertKeepsItsMoment(String name, String... calls) throws Exception {
    release(name, WITH_TWO_SIDES);
    Root<Box> old = madeBy(alice);
    File paused = directory.resolve("paused").toFile();
    Pending<String> reader =
        bob.submit(
            heap -> {
              Function<Runnable, String> sides = heap.<Box>root(old.name(), () -> null).get();
              return sides.apply(() -> pause(paused));
            });
    assertThat(Await.within(Duration.ofMinutes(1), paused::exists)).isTrue();
    for (String method : calls) {
      old.on(carol, box -> call(box, method));
    }
    Files.delete(paused.toPath());
    assertThat(reader.get()).isEqualTo("10[]true1");
  }

  /** Waits in a way that starts no new moment, unlike a sleep or a loop. */
  private static void pause(File until) {
    String script = "touch \"$0\"; while [ -e \"$0\" ]; do sleep 0.05; done";
    try {
      new ProcessBuilder("sh", "-c", script, until.getPath())
          .start()
          .getInputStream()
          .readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aFirstReadKeepsItsCallsMoment() throws Exception {
    assertKeepsItsMoment("First", "raise");
  }

  @Test
  void soDoesOneThatAnotherReaderHasJustPassed() throws Exception {
    assertKeepsItsMoment("Second", "raise", "peek");
  }

  @Test
  @ExpectedToFail(
      value = "new-field-ends-moment: no server keeps the first version of a younger object",
      withExceptions = AssertionError.class)
  void soItDoesIfThatReaderHasChangedTheObjectToo() throws Exception {
    assertKeepsItsMoment("Changed", "raise", "tag");
  }

  /** Each run reads another object's list, which another thread then stores first. */
  private static <T> T passedSnapshot(
      List<Supplier<List<String>>> all, int[] runs, Function<List<String>, T> result) {
    return Heap.connect()
        .snapshot(
            () -> {
              Supplier<List<String>> next = all.get(runs[0]++);
              List<String> tags = next.get();
              CompletableFuture.supplyAsync(next, task -> new Thread(task).start()).join();
              return result.apply(tags);
            });
  }

  @Test
  void aPassedSnapshotStartsAgainOnlyIfItLetsTheObjectOut_andFiveTimesAtMost() throws Exception {
    release("Passed", WITH_TAGS);
    manyOld()
        .on(
            bob,
            all -> {
              int[] runs = {0};
              List<Integer> sizes =
                  passedSnapshot(all, runs, tags -> new ArrayList<>(List.of(tags.size())));
              assertThat(sizes).containsExactly(0);
              assertThat(runs[0]).isOne();
              assertThatThrownBy(() -> passedSnapshot(all, runs, Optional::of))
                  .isInstanceOf(HeapUnavailableException.class)
                  .hasMessageContaining("Passed#tags");
              assertThat(runs[0]).isEqualTo(1 + 5);
              List<Object> captured = new ArrayList<>();
              assertThatThrownBy(() -> passedSnapshot(all, runs, captured::add))
                  .isInstanceOf(HeapUnavailableException.class);
            });
  }

  @Test
  void aFirstReadSavesNoneOfItsThreadsWrites() throws Exception {
    release("Undone", WITH_TAGS);
    Root<Box> old = madeBy(alice);
    old.on(
        bob,
        box -> {
          Supplier<List<String>> tagged = box.get();
          Runnable failing =
              () -> {
                box.value = null;
                tagged.get().add("t");
                throw new IllegalStateException("undone");
              };
          assertThatThrownBy(() -> Heap.connect().atomically(List.of(box), failing))
              .hasMessage("undone");
        });
    old.locked(carol, box -> assertThat(call(box, "get")).isEqualTo(List.of()));
  }

  @Test
  void constructorsThatTakeTheValueHaveNoSay() throws Exception {
    release(
        "Built",
        """
        extends Base {
          final int percent; final String owner; int limit, built;
          private static int $default$built() { return 4; }
          public Built() { this("o", 100); }
          public Built(String owner) { this(owner, 100); }
          public Built(String owner, int percent) {
            super(3); this.owner = owner; this.percent = percent; limit(9);
          }
          void limit(int limit) { this.limit = limit; }
          public String toString() { return owner + percent + limit + level + built; }
        }
        class Base { final long level; Base(long level) { this.level = level; } }
        """);
    assertShows(madeBy(alice), bob, "o100934");
    release("Given", "{ public final int size; public Given(int size) { this.size = size; } }");
    madeBy(alice).on(bob, box -> assertThat(read(box, "size")).isEqualTo(0));
  }

  @Test
  void whatCannotBeKnownIsRefusedByName_andEachRemedyWorks() throws Exception {
    release(
        "Vague",
        """
        {
          static int next;
          static class Stamp { long at = System.nanoTime(); }
          public long created = System.currentTimeMillis(), listed = System.nanoTime();
          public UUID key = UUID.randomUUID();
          public int number = next++, twice = id * 2, disputed, maybe;
          public Object stamp = new Stamp();
          public List<String> filled = new ArrayList<>();
          public Vague() { disputed = 1; filled.add("f"); }
          public Vague(boolean vip) { disputed = 2; if (vip) { maybe = 3; } }
        }
        """,
        "~Vague#listed = default");
    Root<Box> old = madeBy(alice);
    old.locked(
        bob,
        box -> {
          for (String field :
              "created key number twice disputed maybe stamp filled".split(" ", -1)) {
            assertThatThrownBy(() -> read(box, field))
                .isInstanceOf(UnshareableException.class)
                .hasMessageContaining("Vague#" + field + " = default");
          }
          assertThat(read(box, "listed")).isEqualTo(0L);
          deployed.getField("created").set(box.value, 0L);
          deployed.getField("key").set(box.value, null);
        });
    old.locked(
        carol,
        box -> assertThat(read(box, "created") + " " + read(box, "key")).isEqualTo("0 null"));
  }

  /** Returns the fields whose read throws in an older object. Any other must be as in a new one. */
  private static List<String> refusedFields(Box old) throws Exception {
    Object unshared = deployed.getConstructor().newInstance();
    List<String> refused = new ArrayList<>();
    for (Field field : deployed.getFields()) {
      field.setAccessible(true);
      try {
        assertThat(field.get(old.value)).as(field.getName()).isEqualTo(field.get(unshared));
      } catch (UnshareableException e) {
        assertThat(e).hasMessageContaining("#" + field.getName() + " = default");
        refused.add(field.getName());
      }
    }
    return refused;
  }

  private static void assertRefusesOnly(String... fields) {
    madeBy(alice).on(bob, box -> assertThat(refusedFields(box)).containsExactlyInAnyOrder(fields));
  }

  @Test
  void zeroFalseAndNullDisplaceAnEarlierValue() throws Exception {
    release(
        "Voucher",
        """
        extends Item {
          public int limit = 5, block = 6, reset, sometimes = 7;
          { block = 0; }
          public Voucher() {
            taxable = false; percent = 0; code = null; limit(0);
            if (id == 1) { reset = 0; sometimes = 0; }
          }
          void limit(int limit) { this.limit = limit; }
        }
        class Item { public boolean taxable = true; public int percent = 19; public String code = "c"; }
        """);
    assertRefusesOnly("sometimes");
  }

  @Test
  void whatAConstructorSetsIndirectlyIsRefused() throws Exception {
    release(
        "Indirect",
        """
        implements Tuned {
          public int byMethod, byStatic, byHelper, byLambda, byInner, byDefault, inExpression, chained,
              counted, product, caught, untouched = 3;
          public List<Integer> slots = new ArrayList<>(), referred = new ArrayList<>(), given;
          public Indirect() { this(2, new ArrayList<>()); }
          private Indirect(int size, List<Integer> given) {
            this.given = given; given.add(1);
            product = size * 48;
            init(); init(this); Helper.fill(this); tune(); count();
            id = one();
            self().chain(4);
            List.of(1).forEach(each -> { slots.add(each); byLambda = 2; });
            List.of(1).forEach(this::refer);
            Runnable inner = new Runnable() { public void run() { byInner = 8; } };
            inner.run();
            try { Integer.parseInt("x"); caught = 1; } catch (RuntimeException e) { }
          }
          private void init() { byMethod = id * 48; }
          private static void init(Indirect made) { made.byStatic = 1; }
          void count() { counted++; }
          int one() { inExpression = 5; return 1; }
          Indirect self() { return this; }
          void chain(int value) { chained = value; }
          void refer(int slot) { referred.add(slot); }
          public void set(int value) { byDefault = value; }
        }
        class Helper { static void fill(Indirect made) { made.byHelper = 9; } }
        interface Tuned { void set(int value); default void tune() { set(6); } }
        """);
    assertRefusesOnly(
        ("byMethod byStatic byHelper byLambda byInner byDefault inExpression chained counted product"
                + " caught slots referred given")
            .split(" ", -1));
  }

  @Test
  void aStaticCountsOnlyIfEveryNodeHasTheSameForGood() throws Exception {
    release(
        "Secret",
        """
        {
          enum Tier { GOLD(3); final int rate; Tier(int rate) { this.rate = rate; } }
          static final Random RANDOM = new java.security.SecureRandom();
          static final UUID NODE = UUID.randomUUID();
          static final long STARTED = System.nanoTime();
          static final String EITHER = STARTED == 0 ? "a" : "b";
          static final List<String> CHANGING = new ArrayList<>(), FIXED = List.of("a");
          static final BigDecimal RATE = new BigDecimal("0.19"), TWICE = RATE.add(RATE);
          public String token = new java.math.BigInteger(130, RANDOM).toString(32), text = "T" + STARTED,
              either = EITHER, address = "" + new Object(), local = String.format("%.1f", 0.5),
              upper = "i".toUpperCase(), rootUpper = "i".toUpperCase(Locale.ROOT);
          public UUID node = NODE;
          public List<String> seen = List.copyOf(CHANGING), own = new ArrayList<>(FIXED);
          public BigDecimal twice = TWICE;
          public java.time.Duration pause = java.time.Duration.ZERO;
          public int rate = Tier.GOLD.rate;
        }
        """);
    assertRefusesOnly("token", "text", "either", "address", "local", "upper", "node", "seen");
  }

  @Test
  void copiesNullChecksAndOtherInstancesRefuseNothing() throws Exception {
    release(
        "Usual",
        """
        {
          public int percent = 100, limit = 5, plain; public String owner;
          public List<String> tags = new ArrayList<>();
          public Usual() {}
          public Usual(String owner) { this.owner = Objects.requireNonNull(owner, "owner"); }
          public Usual(Usual other) { percent = other.percent; limit = other.getLimit(); plain = other.plain; }
          public Usual(List<Usual> all) { all.add(new Usual()); }
          int getLimit() { return limit; }
          void later() { percent = plain++; tags.add("t"); }
        }
        """);
    assertRefusesOnly();
  }
}
