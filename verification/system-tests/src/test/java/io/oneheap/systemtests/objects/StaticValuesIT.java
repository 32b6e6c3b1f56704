package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.unwoven.Grade;
import io.oneheap.unwoven.IdentityQuestions;
import io.oneheap.unwoven.Rates;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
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
  void whatAStaticMapIsGivenLater() {
    assertEachIsOne(() -> List.copyOf(Fares.FILLED_LATER.values()));
  }

  @Test
  void aReadOnlyView() {
    assertEachIsOne(() -> List.of(Fares.EXTRAS));
  }

  @Test
  void aLibrarysOtherConstants() {
    assertEachIsOne(
        () ->
            List.of(
                Rates.SURCHARGES.get("night"),
                Rates.GRACE,
                Rates.ZONES,
                Rates.NONE,
                Rates.NO_NAMES,
                Rates.UNSET));
  }

  @Test
  void aLibrarysConstantThatCanChangeIsRefused() {
    assertThatThrownBy(() -> share(() -> new Box(Rates.STEPS)))
        .isInstanceOf(UnshareableException.class)
        .hasMessageContainingAll("it can change", "Rates#STEPS = shared");
  }

  static class Unread {
    static final BigDecimal FEE = new BigDecimal("1.25");
    static final List<String> NAMES = Collections.singletonList("north");
    static final Map<String, Integer> VIEW = Collections.unmodifiableMap(new HashMap<>());

    static List<Object> all() {
      return List.of(FEE, NAMES, VIEW);
    }
  }

  @Test
  void whatIsReadBeforeItsClassHasRunIsOneWhereverIdentityIsAsked() {
    share(Unread::all)
        .on(
            bob,
            stored -> {
              Map<Object, Integer> places = new IdentityHashMap<>();
              stored.forEach(copy -> places.put(copy, places.size()));
              for (int i = 0; i < stored.size(); i++) {
                Object copy = stored.get(i);
                Object own = Unread.all().get(i);
                assertThat(places.get(own)).isEqualTo(i);
                assertThat(IdentityQuestions.thatTellApart(copy, own)).isEmpty();
              }
            });
  }

  record Band(int level) implements Grade {
    static final Band LISTED = new Band(1);
  }

  private static void assertLibraryKnows(Grade stored, Grade constant, Grade equal) {
    assertThat(List.of(Grade.areOne(stored, constant), stored.is(constant), constant.is(stored)))
        .containsOnly(true);
    assertThat(List.of(Grade.areOne(stored, equal), equal.is(constant))).containsOnly(false);
  }

  /** Earlier releases stored constants in this way. A new node has met no other copy. */
  @Test
  void aListedConstantIsOneUnderALibrarysOwnType() {
    share(() -> new Box(Band.LISTED))
        .on(CLUSTER.node(), box -> assertLibraryKnows(box.get(), Band.LISTED, new Band(1)));
  }

  @Test
  void soIsAValueThatIsReadBeforeItsClassHasRun() {
    for (var node : List.of(alice, bob)) {
      node.run(heap -> heap.registerValue(Grade.Named.class, Grade.Named::name, Grade.Named::new));
    }
    share(() -> new Box(Grade.Standard.FIRST))
        .on(
            bob,
            box -> assertLibraryKnows(box.get(), Grade.Standard.FIRST, new Grade.Named("first")));
  }

  static class Opening {
    static final List<BigDecimal> FLOATS = new ArrayList<>();
    static final AtomicReference<BigDecimal> TILL;

    static {
      FLOATS.add(new BigDecimal("150.00"));
      TILL = Heap.connect().root("till", () -> new AtomicReference<>(FLOATS.get(0)));
    }
  }

  @Test
  void whatAnInitializerStoresBeforeItEnds() {
    alice.run(heap -> assertThat(Opening.TILL.get()).isSameAs(Opening.FLOATS.get(0)));
    bob.run(heap -> assertThat(Opening.TILL.compareAndSet(Opening.FLOATS.get(0), null)).isTrue());
  }

  static class Settings {
    static final Map<String, BigDecimal> LOADED = new HashMap<>();

    static BigDecimal get(String text) {
      return LOADED.computeIfAbsent(text, BigDecimal::new);
    }
  }

  @Test
  @ExpectedToFail(
      value = "late-static-value-is-two: each node has made its own",
      withExceptions = AssertionError.class)
  void aValueThatIsLoadedOnceAfterTheInitializerIsOne() {
    share(() -> new AtomicReference<>(Settings.get("6.75")))
        .on(bob, cell -> assertThat(cell.get()).isSameAs(Settings.get("6.75")));
  }

  @Test
  void compareAndSetRefusesToTellSuchValuesApart() {
    share(() -> new AtomicReference<>(Settings.get("7.75")))
        .on(
            bob,
            cell -> {
              BigDecimal own = Settings.get("7.75");
              assertThat(cell.get()).isEqualTo(own);
              assertThatThrownBy(() -> cell.compareAndSet(own, null))
                  .isInstanceOf(UnshareableException.class)
                  .hasMessageContainingAll("Settings.LOADED", "heap.root");
              assertThat(cell.compareAndSet(Settings.get("8.25"), null)).isFalse();
              assertThat(cell.compareAndSet(cell.get(), null)).isTrue();
            });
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

  @Test
  @SuppressWarnings("ReferenceEquality")
  void aComparisonThatOnlySparesAWriteIsNotRefused() {
    share(() -> new Box(Settings.get("5.25")))
        .locked(
            bob,
            box -> {
              BigDecimal rate = Settings.get("5.25");
              if (box.value != rate) {
                box.value = rate;
              }
              assertThat(box.value).isSameAs(rate);
            });
  }
}
