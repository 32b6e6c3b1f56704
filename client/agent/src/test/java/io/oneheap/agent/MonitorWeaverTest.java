package io.oneheap.agent;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.Swallowing;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;

class MonitorWeaverTest {
  @Test
  @SuppressWarnings("unchecked")
  void aBlockMayEndWithAnEmptyCatchClause() throws Exception {
    Class<?> woven = new WeavingLoader("com.example").loadClass(Swallowing.class.getName());
    var parser = (ToIntFunction<String>) woven.getConstructor().newInstance();
    assertThat(parser.applyAsInt("7")).isEqualTo(7);
    assertThat(parser.applyAsInt("seven")).isEqualTo(-1);
  }
}
