package io.oneheap.systemtests.calls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.calls.RenderingLocksIT.Plain;
import io.oneheap.systemtests.calls.RenderingLocksIT.Show;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.json.JsonMapper;

/**
 * Renderings read the free seats and wait at a gate. Another node sells a seat, and a fault then
 * loses the knowledge that this sale cannot have set them off.
 */
class RenderingsInFaultsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static final String ONE_MOMENT = "100 0|99 1";

  /** What was printed beside each fault. */
  private static final List<Map<Way, String>> TEXTS = new ArrayList<>();

  // On the rendering node.
  private static final Map<Way, Job<String>> JOBS = new EnumMap<>(Way.class);
  private static Pause gate;

  interface Renderer {
    String render(Heap heap, Show show) throws Exception;
  }

  record Response(String title, Show show) {}

  public static final class Page {
    public int[] prices = {5, 7};
    public List<Show> shows = new ArrayList<>();

    Page(Show show) {
      shows.add(show);
    }
  }

  static final class Counting {
    final Show show;
    int times;

    Counting(Show show) {
      this.show = show;
    }

    @Override
    public String toString() {
      return "time " + ++times + ": " + show;
    }
  }

  enum Way {
    TO_STRING((heap, show) -> show.toString()),
    SHARED_LIST((heap, show) -> show.asList.toString()),
    UNSHARED_LIST((heap, show) -> new ArrayList<>(List.of(show)).toString()),
    ARRAY((heap, show) -> Arrays.toString(new Object[] {show})),
    JACKSON_2((heap, show) -> new ObjectMapper().writeValueAsString(new Response("Tosca", show))),
    JACKSON_2_WRITER(
        (heap, show) -> new String(new ObjectMapper().writer().writeValueAsBytes(show), UTF_8)),
    JACKSON_2_TREE((heap, show) -> new ObjectMapper().valueToTree(show).toString()),
    JACKSON_3((heap, show) -> new JsonMapper().writeValueAsString(Map.of("show", show))),
    JACKSON_3_TREE((heap, show) -> new JsonMapper().valueToTree(show).toString()),
    PAGE((heap, show) -> new ObjectMapper().writeValueAsString(new Page(show))),
    LONG_STREAM(
        (heap, show) -> {
          var bytes = new ByteArrayOutputStream();
          new JsonMapper()
              .writeValue(
                  new BufferedOutputStream(bytes), List.of("x".repeat(20_000), new Page(show)));
          return bytes.toString(UTF_8);
        }),
    ONCE_ITERATOR((heap, show) -> new ObjectMapper().writeValueAsString(show.asList.iterator())),
    ONCE_UNSHARED_COUNTER(
        (heap, show) -> {
          Counting counting = new Counting(show);
          try {
            return Arrays.toString(new Object[] {counting});
          } catch (HeapUnavailableException e) {
            return "time " + counting.times + ": " + e.getMessage();
          }
        }),
    ONCE_SHARED_COUNTER(
        (heap, show) -> {
          Counting counting = heap.root("count " + show.hashCode(), () -> new Counting(show));
          synchronized (counting) {
            counting.times = 0;
            return counting.toString();
          }
        }),
    STREAM(
        (heap, show) -> {
          StringWriter out = new StringWriter();
          new ObjectMapper().writeValue(out, show);
          return out.toString();
        });

    @SuppressWarnings("ImmutableEnumChecker") // The lambdas have no state.
    final Renderer renderer;

    Way(Renderer renderer) {
      this.renderer = renderer;
    }
  }

  @BeforeAll
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  static void renderBesideEachFault() {
    TestNode node = CLUSTER.node();
    TestNode seller = CLUSTER.node();
    TEXTS.add(renderBeside(CLUSTER.servers()::switchOver, "new active", node, seller));
    TEXTS.add(renderBeside(seller.process()::kill, "dead holder", node, seller));
  }

  @ParameterizedTest
  @EnumSource(names = "ONCE_.*", mode = EnumSource.Mode.MATCH_NONE)
  void oneThatCanStartAgainShowsOneMoment(Way way) {
    assertPrints(way, ONE_MOMENT);
  }

  /** On several stripes, the failover may not be of the lock's stripe. */
  @Test
  void oneThatCannotThrows_unlessItHasKeptItsMoment() {
    assertPrints(Way.ONCE_ITERATOR, "cannot start again|100 0");
    assertPrints(Way.ONCE_UNSHARED_COUNTER, "time 1: (.*cannot start again|100 0)");
  }

  @Test
  @ExpectedToFail(
      value = "rendering-throws-in-failover: a second run would count twice",
      withExceptions = AssertionError.class)
  void noneThrows() {
    assertPrints(Way.ONCE_UNSHARED_COUNTER, "time 1: (" + ONE_MOMENT + ")");
  }

  @Test
  void oneThatWritesIsNotSealed_andRunsOnce() {
    assertPrints(Way.ONCE_SHARED_COUNTER, "time 1: ");
  }

  private static void assertPrints(Way way, String pattern) {
    assertThat(TEXTS)
        .extracting(texts -> texts.get(way))
        .hasSize(2)
        .allSatisfy(text -> assertThat(text).containsPattern(pattern));
  }

  private static Map<Way, String> renderBeside(
      Runnable fault, String name, TestNode node, TestNode seller) {
    node.run(heap -> startAll(heap, heap.root(name, Plain::new)));
    seller.run(
        heap -> {
          Show show = heap.root(name, Plain::new);
          synchronized (show) {
            heap.fencingToken(show); // This brings the lock here.
            show.sell();
          }
        });
    fault.run();
    return node.call(heap -> finishAll());
  }

  private static void startAll(Heap heap, Show show) {
    gate = Pause.holding(show.gate);
    for (Way way : Way.values()) {
      Job<String> job = Job.start(() -> outputOrRefusal(way, heap, show));
      JOBS.put(way, job.awaitIn(".readFree").awaitIn(".sleepForLock"));
    }
  }

  private static String outputOrRefusal(Way way, Heap heap, Show show) throws Exception {
    try {
      return way.renderer.render(heap, show);
    } catch (HeapUnavailableException e) {
      return e.getMessage();
    }
  }

  private static Map<Way, String> finishAll() throws Exception {
    gate.isOver = true;
    Map<Way, String> texts = new EnumMap<>(Way.class);
    for (Way way : Way.values()) {
      texts.put(way, JOBS.get(way).get());
    }
    return texts;
  }
}
