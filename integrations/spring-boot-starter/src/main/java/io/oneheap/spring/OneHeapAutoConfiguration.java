package io.oneheap.spring;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.binder.MeterBinder;
import io.oneheap.Heap;
import io.oneheap.micrometer.OneHeapMetrics;
import io.oneheap.spring.warmup.WarmUp;
import java.util.HashMap;
import java.util.Map;
import org.springframework.beans.factory.ObjectProvider;
import org.springframework.beans.factory.config.ConfigurableListableBeanFactory;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBooleanProperty;
import org.springframework.boot.autoconfigure.condition.ConditionalOnClass;
import org.springframework.boot.autoconfigure.condition.ConditionalOnExpression;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.bind.Bindable;
import org.springframework.boot.context.properties.bind.Binder;
import org.springframework.boot.context.properties.source.ConfigurationPropertyName;
import org.springframework.boot.health.autoconfigure.contributor.ConditionalOnEnabledHealthIndicator;
import org.springframework.boot.health.contributor.Health;
import org.springframework.boot.health.contributor.HealthIndicator;
import org.springframework.context.ApplicationContext;
import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;
import org.springframework.context.annotation.Lazy;
import org.springframework.core.env.Environment;

/** Supplies the {@link Heap}, its health indicator and its metrics. */
@AutoConfiguration
@ConditionalOnBooleanProperty(name = "oneheap.enabled", matchIfMissing = true)
public final class OneHeapAutoConfiguration {
  @Bean
  static SettingsHandover oneheapSettingsHandover() {
    return new SettingsHandover();
  }

  @Bean
  static BeanMonitors oneheapBeanMonitors(
      ConfigurableListableBeanFactory beans, Environment environment) {
    return new BeanMonitors(beans, environment);
  }

  @Bean(destroyMethod = "") // The agent leaves the heap at exit.
  @ConditionalOnMissingBean
  Heap heap() {
    return Heap.connect();
  }

  @Bean
  @Lazy(false)
  StopNotice oneheapStopNotice(Heap heap, ApplicationContext context) {
    return new StopNotice(heap, context);
  }

  @Bean
  Liveness oneheapLiveness(Heap heap, ApplicationEventPublisher events) {
    return new Liveness(heap, events);
  }

  /** A node reads system properties. Spring's order of precedence already includes those. */
  static Map<String, String> nodeSettings(Environment environment) {
    Binder binder = Binder.get(environment);
    Map<String, String> settings = new HashMap<>();
    Bindable<Map<String, String>> all = Bindable.mapOf(String.class, String.class);
    for (String key : requireNonNull(binder.bind("oneheap", all).orElse(Map.of())).keySet()) {
      if (!key.matches("enabled|(session|caching|beans)\\..*")) {
        // Bound again as a list, because a YAML list has a key for each element.
        ConfigurationPropertyName name =
            ConfigurationPropertyName.adapt("oneheap." + key.replaceFirst("\\.\\d+$", ""), '.');
        binder
            .bind(name, Bindable.listOf(String.class))
            .ifBound(values -> settings.put(name.toString(), String.join(",", values)));
      }
    }
    return settings;
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(HealthIndicator.class)
  static class Boot4Health {
    @Bean
    @ConditionalOnMissingBean(name = "oneheapHealthIndicator")
    @ConditionalOnEnabledHealthIndicator("oneheap")
    HealthIndicator oneheapHealthIndicator(
        Heap heap, Liveness liveness, ObjectProvider<WarmUp> warmUps) {
      HealthCheck check = new HealthCheck(heap, liveness, warmUps);
      return () -> {
        HealthCheck.Result result = check.run();
        return Health.status(result.status()).withDetails(result.details()).build();
      };
    }
  }

  /** Spring Boot 3 has the same classes in another package. */
  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(org.springframework.boot.actuate.health.HealthIndicator.class)
  static class Boot3Health {
    @Bean
    @ConditionalOnMissingBean(name = "oneheapHealthIndicator")
    @ConditionalOnExpression(
        "${management.health.oneheap.enabled:${management.health.defaults.enabled:true}}")
    org.springframework.boot.actuate.health.HealthIndicator oneheapHealthIndicator(
        Heap heap, Liveness liveness, ObjectProvider<WarmUp> warmUps) {
      HealthCheck check = new HealthCheck(heap, liveness, warmUps);
      return () -> {
        HealthCheck.Result result = check.run();
        return org.springframework.boot.actuate.health.Health.status(result.status())
            .withDetails(result.details())
            .build();
      };
    }
  }

  @Configuration(proxyBeanMethods = false)
  @ConditionalOnClass(MeterBinder.class)
  static class Metrics {
    @Bean
    @ConditionalOnMissingBean
    OneHeapMetrics oneheapMetrics(Heap heap) {
      return new OneHeapMetrics(heap);
    }
  }
}
