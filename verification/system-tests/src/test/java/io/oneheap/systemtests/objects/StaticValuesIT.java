package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.Heap;
import io.oneheap.unwoven.Rates;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One JVM has each of these values once, though every node makes its own. */
class StaticValuesIT extends TwoNodes {
  private void assertEachIsOne(Maker<List<Object>> values) {
    share(() -> values.get().stream().map(value -> new AtomicReference<>(value)).toList())
        .on(
            bob,
            cells -> {
              List<Object> own = values.get();
              for (int i = 0; i < own.size(); i++) {
                assertThat(cells.get(i).get()).as("value %d", i).isSameAs(own.get(i));
                assertThat(cells.get(i).compareAndSet(own.get(i), null)).isTrue();
              }
            });
  }

  @Test
  void aLibrarysConstants() {
    assertEachIsOne(
        () ->
            List.of(
                Rates.STANDARD,
                Rates.NOBODY,
                Rates.Tier.GOLD.discount,
                Collections.min(Rates.BY_ZONE.values()),
                Collections.max(Rates.BY_ZONE.values())));
  }

  @Test
  void whatTheJdksFactoriesCache() {
    assertEachIsOne(
        () ->
            List.of(
                BigDecimal.valueOf(5),
                BigDecimal.ZERO.setScale(2),
                BigInteger.valueOf(-7),
                Locale.forLanguageTag("fr-CH")));
  }

  record Fare(BigDecimal outward, BigDecimal back) {}

  static class Fares {
    static final Fare FLAT = new Fare(new BigDecimal("2.50"), new BigDecimal("2.50"));
    static final Map<String, BigDecimal> EXTRAS =
        Collections.unmodifiableMap(new LinkedHashMap<>(Map.of("dog", new BigDecimal("2.50"))));
    static final Map<String, BigDecimal> FILLED_LATER = new HashMap<>();

    static {
      FILLED_LATER.put("bicycle", new BigDecimal("4.50"));
    }
  }

  @Test
  void thePartsOfAConstant() {
    assertEachIsOne(
        () -> List.of(Fares.FLAT.outward, Fares.FLAT.back, Collections.min(Fares.EXTRAS.values())));
  }

  @Test
  @ExpectedToFail(
      value = "late-static-value-is-two: nothing shows that a static field holds it",
      withExceptions = AssertionError.class)
  void whatAStaticMapIsGivenLater() {
    assertEachIsOne(() -> List.copyOf(Fares.FILLED_LATER.values()));
  }

  @Test
  @ExpectedToFail(
      value = "static-constant-loses-identity: a library's == tells the stored view from its own",
      withExceptions = AssertionError.class)
  void aReadOnlyView() {
    assertEachIsOne(() -> List.of(Fares.EXTRAS));
  }

  static class Tenant {
    static final List<UUID> IDS = List.of(id(Heap.connect()));
  }

  private static UUID id(Heap heap) {
    return heap.root("tenant", () -> new Box(UUID.randomUUID())).get();
  }

  @Test
  void whatAnInitializerHasReadFromTheHeap() {
    share(() -> new Box(Tenant.IDS.get(0)))
        .on(bob, box -> assertThat(box.value).isSameAs(id(Heap.connect())));
  }
}
