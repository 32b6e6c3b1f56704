package io.oneheap.spring.cache;

import static java.util.Objects.requireNonNullElse;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.boot.convert.DurationUnit;

/** The settings that {@code spring-configuration-metadata.json} describes. */
@ConfigurationProperties(prefix = "oneheap.caching", ignoreUnknownFields = false)
record OneHeapCachingProperties(
    @Nullable Boolean enabled,
    @Nullable String namespace,
    @DefaultValue("10m") @DurationUnit(ChronoUnit.SECONDS) Duration life,
    @DefaultValue("100000") long maxEntries,
    @DefaultValue Map<String, Limits> caches) {
  private static final Limits DEFAULTS = new Limits(null, null);

  /** One cache's own. */
  record Limits(
      @DurationUnit(ChronoUnit.SECONDS) @Nullable Duration life, @Nullable Long maxEntries) {
    Limits {
      requirePositive(life, maxEntries);
    }
  }

  OneHeapCachingProperties {
    requirePositive(life, maxEntries);
  }

  private static void requirePositive(@Nullable Duration life, @Nullable Long maxEntries) {
    if ((life != null && (life.isNegative() || life.isZero()))
        || (maxEntries != null && maxEntries <= 0)) {
      throw new IllegalArgumentException("A cache's life and max-entries must be positive.");
    }
  }

  Duration lifeOf(String cache) {
    return requireNonNullElse(caches.getOrDefault(cache, DEFAULTS).life, life);
  }

  long maxEntriesOf(String cache) {
    return requireNonNullElse(caches.getOrDefault(cache, DEFAULTS).maxEntries, maxEntries);
  }
}
