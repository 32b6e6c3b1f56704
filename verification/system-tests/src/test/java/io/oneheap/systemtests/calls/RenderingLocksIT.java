package io.oneheap.systemtests.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.PrintWriter;
import java.io.Serializable;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.Vector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** A rendering reads the free seats, and waits at a gate while one is sold under a lock. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RenderingLocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String BEFORE_THE_SALE = "100 0";
  private static final String SOLD_IS_NEW = "100 1";
  private static final String AFTER_THE_SALE = "99 1";

  private static TestNode node;

  abstract static class Show {
    final Stock.Count free = new Stock.Count(100);
    final Stock.Count sold = new Stock.Count(0);
    final CountDownLatch isSelling = new CountDownLatch(1);
    final CountDownLatch isAwaited = new CountDownLatch(1);
    final List<Object> asList = new ArrayList<>(List.of(this));

    final Object gate = new Object();

    abstract int readSold();

    final int readFree() {
      int seats = free.value;
      synchronized (gate) {
        return seats;
      }
    }

    final void sell() {
      free.value--;
      sold.value++;
    }

    synchronized void whileLocked(Runnable sale) {
      sale.run();
    }

    @JsonValue
    public String text() {
      return readFree() + " " + readSold();
    }

    @Override
    public String toString() {
      return text();
    }
  }

  static final class Plain extends Show {
    @Override
    synchronized int readSold() {
      return sold.value;
    }
  }

  static final class ReadLocked extends Show {
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

    @Override
    int readSold() {
      lock.readLock().lock();
      try {
        return sold.value;
      } finally {
        lock.readLock().unlock();
      }
    }

    @Override
    synchronized void whileLocked(Runnable sale) {
      lock.writeLock().lock();
      try {
        sale.run();
      } finally {
        lock.writeLock().unlock();
      }
    }
  }

  static final class Dated extends Show {
    final LocalDate day = LocalDate.of(2027, 1, 6);

    @Override
    synchronized int readSold() {
      return sold.value * day.format(DateTimeFormatter.ISO_DATE).length();
    }
  }

  /** Only {@link Labelled} uses it, so it is initialised in a rendering. */
  enum Status {
    OPEN("open");

    final String label;

    Status(String label) {
      this.label = label;
    }
  }

  static final class Labelled extends Show {
    @Override
    synchronized int readSold() {
      return sold.value * Status.OPEN.label.length();
    }
  }

  static final class ReadsAfterTheLock extends Show {
    @Override
    int readSold() {
      Stock.Count count;
      Thread.yield();
      synchronized (this) {
        count = sold;
      }
      return count.value;
    }
  }

  static final class Cached extends Show {
    static int cache;

    @Override
    synchronized int readSold() {
      return cache = sold.value;
    }
  }

  /** Its getter only reads, in each way that the agent can follow. */
  static class Computed extends Show {
    private final Object lock = new Object();
    private final List<Stock.Count> counts = new ArrayList<>(List.of(sold));
    private final AtomicInteger returned = new AtomicInteger();

    record Line(String count) {}

    @Override
    int readSold() {
      return Integer.parseInt(line().count);
    }

    synchronized Line line() {
      synchronized (lock) {
        return new Line("%d".formatted(sum() * counts.size() - returned.get()));
      }
    }

    int sum() {
      int sum = 0;
      for (Stock.Count count : counts) {
        sum += count.value;
      }
      return sum;
    }
  }

  static final class Remembering extends Computed {
    int last;

    @Override
    int sum() {
      return last = super.sum();
    }
  }

  /** An unshared top object, whose last part is the locked one. */
  record Response(int status, Object body) {}

  /** Lets a renderer come upon something between the plain read and the lock. */
  @JsonPropertyOrder({"free", "between", "sold"})
  record Page(@JsonIgnore Show show, Object between) {
    public int getFree() {
      return show.readFree();
    }

    public int getSold() {
      synchronized (show) {
        return show.sold.value;
      }
    }
  }

  static final class Flag {
    public volatile boolean isSet;
  }

  static final class Mailbox {
    public synchronized boolean isFull() {
      return false;
    }
  }

  static final class Timed {
    public boolean isLate() {
      return System.currentTimeMillis() < 0;
    }
  }

  static final class Global {
    private static final List<String> NEWS = new Vector<>();

    public boolean isQuiet() {
      return NEWS.isEmpty();
    }
  }

  /** Each could tell a rendering of the sale. */
  enum Channel {
    VECTOR(Vector::new),
    CONCURRENT_MAP(ConcurrentHashMap::new),
    ATOMIC(AtomicBoolean::new),
    LIBRARYS_GETTER(CompletableFuture::new),
    VOLATILE_FIELD(Flag::new),
    UNSHARED_MONITOR(Mailbox::new),
    CLOCK(Timed::new),
    STATIC_FIELD(Global::new);

    final Supplier<Object> maker;

    Channel(Supplier<Object> maker) {
      this.maker = maker;
    }
  }

  enum Start {
    LATCH,
    NEW_THREAD,
    PIPE
  }

  interface Renderer extends Serializable {
    String render(Show show) throws Exception;
  }

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @Test
  void aRenderingThatNothingCanTellKeepsItsMomentUnderTheLock() {
    assertThat(besideASale(Plain::new, Show::toString)).isEqualTo(BEFORE_THE_SALE);
    assertThat(besideASale(ReadLocked::new, Show::toString)).isEqualTo(BEFORE_THE_SALE);
    assertThat(besideASale(Plain::new, show -> show.asList.toString())).contains(BEFORE_THE_SALE);
    assertThat(besideASale(Plain::new, show -> new ObjectMapper().writeValueAsString(show)))
        .contains(BEFORE_THE_SALE);
  }

  @Test
  void soDoesOneWithAnUnsharedTopObject() {
    Renderer jackson2 = show -> new ObjectMapper().writeValueAsString(response(show));
    Renderer jackson3 =
        show -> new String(new JsonMapper().writeValueAsBytes(response(show)), UTF_8);
    for (Renderer renderer : List.of(jackson2, jackson3)) {
      assertThat(besideASale(Plain::new, renderer)).contains("\"free\":100", "\"sold\":0");
    }
    assertThat(besideASale(Plain::new, show -> List.of(show).toString())).contains(BEFORE_THE_SALE);
  }

  @ParameterizedTest
  @EnumSource
  void aRenderingThatMayHaveBeenToldSeesTheSaleUnderTheLock(Channel channel) {
    Renderer renderer =
        show -> new ObjectMapper().writeValueAsString(new Page(show, channel.maker.get()));

    assertThat(besideASale(Plain::new, renderer)).contains("\"free\":100", "\"sold\":1");
  }

  @Test
  void soDoesOneWhoseOutputMayHaveWaited() {
    Renderer renderer =
        show -> {
          StringWriter text = new StringWriter();
          String tooLongToHoldBack = " ".repeat(2_000_000);
          new ObjectMapper().writeValue(new PrintWriter(text), new Page(show, tooLongToHoldBack));
          return text.toString();
        };

    assertThat(besideASale(Plain::new, renderer)).contains("\"sold\":1");
  }

  @Test
  void aGetterThatOnlyReadsKeepsTheMomentThroughItsCalls() {
    assertThat(besideASale(Computed::new, Show::toString)).isEqualTo(BEFORE_THE_SALE);
  }

  @Test
  void itSeesTheSaleIfAnOverrideWrites() {
    assertThat(besideASale(Remembering::new, Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void aGetterMayFormatADateUnderItsLock() {
    assertThat(besideASale(Dated::new, Show::toString)).isEqualTo("100 10");
  }

  @Test
  void aGetterMayBeTheFirstToUseAnEnum() {
    assertThat(besideASale(Labelled::new, Show::toString)).isEqualTo("100 4");
  }

  @Test
  void aRenderingThatHasPausedSeesTheSaleAfterTheLock() {
    assertThat(besideASale(ReadsAfterTheLock::new, Show::toString)).isEqualTo(SOLD_IS_NEW);
  }

  @Test
  void noOldValueReachesACacheThatTheLockGuards() {
    besideASale(Cached::new, Show::toString);
    assertThat(node.<Integer>call(heap -> Cached.cache)).isOne();
  }

  @Test
  void aRenderingThatABlockHasSetOffSeesThatBlockUnderItsLock() {
    assertThat(fromInsideASale(Start.LATCH)).isEqualTo(AFTER_THE_SALE);
    assertThat(fromInsideASale(Start.NEW_THREAD)).isEqualTo(AFTER_THE_SALE);
  }

  @Test
  void soDoesOneThatItsOutputHasSetOff() {
    assertThat(fromInsideASale(Start.PIPE)).isEqualTo(AFTER_THE_SALE);
  }

  @Test
  void soDoesOneThatGaveUpWaitingForItsWrites() {
    node.run(
        heap -> {
          Show show = heap.root("slow", Plain::new);
          CountDownLatch isSold = new CountDownLatch(1);
          FutureTask<String> text =
              new FutureTask<>(
                  () -> {
                    isSold.await();
                    return show.toString();
                  });
          Thread reader = new Thread(text);
          reader.start();
          synchronized (show) {
            show.sold.value++;
            isSold.countDown();
            awaitLockWait(reader);
          }
          assertThat(text.get()).isEqualTo(SOLD_IS_NEW);
        });
  }

  @Test
  void aLockShowsNoHalfOfABlockThatAnotherNodeSavesInParts() {
    var sale =
        CLUSTER
            .node()
            .start(
                heap -> {
                  Show show = heap.root("in parts", Plain::new);
                  synchronized (show) {
                    show.free.value--;
                    show.isSelling.countDown();
                    show.isAwaited.await();
                    show.sell();
                    show.sold.value++;
                  }
                });
    node.run(
        heap -> {
          Show show = heap.root("in parts", Plain::new);
          show.isSelling.await();
          FutureTask<String> text = new FutureTask<>(show::toString);
          Thread reader = new Thread(text);
          reader.start();
          while (!Arrays.toString(reader.getStackTrace()).contains(".readSold")) {
            Thread.yield();
          }
          show.isAwaited.countDown();
          assertThat(text.get()).isEqualTo("98 2");
        });
    sale.get();
  }

  @Test
  void aRenderingKeepsItsMomentBesideALaterBlockThatHasATask() {
    Sale withATask =
        show -> {
          show.sell();
          CompletableFuture.runAsync(() -> {}).join();
        };

    assertThat(besideASale(Plain::new, Show::toString, withATask)).isEqualTo(BEFORE_THE_SALE);
  }

  private static Response response(Show show) {
    Page page = new Page(show, Map.of("price", BigDecimal.TEN));
    return new Response(200, new ArrayList<>(List.of(page)));
  }

  interface Maker extends Supplier<Show>, Serializable {}

  interface Sale extends Consumer<Show>, Serializable {}

  private static String besideASale(Maker maker, Renderer renderer) {
    return besideASale(maker, renderer, Show::sell);
  }

  private static String besideASale(Maker maker, Renderer renderer, Sale block) {
    return node.call(
        heap -> {
          Show show = heap.root(UUID.randomUUID().toString(), maker);
          // The gate's holder neither sets the rendering off nor hears of the sale.
          Pause gate = Pause.holding(show.gate);
          Job<String> text = Job.start(() -> renderer.render(show)).awaitIn(".sleepForLock");
          show.whileLocked(() -> block.accept(show));
          gate.isOver = true;
          return text.get();
        });
  }

  /** Has a block set off a rendering, and sell once that waits for its lock. */
  private static String fromInsideASale(Start start) {
    return node.call(
        heap -> {
          Show show = heap.root(UUID.randomUUID().toString(), Plain::new);
          FutureTask<String> text = new FutureTask<>(show::toString);
          CountDownLatch latch = new CountDownLatch(1);
          Pipe pipe = Pipe.open();
          try (var source = pipe.source();
              var sink = pipe.sink()) {
            Thread reader =
                new Thread(
                    new FutureTask<>(
                        () -> {
                          switch (start) {
                            case LATCH -> latch.await();
                            case PIPE -> source.read(ByteBuffer.allocate(1));
                            case NEW_THREAD -> {}
                          }
                          text.run();
                          return null;
                        }));
            if (start != Start.NEW_THREAD) {
              reader.start();
            }
            synchronized (show) {
              switch (start) {
                case LATCH -> latch.countDown();
                case PIPE -> sink.write(ByteBuffer.allocate(1));
                case NEW_THREAD -> reader.start();
              }
              awaitLockWait(reader);
              show.sell();
            }
            return text.get();
          }
        });
  }

  private static void awaitLockWait(Thread reader) {
    while (!Arrays.toString(reader.getStackTrace()).contains(".sleepForLock")) {
      Thread.yield();
    }
  }
}
