package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.springframework.core.env.AbstractEnvironment;
import org.springframework.core.env.MapPropertySource;
import org.springframework.core.env.SystemEnvironmentPropertySource;

class SettingsTest {
  @Test
  void aNodeGetsItsSettingsFromListsAndVariables() {
    AbstractEnvironment environment = new AbstractEnvironment() {};
    Map<String, Object> yaml =
        Map.of(
            "oneheap.servers[0]", "a:1",
            "oneheap.servers[1]", "b:2",
            "oneheap.cache.size", "1g",
            "oneheap.session.namespace", "shop");
    environment.getPropertySources().addFirst(new MapPropertySource("yaml", yaml));
    environment
        .getPropertySources()
        .addFirst(
            new SystemEnvironmentPropertySource(
                "systemEnvironment", Map.of("ONEHEAP_CACHE_SIZE", "2g")));

    assertThat(OneHeapAutoConfiguration.nodeSettings(environment))
        .isEqualTo(Map.of("oneheap.servers", "a:1,b:2", "oneheap.cache.size", "2g"));
  }
}
