package io.oneheap.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InspectorTest {
  @ParameterizedTest
  @ValueSource(strings = {"transport.Sender", "protocol.Output", "shaded.fastutil.LongSet"})
  void theStackOfAWaiterThatIsStillAskingStartsInTheProgram(String part) {
    assertThat(
            Inspector.stackOf(
                frame("java.base", "java.util.Arrays"),
                frame(null, "io.oneheap." + part),
                frame(null, "io.oneheap.node.api.Node"),
                frame(null, "com.example.Depot"),
                frame("java.base", "java.lang.Thread")))
        .hasSize(2)
        .first()
        .asString()
        .contains("Depot");
  }

  private static StackTraceElement frame(@Nullable String module, String type) {
    return new StackTraceElement(null, module, null, type, "run", null, -1);
  }
}
