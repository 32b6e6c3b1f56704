package io.oneheap.agent.library;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Properties;
import org.junit.jupiter.api.Test;

class CacheFileTest {
  @Test
  void aNewBuildFindsTheLastOnesFile_andAnotherProgramDoesNot() {
    assertThat(keyOf("/releases/41/shop-1.9.jar"))
        .isEqualTo(keyOf("/releases/42/shop-2.0-rc.jar"))
        .isNotEqualTo(keyOf("/releases/41/billing-1.9.jar"));
  }

  private static String keyOf(String jar) {
    Properties system = new Properties();
    system.setProperty("java.class.path", jar);
    system.setProperty("sun.java.command", jar + " --config=" + jar + ".d/settings");
    return CacheFile.keyOf("packages=com.larkspur", system);
  }
}
