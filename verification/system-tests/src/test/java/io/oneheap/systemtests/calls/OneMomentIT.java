package io.oneheap.systemtests.calls;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonPrimitive;
import com.google.gson.JsonSerializer;
import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Dozer;
import java.io.BufferedReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** A seat is sold while a reader is between its read of the free seats and its read of the sold. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class OneMomentIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final List<Integer> BEFORE_THE_SALE = List.of(100, 0);
  private static final List<Integer> SOLD_IS_NEW = List.of(100, 1);

  private static TestNode reader;
  private static TestNode other;

  /** Gives text that has the two counts in it. */
  interface Read extends Serializable {
    String of(Shop shop) throws Exception;
  }

  interface Action {
    void run(Shop shop) throws Exception;
  }

  record Worker(Shop shop, StringBuilder text) implements Runnable {
    @Override
    public void run() {
      for (Object part : shop.list) {
        text.append(part).append(' ');
      }
      for (int i = 0; i < 2; i++) {
        text.append(shop.stock.sold).append(' ');
      }
      while (shop.stock.sold.value == 0) {
        text.append(' ');
      }
      text.append(shop.stock.sold);
    }
  }

  record Totals(Stock stock) {
    @JsonValue
    String text() {
      int free = stock.free.value;
      int sold = stock.soldNow();
      return (free + sold) + " " + (free + stock.sold.value);
    }
  }

  enum Reading {
    GETTER(shop -> shop.stock.counts()),
    TO_STRING(shop -> shop.stock.toString()),
    TO_STRING_WITH_LOCKS(shop -> shop.tag.toString()),
    DEFAULT_METHOD(shop -> shop.stock.summary()),
    INNER_CLASS(shop -> shop.stock.new Report().text()),
    CALLBACK(shop -> shop.stock.during(() -> Stock.describe(shop.stock))),
    RECORD(shop -> shop.record.toString()),
    VALUE_INSIDE_A_CALL(shop -> shop.stock.during(() -> byForEach(shop.immutable))),
    VALUE(shop -> shop.immutable.toString()),
    VALUE_FOR_EACH(shop -> byForEach(shop.immutable)),
    VALUE_STREAM(shop -> texts(shop.immutable.stream()).collect(joining(" "))),
    VALUE_RANGE(shop -> byForEach(shop.immutable.subList(0, 3))),
    NESTED_VALUE(shop -> texts(shop.nested.stream().flatMap(List::stream)).collect(joining(" "))),
    SET_VALUE(shop -> described(shop.immutableSet.stream())),
    MAP_VALUE(shop -> byForEach(shop.immutableMap)),
    MAP_VALUES_VIEW(shop -> described(shop.immutableMap.values().stream())),
    MAP_VALUES_ENTRIES(
        shop -> described(shop.immutableMap.entrySet().stream().map(Map.Entry::getValue))),
    SINGLETON(shop -> described(Collections.<Object>singletonList(shop.stock).stream())),
    ARRAY_STREAM(shop -> texts(Arrays.stream(shop.array)).collect(joining(" "))),
    ARRAY_RANGE(shop -> texts(Arrays.stream(shop.array, 0, 3)).collect(joining(" "))),
    ARRAY_STREAM_OF(shop -> texts(Stream.of(shop.array)).collect(joining(" "))),
    ARRAY_VIEW(shop -> byForEach(Arrays.asList(shop.array))),
    UNSHARED_ARRAY_STREAM(shop -> texts(Stream.of(shop.list.toArray())).collect(joining(" "))),
    INHERITED_FOR_EACH(shop -> byForEach(shop.inheriting)),
    INHERITED_STREAM(shop -> texts(shop.inheriting.stream()).collect(joining(" "))),
    UNSHARED_LIST(shop -> new ArrayList<>(shop.list).toString()),
    UNSHARED_MAP(shop -> new TreeMap<>(shop.sorted).toString()),
    ARRAY(shop -> Arrays.toString(shop.list.toArray())),
    NESTED_ARRAY(shop -> Arrays.deepToString(new Object[] {shop.list.toArray()})),
    INHERITED_TO_STRING(shop -> shop.inheriting.toString()),
    UNMODIFIABLE_VIEW(shop -> Collections.unmodifiableList(shop.list).toString()),
    LIST(shop -> shop.list.toString()),
    SUBLIST(shop -> shop.list.subList(0, 3).toString()),
    LINKED_LIST(shop -> shop.linked.toString()),
    COPY_ON_WRITE_LIST(shop -> shop.copying.toString()),
    DEQUE(shop -> shop.deque.toString()),
    MAP(shop -> shop.map.toString()),
    SORTED_MAP_VIEW(shop -> ((TreeMap<String, Object>) shop.sorted).headMap("z").toString()),
    MAP_ENTRIES(shop -> shop.map.entrySet().toString()),
    FOR_EACH(shop -> byForEach(shop.list)),
    FOR_EACH_VALUE(shop -> byForEach(shop.map.values())),
    STREAM(shop -> shop.list.stream().map(Object::toString).collect(joining(" "))),
    SHORT_STREAM(shop -> texts(shop.deque.stream().limit(3)).collect(joining(" "))),
    SORTED_STREAM(
        shop -> texts(shop.map.values().stream().sorted((x, y) -> 0)).toList().toString()),
    JACKSON_2(shop -> new ObjectMapper().writeValueAsString(shop.stock)),
    JACKSON_2_WRITER(
        shop -> new ObjectMapper().writerFor(Stock.class).writeValueAsString(shop.stock)),
    JACKSON_2_TREE(shop -> new ObjectMapper().valueToTree(shop.stock).toString()),
    JACKSON_2_UNSHARED_HOLDER(shop -> new ObjectMapper().writeValueAsString(shop.list.toArray())),
    JACKSON_3(shop -> new JsonMapper().writeValueAsString(shop.stock)),
    JACKSON_3_TREE(shop -> new JsonMapper().valueToTree(shop.stock).toString()),
    GSON(shop -> gson().toJson(shop.stock)),
    GSON_TREE(shop -> gson().toJsonTree(shop.stock).toString()),
    GSON_ADAPTER(shop -> gson().getAdapter(Stock.class).toJson(shop.stock)),
    SERIALIZATION(shop -> bySerialization(shop.stock));

    final Read read;

    Reading(Read read) {
      this.read = read;
    }
  }

  enum Renewal {
    SLEEP(shop -> Thread.sleep(1)),
    SLEEP_BY_UNIT(shop -> TimeUnit.MILLISECONDS.sleep(1)),
    SLEEP_IN_A_LIBRARY(shop -> Dozer.doze()),
    SPIN(shop -> Thread.onSpinWait()),
    PARK(shop -> LockSupport.parkNanos(1)),
    LATCH(shop -> new CountDownLatch(0).await()),
    INHERITED_LATCH(shop -> new CountDownLatch(0) {}.await()),
    INHERITED_SEMAPHORE(shop -> new Semaphore(1) {}.acquire()),
    QUEUE_BEHIND_AN_INTERFACE(shop -> ((Queue<?>) new ConcurrentLinkedQueue<>()).poll()),
    POLLED_MAP(shop -> spinUntilFilled(new ConcurrentHashMap<>(Map.of(1, 1)))),
    QUEUE(shop -> new LinkedBlockingQueue<>().poll(1, TimeUnit.NANOSECONDS)),
    FUTURE(shop -> CompletableFuture.completedFuture(1).join()),
    POLLED_QUEUE(shop -> new LinkedBlockingQueue<>().poll()),
    POLLED_FUTURE(shop -> new CompletableFuture<>().isDone()),
    LOCAL_MONITOR(shop -> new Unrelated().enter()),
    LOCAL_LOCK(shop -> new ReentrantLock().lock()),
    LOCAL_VOLATILE(shop -> assertThat(new Unrelated().flag).isFalse()),
    LOCAL_ATOMIC(shop -> new AtomicInteger().incrementAndGet()),
    SHARED_MONITOR(shop -> shop.unrelated.enter()),
    SHARED_LOCK(shop -> shop.unrelated.pass()),
    SHARED_ADDER(shop -> assertThat(shop.unrelated.adder.sum()).isZero()),
    SHARED_SYNCHRONIZED_LIST(shop -> assertThat(shop.unrelated.list.get(0)).isOne()),
    SHARED_QUEUE(shop -> assertThat(shop.unrelated.queue.toArray()).containsExactly(1)),
    SHARED_VOLATILE(shop -> assertThat(shop.unrelated.flag).isFalse());

    final Action action;

    Renewal(Action action) {
      this.action = action;
    }
  }

  /** Each gives the number of sales. */
  enum Query {
    ADDER(shop -> shop.unrelated.sales.sum() + ""),
    ADDER_VALUE(shop -> shop.unrelated.sales.longValue() + ""),
    LIST_SIZE(shop -> shop.unrelated.list.size() - 1 + ""),
    LIST_BY_INDEX(shop -> sumByIndex(shop.unrelated.list) - 1 + ""),
    LIST_STREAM(shop -> shop.unrelated.list.stream().mapToInt(one -> one).sum() - 1 + ""),
    QUEUE_SIZE(shop -> shop.unrelated.queue.size() - 1 + ""),
    QUEUE_ELEMENTS(shop -> shop.unrelated.queue.toArray().length - 1 + ""),
    QUEUE_PEEK(shop -> shop.unrelated.receipts.peek() == null ? "0" : "1");

    final Read read;

    Query(Read read) {
      this.read = read;
    }
  }

  @BeforeAll
  static void startNodes() {
    reader = CLUSTER.node();
    other = CLUSTER.node();
  }

  @Test
  void readsOutsideAnyCallShowTheSaleBetweenThem() {
    assertThat(whileSelling(other, shop -> Stock.describe(shop.stock))).isEqualTo(SOLD_IS_NEW);
  }

  @ParameterizedTest
  @EnumSource
  void aCallDoesNotShowPartOfAnotherNodesBatch(Reading reading) {
    assertThat(whileSelling(other, reading.read)).isEqualTo(BEFORE_THE_SALE);
  }

  @ParameterizedTest
  @EnumSource
  void aCallDoesNotShowPartOfItsOwnNodesBatch(Reading reading) {
    assertThat(whileSelling(reader, reading.read)).isEqualTo(BEFORE_THE_SALE);
  }

  @ParameterizedTest
  @EnumSource
  void aCallUnderAnUnrelatedLockDoesNotShowPartOfABatch(Reading reading) {
    Read locked =
        shop -> {
          synchronized (shop.unrelated) {
            return reading.read.of(shop);
          }
        };
    assertThat(whileSelling(other, locked)).isEqualTo(BEFORE_THE_SALE);
  }

  @ParameterizedTest
  @EnumSource
  void aCallThatWaitsOrSynchronizesSeesNewValues(Renewal renewal) {
    Read read = shop -> shop.stock.during(() -> around(shop, renewal.action));
    assertThat(whileSelling(other, read)).isEqualTo(SOLD_IS_NEW);
  }

  @ParameterizedTest
  @EnumSource
  void aRenderingKeepsItsMomentThroughAWaitOrALock(Renewal renewal) {
    Read read = rendered(shop -> around(shop, renewal.action));
    assertThat(whileSelling(other, read)).isEqualTo(BEFORE_THE_SALE);
    assertThat(whileSelling(reader, read)).isEqualTo(BEFORE_THE_SALE);
  }

  @ParameterizedTest
  @EnumSource
  void aCallSeesACompletedAddAndAllThatCameBefore(Query query) {
    Read read =
        shop ->
            shop.stock.during(
                () -> {
                  String free = shop.stock.free.value + Gap.cross();
                  return free + " " + query.read.of(shop) + " " + shop.stock.sold.value;
                });
    assertThat(whileSelling(other, true, read)).containsExactly(100, 1, 1);
    assertThat(whileSelling(reader, true, read)).containsExactly(100, 1, 1);
  }

  /** A synchronized list's stream reads with no lock, as in the JDK. */
  @ParameterizedTest
  @EnumSource(names = "LIST_STREAM", mode = EnumSource.Mode.EXCLUDE)
  void aRenderingThatHasPausedSeesACompletedAddAndAllThatCameBefore(Query query) {
    Read read =
        rendered(
            shop -> {
              String free = shop.stock.free.value + Gap.cross();
              Thread.sleep(1);
              return free + " " + query.read.of(shop) + " " + shop.stock.sold.value;
            });
    assertThat(whileSelling(other, true, read)).containsExactly(100, 1, 1);
    assertThat(whileSelling(reader, true, read)).containsExactly(100, 1, 1);
  }

  @Test
  void aRenderingsLockShowsEverySavedChangeAfterAPause() {
    Read later =
        rendered(
            shop -> {
              shop.unrelated.enter();
              String free = shop.stock.free.value + Gap.cross();
              Thread.sleep(1);
              return free + " " + shop.stock.soldNow();
            });
    assertThat(whileSelling(other, later)).isEqualTo(SOLD_IS_NEW);
  }

  /** A limit: the old count is printed already, and the lock must show the new one. */
  @Test
  void anUnsealedRenderingsLockShowsASecondMoment() {
    Read read = rendered(shop -> shop.stock.free.value + Gap.cross() + " " + shop.stock.soldNow());
    assertThat(whileSelling(other, read)).isEqualTo(SOLD_IS_NEW);
    assertThat(whileSelling(reader, read)).isEqualTo(SOLD_IS_NEW);
    assertThat(whileSelling(other, shop -> shop.label.toString())).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void aStreamReadsItsElementsInTheTerminalOperation() {
    reader.run(
        heap -> {
          String[] names = heap.root("names", () -> new String[] {"old"});
          List<String> list = heap.root("list", () -> new ArrayList<>(List.of("old")));
          List<Stream<String>> streams = List.of(Arrays.stream(names), list.stream());
          synchronized (names) {
            names[0] = "new";
            list.set(0, "new");
          }
          streams.forEach(stream -> assertThat(stream.toList()).containsExactly("new"));
        });
  }

  @Test
  void aRenderingMayWriteUnderALockWhatHasNotChanged() {
    Read read =
        shop -> {
          rendered(same -> around(same, still -> still.unrelated.visit())).of(shop);
          return String.valueOf(shop.unrelated.visits);
        };
    assertThat(whileSelling(other, read)).containsExactly(1);
  }

  @Test
  void aRenderingThatWritesUnderALockBuildsOnAChangeThatWasSavedWhileItRan() {
    Read read =
        shop -> {
          rendered(same -> around(same, still -> still.stock.sell())).of(shop);
          return shop.stock.free.value + " " + shop.stock.soldNow();
        };
    assertThat(whileSelling(other, read)).containsExactly(98, 2);
  }

  /** A lock is handed on before its batch is saved, so the rendering takes it behind that batch. */
  @Test
  void aRenderingWithASynchronizedGetterShowsNoUnsavedBatchInPart() {
    reader.run(
        heap -> {
          Shop shop = shop(heap, "race");
          AtomicBoolean over = new AtomicBoolean();
          Thread seller =
              new Thread(
                  () -> {
                    while (!over.get()) {
                      shop.stock.sell();
                    }
                  });
          seller.start();
          ObjectMapper mapper = new ObjectMapper();
          Read total = same -> mapper.writeValueAsString(new Totals(same.stock));
          try {
            while (shop.stock.sold.value < 300) {
              assertThat(total.of(shop)).isEqualTo("\"100 100\"");
            }
          } finally {
            over.set(true);
            seller.join();
          }
        });
  }

  @Test
  void aCallThatIsHeldUpForSecondsKeepsItsMoment() {
    Read read = shop -> shop.stock.during(() -> around(shop, same -> standStill()));
    assertThat(whileSelling(other, read)).isEqualTo(BEFORE_THE_SALE);
  }

  @Test
  void aCallThatMeetsAYoungerObjectThrows() {
    reader.run(
        heap -> {
          Shop shop = shop(heap, "younger");
          Stock.Count[] passed = new Stock.Count[1];
          Thread seller =
              new Thread(
                  () -> {
                    synchronized (shop.stock) {
                      shop.stock.sell();
                      passed[0] = new Stock.Count(1);
                      shop.list.add(passed[0]);
                    }
                  });
          Callable<Integer> total =
              () -> {
                int free = shop.stock.free.value;
                seller.start();
                while (seller.getState() != Thread.State.TERMINATED) {
                  // Joining it would start a new moment.
                }
                return free + passed[0].value;
              };
          assertThatThrownBy(() -> shop.stock.during(total))
              .isInstanceOf(HeapUnavailableException.class)
              .hasMessageContaining("created after its moment");
        });
  }

  @Test
  void aLoopThatReadsInputSeesNewValuesInEachRound() {
    Read read =
        shop ->
            shop.stock.during(
                () -> {
                  String text = shop.stock.free.value + Gap.cross();
                  BufferedReader requests = new BufferedReader(new StringReader("one"));
                  while (requests.readLine() != null) {
                    text += " " + shop.stock.sold.value;
                  }
                  return text;
                });
    assertThat(whileSelling(other, read)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void theMainLoopOfARunnableSeesNewValuesButItsOtherLoopsKeepTheirMoment() {
    Read read =
        shop -> {
          Worker worker = new Worker(shop, new StringBuilder());
          return shop.stock.during(Executors.callable(worker, worker.text)).toString();
        };
    assertThat(whileSelling(other, read)).containsExactly(100, 0, 0, 0, 1);
  }

  @Test
  void aCallOrARenderingThatThrowsEndsItsMoment() {
    Read read =
        shop -> {
          assertThatThrownBy(() -> shop.stock.during(() -> 1 / shop.stock.sold.value));
          assertThatThrownBy(() -> shop.list.remove(3));
          assertThatThrownBy(() -> shop.list.stream().map(Stock.class::cast).toList());
          assertThatThrownBy(() -> new ObjectMapper().writeValueAsString(new Object()));
          assertThatThrownBy(
              () -> new ObjectOutputStream(new ByteArrayOutputStream()).writeObject(shop));
          return Stock.describe(shop.stock);
        };
    assertThat(whileSelling(other, read)).isEqualTo(SOLD_IS_NEW);
  }

  /** On one JVM such a loop need never end. */
  @Test
  void aCallThatSpinsOnAPlainFieldSeesItChange() {
    Read read =
        shop ->
            shop.stock.during(
                () -> {
                  String free = shop.stock.free.value + Gap.cross();
                  int sold;
                  do {
                    sold = shop.stock.sold.value;
                  } while (sold == 0);
                  return free + " " + sold;
                });
    assertThat(whileSelling(other, read)).isEqualTo(SOLD_IS_NEW);
  }

  private static List<Integer> whileSelling(TestNode seller, Read read) {
    return whileSelling(seller, false, read);
  }

  /** Returns the numbers that the reader saw. The sale has reached its node before it goes on. */
  private static List<Integer> whileSelling(TestNode seller, boolean counted, Read read) {
    String name = UUID.randomUUID().toString();
    seller.run(heap -> shop(heap, name).stock.soldNow());
    var text = reader.submit(heap -> read.of(shop(heap, name)));
    reader.run(heap -> Gap.awaitReader());
    try {
      seller.run(
          heap -> {
            Shop shop = shop(heap, name);
            shop.stock.sell();
            if (counted) {
              shop.unrelated.count();
            }
          });
      assertThat(reader.<Integer>call(heap -> shop(heap, name).stock.soldNow())).isEqualTo(1);
    } finally {
      reader.run(heap -> Gap.open());
    }
    return Arrays.stream(text.get().split("\\D+"))
        .filter(part -> !part.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }

  private static Shop shop(Heap heap, String name) {
    return heap.root(name, Shop::new);
  }

  private static Read rendered(Read text) {
    return shop -> {
      JsonSerializer<Shop> serializer =
          (same, type, context) -> {
            try {
              return new JsonPrimitive(text.of(same));
            } catch (Exception e) {
              throw new AssertionError(e);
            }
          };
      return new GsonBuilder().registerTypeAdapter(Shop.class, serializer).create().toJson(shop);
    };
  }

  private static void spinUntilFilled(Map<Integer, Integer> results) {
    while (!results.containsKey(1)) {
      // Only another thread could end this.
    }
  }

  /** Passes time as a long collection would. A sleep would start a new moment. */
  private static void standStill() {
    long start = System.nanoTime();
    while (System.nanoTime() - start < 2_300_000_000L) {
      // Only the clock moves.
    }
  }

  private static String around(Shop shop, Action action) {
    String free = shop.stock.free.value + Gap.cross();
    try {
      action.run(shop);
    } catch (Exception e) {
      throw new AssertionError(e);
    }
    return free + " " + shop.stock.sold.value;
  }

  private static Stream<String> texts(Stream<Object> parts) {
    return parts.map(Object::toString);
  }

  private static String byForEach(Collection<Object> parts) {
    StringBuilder text = new StringBuilder();
    parts.forEach(part -> text.append(part).append(' '));
    return text.toString();
  }

  private static String byForEach(Map<String, Object> stocks) {
    StringBuilder text = new StringBuilder();
    stocks.forEach((name, stock) -> text.append(Stock.describe((Stock) stock)));
    return text.toString();
  }

  private static String described(Stream<Object> stocks) {
    return stocks.map(stock -> Stock.describe((Stock) stock)).collect(joining());
  }

  private static int sumByIndex(List<Integer> list) {
    int sum = 0;
    for (int i = 0; i < list.size(); i++) {
      sum += list.get(i);
    }
    return sum;
  }

  private static Gson gson() {
    JsonSerializer<Gap> serializer = (gap, type, context) -> new JsonPrimitive(Gap.cross());
    return new GsonBuilder().registerTypeAdapter(Gap.class, serializer).create();
  }

  private static String bySerialization(Stock stock) throws Exception {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
      out.writeObject(stock);
    }
    Stock copy =
        (Stock) new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();
    return copy.free + " " + copy.sold;
  }
}
