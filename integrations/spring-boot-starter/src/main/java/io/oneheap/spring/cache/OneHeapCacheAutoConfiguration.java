package io.oneheap.spring.cache;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.oneheap.Heap;
import io.oneheap.spring.OneHeapAutoConfiguration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.springframework.beans.factory.ListableBeanFactory;
import org.springframework.boot.SpringBootConfiguration;
import org.springframework.boot.autoconfigure.AutoConfiguration;
import org.springframework.boot.autoconfigure.condition.ConditionalOnBean;
import org.springframework.boot.autoconfigure.condition.ConditionalOnMissingBean;
import org.springframework.boot.context.properties.EnableConfigurationProperties;
import org.springframework.cache.Cache;
import org.springframework.cache.CacheManager;
import org.springframework.cache.interceptor.CacheAspectSupport;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Condition;
import org.springframework.context.annotation.ConditionContext;
import org.springframework.context.annotation.Conditional;
import org.springframework.core.env.Environment;
import org.springframework.core.type.AnnotatedTypeMetadata;
import org.springframework.util.ClassUtils;

/** Keeps the caches of {@code @EnableCaching} in the heap, unless the application has others. */
@AutoConfiguration(
    after = OneHeapAutoConfiguration.class,
    beforeName = {
      "org.springframework.boot.cache.autoconfigure.CacheAutoConfiguration",
      "org.springframework.boot.autoconfigure.cache.CacheAutoConfiguration" // Spring Boot 3's.
    })
@ConditionalOnBean({Heap.class, CacheAspectSupport.class})
@ConditionalOnMissingBean(
    value = {CacheManager.class, Cache.class},
    name = "cacheResolver")
@Conditional(OneHeapCacheAutoConfiguration.IsChosen.class)
@EnableConfigurationProperties(OneHeapCachingProperties.class)
public final class OneHeapCacheAutoConfiguration {
  /** Holds if the settings ask for the heap's caches, or Spring Boot would find no provider. */
  static final class IsChosen implements Condition {
    private static final List<String> PROVIDERS =
        List.of(
            "com.github.benmanes.caffeine.cache.Caffeine",
            "com.hazelcast.core.HazelcastInstance",
            "javax.cache.Caching",
            "org.cache2k.Cache2kBuilder",
            "org.infinispan.manager.EmbeddedCacheManager",
            "org.springframework.data.couchbase.cache.CouchbaseCacheManager",
            "org.springframework.data.redis.cache.RedisCacheManager");

    @Override
    public boolean matches(ConditionContext context, AnnotatedTypeMetadata metadata) {
      Environment settings = context.getEnvironment();
      boolean hasOther =
          settings.containsProperty("spring.cache.type")
              || PROVIDERS.stream()
                  .anyMatch(each -> ClassUtils.isPresent(each, context.getClassLoader()));
      return settings.getProperty("oneheap.caching.enabled", Boolean.class, !hasOther);
    }
  }

  @Bean
  CacheManager cacheManager(
      Heap heap,
      OneHeapCachingProperties settings,
      Environment environment,
      ListableBeanFactory beans) {
    String namespace =
        requireNonNullElseGet(
            settings.namespace(),
            () -> environment.getProperty("spring.application.name", mainClasses(beans)));
    return new OneHeapCacheManager(heap, namespace, settings);
  }

  /** Keeps two applications that have no names from reading each other's results. */
  private static String mainClasses(ListableBeanFactory beans) {
    return Stream.of(beans.getBeanNamesForAnnotation(SpringBootConfiguration.class))
        .map(bean -> ClassUtils.getUserClass(requireNonNull(beans.getType(bean))).getName())
        .sorted()
        .collect(Collectors.joining(","));
  }
}
