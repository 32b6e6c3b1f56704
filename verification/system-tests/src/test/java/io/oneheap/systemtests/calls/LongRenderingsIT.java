package io.oneheap.systemtests.calls;

import static io.oneheap.systemtests.calls.ExposedBlocksIT.AFTER_THE_SALE;
import static io.oneheap.systemtests.calls.ExposedBlocksIT.BEFORE_THE_SALE;
import static io.oneheap.systemtests.calls.ExposedBlocksIT.besideAnExposedSale;
import static io.oneheap.systemtests.calls.ExposedBlocksIT.fresh;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.Heap;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.calls.RenderingLocksIT.Plain;
import io.oneheap.systemtests.calls.RenderingLocksIT.Show;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jackson streams more JSON than its own buffer holds. */
class LongRenderingsIT {
  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();
  private static TestNode node;

  @BeforeAll
  static void startNode() {
    node = CLUSTER.node();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itShowsOneMomentBesideAnExposedBlock(boolean asChars) {
    node.run(
        heap -> {
          Show show = fresh(heap, Plain::new);
          List<Object> top = List.of("a \"line\"\n".repeat(3000), show, "é".repeat(9000));
          assertThat(besideAnExposedSale(show, () -> streamed(top, asChars)))
              .contains(AFTER_THE_SALE)
              .isEqualTo(new ObjectMapper().writeValueAsString(List.of("be\"fore", top)));
        });
  }

  @Test
  @ExpectedToFail(
      value = "sealed-rendering-splits: what has reached a stream cannot be taken back",
      withExceptions = AssertionError.class)
  void soDoesOneOfMegabytes() {
    assertThat(node.call(LongRenderingsIT::renderAfterMegabytes))
        .containsAnyOf(BEFORE_THE_SALE, AFTER_THE_SALE);
  }

  @Test
  void oneOfMegabytesIsWrittenOnce() {
    assertThat(node.call(LongRenderingsIT::renderAfterMegabytes)).matches("[^x]*\"text\"[^x]*");
  }

  private static String renderAfterMegabytes(Heap heap) throws Exception {
    Show show = fresh(heap, Plain::new);
    String text = "x".repeat(2_000_000);
    return besideAnExposedSale(show, () -> streamed(List.of(text, show), false))
        .replace(text, "text");
  }

  record Broken(int divisor) {
    public int getShare() {
      return 1 / divisor;
    }
  }

  @Test
  void aStreamGetsWhatARenderingWroteBeforeItThrew() {
    node.run(
        heap -> {
          StringWriter out = new StringWriter();
          String text = "x".repeat(20_000);
          assertThatThrownBy(() -> new ObjectMapper().writeValue(out, List.of(text, new Broken(0))))
              .hasCauseInstanceOf(ArithmeticException.class);
          assertThat(out.toString()).startsWith("[\"" + text + "\"");
        });
  }

  private static String streamed(Object top, boolean asChars) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new BufferedOutputStream(bytes);
    var mapper = new ObjectMapper();
    try (var document =
        asChars
            ? mapper.createGenerator(new OutputStreamWriter(out, UTF_8))
            : mapper.createGenerator(out)) {
      document.writeStartArray();
      document.writeString("be\"fore");
      mapper.writeValue(document, top);
    }
    return bytes.toString(UTF_8);
  }
}
