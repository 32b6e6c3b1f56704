package io.oneheap.systemtests.calls;

import static io.oneheap.systemtests.calls.ExposedBlocksIT.AFTER_THE_SALE;
import static io.oneheap.systemtests.calls.ExposedBlocksIT.fresh;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.Heap;
import io.oneheap.HeapUnavailableException;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.calls.ExposedBlocksIT.Nested;
import io.oneheap.systemtests.calls.ExposedBlocksIT.Streamed;
import io.oneheap.systemtests.calls.RenderingLocksIT.Show;
import io.oneheap.systemtests.calls.RenderingsInFaultsIT.Way;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.unwoven.Announcer;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A getter takes one lock inside another. After the rendering has begun, a sale runs under the
 * outer lock, and a block that writes nothing leaves the inner one. That block may know of the
 * sale.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SilentInnerBlocksIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  private static TestNode node;

  record Forgiving(Show show) {
    @Override
    public String toString() {
      try {
        return show.text();
      } catch (HeapUnavailableException e) {
        return "unavailable";
      }
    }
  }

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @ParameterizedTest
  @EnumSource(names = "ONCE_.*", mode = EnumSource.Mode.MATCH_NONE)
  void theRenderingShowsTheSale(Way way) {
    node.run(heap -> assertThat(rendered(heap, way.renderer)).contains(AFTER_THE_SALE));
  }

  @ParameterizedTest
  @EnumSource
  void aStreamGetsTheSecondRunAlone(Streamed way) {
    node.run(
        heap -> {
          Nested show = fresh(heap, Nested::new);
          assertThat(besideTheBlocks(show, () -> way.render(show)))
              .contains(AFTER_THE_SALE)
              .isEqualTo(way.render(show));
        });
  }

  @Test
  void soItDoesIfTheProgramCatchesExceptions() {
    node.run(
        heap ->
            assertThat(
                    rendered(
                        heap, (h, show) -> Arrays.toString(new Object[] {new Forgiving(show)})))
                .contains(AFTER_THE_SALE));
  }

  @Test
  void aSectionAroundItIsStillSaved() {
    node.run(
        heap -> {
          Stock.Count pages = heap.root("pages", () -> new Stock.Count(0));
          String text =
              rendered(
                  heap,
                  (h, show) -> {
                    synchronized (pages) {
                      String page = new ObjectMapper().writeValueAsString(show);
                      pages.value++;
                      return page;
                    }
                  });
          assertThat(text).contains(AFTER_THE_SALE);
          assertThat(pages.value).isOne();
        });
  }

  @Test
  void oneThatHasChangedAnUnsharedObjectThrows() {
    node.run(
        heap ->
            assertThat(rendered(heap, Way.ONCE_UNSHARED_COUNTER.renderer))
                .startsWith("time 1: ")
                .contains("one lock inside another"));
  }

  @Test
  @ExpectedToFail(value = "rendering-throws-in-nested-locks", withExceptions = AssertionError.class)
  void itShowsTheSaleInstead() {
    node.run(
        heap ->
            assertThat(rendered(heap, Way.ONCE_UNSHARED_COUNTER.renderer))
                .contains(AFTER_THE_SALE));
  }

  private static String rendered(Heap heap, RenderingsInFaultsIT.Renderer renderer)
      throws Exception {
    Nested show = fresh(heap, Nested::new);
    return besideTheBlocks(show, () -> renderer.render(heap, show));
  }

  private static String besideTheBlocks(Nested show, Callable<String> render) throws Exception {
    Announcer announcer = new Announcer();
    Job<Boolean> silent = Job.run(() -> announcer.inMonitor(show.inner, () -> {}));
    Job.await(() -> announcer.isInside);
    Pause gate = Pause.holding(show.gate);
    Job<String> text = Job.start(render).awaitIn(".readFree").awaitIn(".sleepForLock");
    show.whileLocked(show::sell);
    announcer.mayGoOn = true;
    silent.get();
    gate.isOver = true;
    return text.get();
  }
}
