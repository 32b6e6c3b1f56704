package io.oneheap.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeWeaverTest {
  private static final String SAMPLES = "org.junit.platform.commons.util";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void onlyAProgramWithTheStarterGetsHooks(boolean hasStarter) throws ClassNotFoundException {
    WeavingLoader loader =
        new WeavingLoader(SAMPLES) {
          @Override
          public @Nullable InputStream getResourceAsStream(String name) {
            boolean isStarters = hasStarter && name.startsWith("io/oneheap/spring/");
            return super.getResourceAsStream(
                isStarters ? "org/junit/jupiter/api/Test.class" : name);
          }
        };
    byte[] woven = loader.wovenClassFile(SAMPLES + ".ToStringBuilder");
    assertThat(new String(woven, ISO_8859_1).contains("WatchedWrites")).isEqualTo(hasStarter);
  }
}
