package io.oneheap.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeWeaverTest {
  private static final String SAMPLES = "org.junit.platform.commons.util";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAProgramWithTheStarterGetsHooks(boolean hasStarter) throws ClassNotFoundException {
    WeavingLoader loader =
        hasStarter ? WeavingLoader.withStarter(SAMPLES) : new WeavingLoader(SAMPLES);
    byte[] woven = loader.wovenClassFile(SAMPLES + ".ToStringBuilder");
    assertThat(new String(woven, ISO_8859_1).contains("WatchedWrites")).isEqualTo(hasStarter);
  }
}
