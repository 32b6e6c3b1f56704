package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.unwoven.IdentityQuestions;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.AbstractMap.SimpleImmutableEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Values come from the heap as copies, yet two reads of one are the same object. */
@SuppressWarnings({
  "ReferenceEquality",
  "StringEquality",
  "BoxedPrimitiveEquality",
  "BoxedPrimitiveConstructor",
  "LockOnBoxedPrimitive",
  "SynchronizeOnNonFinalField",
  "removal",
  "synchronization"
})
class ValueIdentityIT extends TwoNodes {
  static final String UNSET = new String("unset");
  static final String BLANK = new String("");
  static final Long NO_ID = new Long(-1000);

  private static TestNode small;

  @BeforeAll
  static void startSmallNode() {
    small = CLUSTER.node("-Doneheap.cache.size=1m");
  }

  /** Large enough for a node to keep it as bytes. */
  static final class Booking {
    Long id = 4711L;
    Double price = 12.5;
    String state = "OPEN";
    String code = "LARK-" + UUID.randomUUID();
    UUID token = UUID.randomUUID();
    Optional<Box> seat = Optional.of(new Box());
    List<Object> constants = List.of(BigDecimal.ZERO, Instant.MAX, Locale.UK, Duration.ZERO);
    List<Object> copied = new ArrayList<>(List.of(id, price, state, code, token, seat));
    String note = UUID.randomUUID().toString();

    List<Object> values() {
      return List.of(id, price, state, code, token, seat);
    }
  }

  /** AssertJ is outside the named packages, so it compares as any library does. */
  private static void assertSame(List<Object> some, List<Object> others) {
    for (int i = 0; i < some.size(); i++) {
      assertThat(some.get(i)).isSameAs(others.get(i));
    }
  }

  private static void assertSameHere(List<Object> some, List<Object> others) {
    for (int i = 0; i < some.size(); i++) {
      assertThat(some.get(i) == others.get(i)).as("%s", some.get(i)).isTrue();
    }
  }

  @Test
  void twoReadsGiveOneInstance() {
    share(Booking::new)
        .on(
            bob,
            booking -> {
              assertSame(booking.values(), booking.values());
              assertSame(booking.copied, booking.copied);
              assertSameHere(booking.values(), booking.copied);
              assertSame(booking.values().subList(2, 6), booking.copied.subList(2, 6));
            });
  }

  @Test
  void literalsAndTheJdksConstantsStayThemselves() {
    share(Booking::new)
        .on(
            bob,
            booking -> {
              assertThat(new AtomicReference<>(booking.state).compareAndSet("OPEN", "")).isTrue();
              assertSame(
                  booking.constants,
                  List.of(BigDecimal.ZERO, Instant.MAX, Locale.UK, Duration.ZERO));
            });
  }

  @Test
  void aStringOrABoxFromTheHeapIsOneWhereverIdentityIsAsked() {
    share(Booking::new)
        .on(
            bob,
            booking -> {
              assertThat(IdentityQuestions.thatTellApart("OPEN", booking.state)).isEmpty();
              assertThat(IdentityQuestions.thatTellApart(booking.state, "OPEN")).isEmpty();
              for (int i = 0; i < 4; i++) {
                Object first = booking.values().get(i);
                assertThat(IdentityQuestions.thatTellApart(first, booking.copied.get(i))).isEmpty();
              }
              assertThat(new WeakReference<>(booking.state).refersTo("OPEN")).isTrue();
              assertThat(new WeakReference<>("OPEN").refersTo(booking.state)).isTrue();
              String local = new String(booking.code);
              assertThat(IdentityQuestions.thatTakeForOne(local, booking.code)).isEmpty();
            });
  }

  @Test
  void soIsATime_butNotOneThatWasNeverStored() {
    share(
            () -> {
              Instant time = Instant.ofEpochSecond(9);
              return List.of(new Box(time), new Box(time));
            })
        .on(
            bob,
            boxes -> {
              Object first = boxes.get(0).value;
              assertThat(IdentityQuestions.thatTellApart(first, boxes.get(1).value)).isEmpty();
              assertThat(first).isNotSameAs(Instant.ofEpochSecond(9));
            });
  }

  @Test
  void aCopyKeepsItsHashWhenTheFirstCopyHasGone() {
    share(Box::new)
        .on(
            small,
            box -> {
              Booking booking = new Booking();
              box.set(booking);
              evict(booking, box);
              int hash = System.identityHashCode(booking.code);
              String kept = (String) booking.copied.get(3);
              assertThat(System.identityHashCode(kept)).isEqualTo(hash);
              evict(booking, box);
              assertThat(System.identityHashCode(kept)).isEqualTo(hash);
              assertThat(System.identityHashCode(booking.code)).isEqualTo(hash);
            });
  }

  @Test
  void aStringKeepsTheMonitorAndTheHashThatItHadBeforeItWasStored() {
    share(Box::new)
        .on(
            small,
            box -> {
              Booking booking = new Booking();
              String code = booking.code;
              String second = new String(booking.state);
              int hash = System.identityHashCode(second);
              booking.state = second;
              synchronized (code) {
                box.set(booking);
                evict(booking, box);
                assertThat(Thread.holdsLock(booking.code)).isTrue();
              }
              assertThat(System.identityHashCode(second)).isEqualTo(hash);
            });
  }

  /** If either had interned the text, that string would come back in place of the new one. */
  @Test
  void neitherAReadNorAStoreInternsAString() {
    Root<Booking> root = share(Booking::new);
    for (TestNode node : List.of(alice, bob)) {
      root.on(
          node,
          booking -> {
            String local = new String(booking.code);
            assertThat(local.intern()).isSameAs(local);
          });
    }
  }

  static final class Early {
    static final String STATE = "EARLY-" + Integer.toString(1);
    static final String COPY = new StringBuilder("copy").toString();
  }

  static final class Late {
    static final String STATE = "LATE-" + Integer.toString(1);
  }

  @Test
  void aConstantThatWasWorkedOutStaysItself() {
    share(() -> new ArrayList<>(List.of(Early.STATE, Late.STATE, "copy")))
        .on(
            bob,
            stored -> {
              assertThat(Early.STATE).isSameAs(stored.get(0));
              assertThat(stored.get(1) == Late.STATE).isTrue();
              assertThat(stored.get(2) == Early.COPY).isFalse();
            });
  }

  enum Stage {
    HELD;

    final String label = name().toLowerCase(Locale.ROOT) + " seat";
    final Integer limit = 1000 + ordinal();
  }

  static final class Texts {
    static final String LITERAL = "TWIN".toString();
    static final String TWIN = "twin".toUpperCase(Locale.ROOT);
    static final String[] TABLE = "aisle,window seat".split(",", -1);
    static final List<String> LIST = List.of("first class,second".split(",", -1));
    static String changeable = "coach " + TABLE.length;

    static List<Object> all() {
      return List.of(Stage.HELD.label, Stage.HELD.limit, TWIN, TABLE[1], LIST.get(0), changeable);
    }
  }

  @Test
  void soDoesWhatAnEnumConstantOrAStaticTableHolds() {
    share(Texts::all).on(bob, stored -> assertSameHere(stored, Texts.all()));
  }

  @Test
  void aBoxThatWasNeverStoredDiffersFromAnEqualOne() {
    share(Booking::new)
        .on(
            bob,
            booking -> {
              Long first = 4711L;
              Long second = 4711L;
              assertThat(first == second || first == booking.id).isFalse();
            });
  }

  @Test
  void reflectionIsToldThatEqualBoxesShareAMonitor() {
    alice.run(
        heap -> {
          Long first = 90_000L;
          Long second = 90_000L;
          synchronized (first) {
            assertThatThrownBy(() -> Object.class.getMethod("notify").invoke(second))
                .hasMessageContaining("Call it directly");
          }
        });
  }

  private static List<List<Integer>> equalLists() {
    List<Integer> strict = List.of(1, 2, 3);
    List<Integer> lenient = strict.stream().toList();
    return List.of(strict, lenient, strict.subList(0, 1), lenient.subList(0, 1), List.of(1));
  }

  private static List<Boolean> whichRefuseNull(List<List<Integer>> lists) {
    return lists.stream().map(list -> catchThrowable(() -> list.contains(null)) != null).toList();
  }

  @Test
  void equalListsThatTreatNullDifferentlyStayTwo() {
    share(ValueIdentityIT::equalLists)
        .on(
            bob,
            lists -> assertThat(whichRefuseNull(lists)).isEqualTo(whichRefuseNull(equalLists())));
  }

  @Test
  void aBoxThatKeepsChangingIsTheOneThatWasStored() {
    share(Booking::new)
        .on(
            alice,
            booking -> {
              for (long number = 1000; number < 1050; number++) {
                Long id = number;
                synchronized (booking) {
                  booking.id = id;
                }
                assertThat(booking.id).isSameAs(id);
              }
            });
  }

  /** The other thread hashes each string just as it is being stored. */
  @Test
  void storingAStringDoesNotDisturbItsHash() {
    share(Box::new)
        .on(
            alice,
            box -> {
              for (int round = 0; round < 100; round++) {
                String[] texts = new String[4000];
                Arrays.setAll(texts, i -> UUID.randomUUID().toString().substring(0, 4) + "k");
                AtomicInteger next = new AtomicInteger();
                CompletableFuture<Boolean> right =
                    CompletableFuture.supplyAsync(() -> hashesRightly(texts, next));
                synchronized (box) {
                  for (; next.get() < texts.length; next.incrementAndGet()) {
                    box.value = texts[next.get()];
                  }
                }
                assertThat(right.join()).isTrue();
              }
            });
  }

  private static boolean hashesRightly(String[] texts, AtomicInteger next) {
    for (int at = next.get(); at < texts.length; at = next.get()) {
      if (texts[at].hashCode() == 0) {
        return false;
      }
    }
    return true;
  }

  @Test
  void aStoredStringStaysTheSameHereAfterAnEviction() {
    share(Box::new)
        .on(
            small,
            box -> {
              Booking booking = new Booking();
              String second = new String(booking.state.toCharArray());
              booking.state = second;
              box.set(booking);
              evict(booking, box);
              assertThat(booking.state == second).isTrue();
              assertThat(booking.state == new String(second)).isFalse();
            });
  }

  @Test
  void aWeakMapKeepsAKeyThatTheObjectStillHas() {
    share(Booking::new)
        .on(
            bob,
            booking -> {
              Map<Object, String> notes = new WeakHashMap<>();
              booking.values().forEach(value -> notes.put(value, "noted"));
              System.gc();
              assertThat(notes.keySet()).containsAll(booking.values());
            });
  }

  /** The second text shows that the node has since looked for what no object has any more. */
  @Test
  void aWeakReferenceLastsWhileAnyObjectHasItsString() {
    share(Booking::new)
        .on(
            bob,
            booking -> {
              assertThat(booking.copied).contains(booking.code); // Caches the list.
              WeakReference<String> code = new WeakReference<>(booking.code);
              WeakReference<String> note = new WeakReference<>(booking.note);
              synchronized (booking) {
                booking.code = "";
                booking.note = "";
              }
              assertThat(
                      Await.within(
                          Duration.ofSeconds(30),
                          () -> {
                            System.gc();
                            return note.refersTo(null);
                          }))
                  .isTrue();
              System.gc();
              assertThat(code.get()).isSameAs(booking.copied.get(3));
            });
  }

  @Test
  void sentinelsStayApartFromEqualValues() {
    share(() -> new Object[] {UNSET, "unset", BLANK, "", NO_ID, -1000L})
        .on(
            bob,
            stored -> {
              List<Object> sentinels = List.of(UNSET, BLANK, NO_ID);
              for (int i = 0; i < sentinels.size(); i++) {
                assertThat(stored[2 * i]).isSameAs(sentinels.get(i));
                assertThat(stored[2 * i + 1] == sentinels.get(i)).isFalse();
              }
              assertThat(new Long(-1000) == stored[5]).isFalse();
            });
  }

  @Test
  void valuesAndTheirMonitorsOutlastAnEviction() {
    share(Box::new)
        .on(
            small,
            box -> {
              box.set(Stream.generate(Booking::new).limit(20).toList());
              List<?> bookings = (List<?>) box.get();
              Booking booking = (Booking) bookings.get(0);
              List<Object> before = booking.values();
              evict(booking, box);
              assertSameHere(booking.values(), before);
              assertSame(booking.values().subList(2, 6), before.subList(2, 6));
              synchronized (before.get(0)) {
                assertThat(Thread.holdsLock(booking.id)).isTrue();
                CompletableFuture.runAsync(() -> wake(booking));
                before.get(0).wait();
              }
            });
  }

  @Test
  void aStringThatWasMadeWithNewIsNotTheLiteral() {
    share(Box::new)
        .on(
            small,
            box -> {
              Booking booking = new Booking();
              String second = new String(booking.state.toCharArray());
              booking.state = second;
              box.set(booking);
              evict(booking, box);
              assertThat(booking.state).isSameAs(second).isNotSameAs("OPEN");
            });
  }

  private static List<Object> notValueBased() {
    return List.of(
        new BigDecimal("0"),
        new BigInteger("4711"),
        new UUID(1, 2),
        URI.create("urn:seat"),
        new Locale("en", "GB"),
        new SimpleImmutableEntry<>("seat", new UUID(1, 2)),
        Collections.singletonList("seat"));
  }

  @Test
  void equalInstancesStayTwoUnlessTheirClassIsValueBased() {
    share(
            () -> {
              List<Object> first = notValueBased();
              return List.of(first, new ArrayList<>(first), notValueBased());
            })
        .on(
            bob,
            all -> {
              assertSame(all.get(0), all.get(1));
              assertThat(all.get(0))
                  .zipSatisfy(
                      all.get(2),
                      (one, other) -> assertThat(one).isEqualTo(other).isNotSameAs(other));
              assertThat(all.get(0).get(0)).isNotSameAs(BigDecimal.ZERO);
            });
  }

  private static List<Object> valueBased() {
    return List.of(
        "seat".toUpperCase(Locale.ROOT),
        4711L,
        Instant.ofEpochSecond(9),
        Optional.of(1),
        List.of(1));
  }

  @Test
  void equalStringsBoxesAndTimesFromTheHeapAreOneValue() {
    share(() -> List.of(new ArrayList<>(valueBased()), new ArrayList<>(valueBased())))
        .on(
            bob,
            both -> {
              assertSameHere(both.get(0), both.get(1));
              assertSame(both.get(0), both.get(1));
            });
  }

  @Test
  void aSecondEqualInstanceOutlastsAnEviction() {
    share(Box::new)
        .on(
            small,
            box -> {
              Booking booking = new Booking();
              UUID first = booking.token;
              box.set(booking);
              UUID second = UUID.fromString(first.toString());
              synchronized (box) {
                booking.token = second;
              }
              evict(booking, box);
              assertThat(booking.token).isSameAs(second);
              assertThat(booking.copied.get(4)).isSameAs(first);
            });
  }

  @Test
  void anEqualKeyFindsANumberedOne() {
    Root<List<Collection<Object>>> root =
        share(
            () -> {
              List<Collection<Object>> all =
                  List.of(
                      new HashSet<>(),
                      ConcurrentHashMap.newKeySet(),
                      new CopyOnWriteArraySet<>(),
                      new LinkedBlockingQueue<>());
              all.forEach(each -> each.addAll(notValueBased()));
              return all;
            });
    root.on(
        bob,
        all -> {
          for (Collection<Object> each : all) {
            synchronized (each) {
              assertThat(notValueBased()).allMatch(each::remove);
              assertThat(each).isEmpty();
            }
          }
        });
  }

  enum Tier {
    SILVER("0.1"),
    GOLD("0.2");

    static final BigDecimal[] STEPS = {new BigDecimal("0.5"), new BigDecimal("0.7")};
    final BigDecimal discount;

    Tier(String discount) {
      this.discount = new BigDecimal(discount);
    }
  }

  @Test
  void compareAndSetTellsEqualInstancesApart() {
    share(() -> new AtomicReference<>(new BigDecimal("0.2")))
        .on(
            bob,
            cell -> {
              assertThat(cell.compareAndSet(new BigDecimal("0.2"), null)).isFalse();
              assertThat(cell.compareAndSet(cell.get(), null)).isTrue();
            });
  }

  @Test
  void aDecimalInAnEnumConstantOrAStaticTableStaysItself() {
    Maker<List<Object>> all =
        () -> List.of(Tier.SILVER.discount, Tier.GOLD.discount, Tier.STEPS[1]);
    share(all).on(bob, stored -> assertSameHere(stored, all.get()));
  }

  private static void wake(Booking booking) {
    synchronized (booking.id) {
      booking.id.notifyAll();
    }
  }

  /** The object's copy is all that holds its note. */
  private static void evict(Booking booking, Box box) {
    WeakReference<String> note = new WeakReference<>(booking.note);
    assertThat(
            Await.within(
                Duration.ofSeconds(30),
                () -> {
                  box.set(Stream.generate(() -> new byte[20_000]).limit(100).toList());
                  System.gc();
                  return note.refersTo(null);
                }))
        .isTrue();
  }
}
