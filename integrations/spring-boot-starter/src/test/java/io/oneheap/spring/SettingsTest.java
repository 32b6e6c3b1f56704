package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.settings.Configuration;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.context.annotation.ClassPathScanningCandidateComponentProvider;
import org.springframework.core.env.AbstractEnvironment;
import org.springframework.core.env.MapPropertySource;
import org.springframework.core.env.SystemEnvironmentPropertySource;
import org.springframework.core.type.filter.AnnotationTypeFilter;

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

  /** A node refuses an empty value for each of its own settings, which shows that it knows one. */
  @ParameterizedTest
  @MethodSource("startersProperties")
  void aNodeKnowsWhatTheStarterHandsOver_andLeavesTheRestAlone(String name) {
    Properties properties = new Properties();
    properties.setProperty(name, "");
    String variable = name.toUpperCase(Locale.ROOT).replace('.', '_').replace("-", "");
    List<Throwable> refusals =
        Arrays.asList(
            catchThrowable(() -> Configuration.load(properties, Map.of())),
            catchThrowable(() -> Configuration.load(new Properties(), Map.of(variable, ""))));

    AbstractEnvironment environment = new AbstractEnvironment() {};
    environment.getPropertySources().addFirst(new MapPropertySource("yaml", Map.of(name, "1")));
    if (OneHeapAutoConfiguration.nodeSettings(environment).isEmpty()) {
      assertThat(refusals).containsOnlyNulls();
    } else {
      assertThat(refusals).allSatisfy(one -> assertThat(one).hasMessageContaining("has no value"));
    }
  }

  /** Those that it documents, and one under each prefix that it binds. */
  static List<String> startersProperties() throws Exception {
    List<String> names = new ArrayList<>();
    Path metadata = Path.of("src/main/resources/META-INF/spring-configuration-metadata.json");
    Pattern.compile("\"name\": \"(oneheap\\..+)\"")
        .matcher(Files.readString(metadata))
        .results()
        .forEach(found -> names.add(found.group(1)));
    var scanner = new ClassPathScanningCandidateComponentProvider(false);
    scanner.addIncludeFilter(new AnnotationTypeFilter(ConfigurationProperties.class));
    for (var bound : scanner.findCandidateComponents("io.oneheap.spring")) {
      Class<?> type = Class.forName(bound.getBeanClassName());
      names.add(type.getAnnotation(ConfigurationProperties.class).prefix() + ".any.name");
    }
    assertThat(names).contains("oneheap.caching.life", "oneheap.caching.any.name");
    return names;
  }
}
