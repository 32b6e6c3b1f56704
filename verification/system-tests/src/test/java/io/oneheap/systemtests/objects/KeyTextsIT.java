package io.oneheap.systemtests.objects;

import static io.oneheap.systemtests.objects.EditedKeysIT.HAS_PAUSED;
import static io.oneheap.systemtests.objects.EditedKeysIT.MAY_GO_ON;
import static io.oneheap.systemtests.objects.EditedKeysIT.assertRefused;
import static io.oneheap.systemtests.objects.EditedKeysIT.pause;
import static io.oneheap.systemtests.objects.EditedKeysIT.start;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.math.MathContext;
import java.time.Duration;
import java.util.EventObject;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A concurrent map never takes equal registered values for two keys, whatever their texts. */
class KeyTextsIT extends TwoNodes {
  private static LdapName ldap(String text) {
    try {
      return new LdapName(text);
    } catch (InvalidNameException e) {
      throw new IllegalArgumentException(e);
    }
  }

  @Test
  void aRegisteredValueIsRefusedOnlyBesideAnEqualOneWithAnotherText() {
    for (TestNode node : List.of(alice, bob)) {
      node.run(heap -> heap.registerValue(LdapName.class, LdapName::toString, text -> ldap(text)));
    }
    Root<Map<Object, Integer>> root =
        share(() -> new ConcurrentHashMap<>(Map.of(ldap("CN=Ann"), 1)));
    root.on(alice, map -> map.put(List.of(ldap("CN=Bo"), 2), 2));
    root.on(
        bob,
        map -> {
          for (Object equal : List.of(ldap("cn=ann"), List.of(ldap("cn=bo"), 2))) {
            assertRefused(() -> map.get(equal), "another text");
            assertRefused(() -> map.putIfAbsent(equal, 0), "another text");
            assertRefused(() -> map.putAll(Map.of(equal, 0)), "another text");
          }
          assertThat(map).hasSize(2);
          assertThat(map.get(ldap("CN=Cy"))).isNull();
          assertThat(map.remove(ldap("CN=Ann"))).isOne();
          assertThat(map.put(ldap("cn=ann"), 3)).isNull();
          map.keySet().removeIf(key -> key instanceof List);
          assertThat(map.put(List.of(ldap("cn=bo"), 2), 4)).isNull();
          map.clear();
          assertThat(map.put(ldap("CN=ANN"), 5)).isNull();
        });
    root.on(alice, map -> assertRefused(() -> map.get(ldap("CN=Ann")), "another text"));
  }

  @Test
  void aRegisteredValueWhoseHashCodeDiffersBetweenNodesIsStillAKey() {
    // Its hashCode is that of an enum of the JDK's, and so an identity hash.
    for (TestNode node : List.of(alice, bob)) {
      node.run(
          heap ->
              heap.registerValue(
                  MathContext.class, MathContext::toString, text -> new MathContext(text)));
    }
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(alice, map -> map.putAll(Map.of(new MathContext(1), 1, new MathContext(2), 2)));
    root.on(bob, map -> assertThat(map.remove(new MathContext(1))).isOne());
    root.on(alice, map -> assertThat(map.put(new MathContext(1), 3)).isNull());
    root.on(bob, map -> assertThat(map.get(new MathContext(1))).isEqualTo(3));
    root.on(alice, map -> assertThat(map).hasSize(2));
  }

  /** Its unwoven superclass keeps it from being shared as an object. */
  @SuppressWarnings("serial")
  static final class Station extends EventObject {
    /** Names that begin so have the same hash code in every JVM. */
    static final String HASHED_ALIKE = "nowhere";

    /** Stands for an older version of the class. */
    static volatile boolean mindsCase;

    Station(String name) {
      super(name);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Station that
          && (mindsCase
              ? source.equals(that.source)
              : toString().equalsIgnoreCase(that.toString()));
    }

    @Override
    public int hashCode() {
      String name = toString().toLowerCase(Locale.ROOT);
      return name.startsWith(HASHED_ALIKE)
          ? name.hashCode()
          : Objects.hash(name, ProcessHandle.current().pid());
    }

    @Override
    public String toString() {
      return (String) source;
    }
  }

  @Test
  void aRegisteredValueWithSeveralTextsAndSeveralHashCodesIsRefused() {
    assertAnEqualStationIsRefused(share(() -> new ConcurrentHashMap<>()));
  }

  @Test
  void soItIsInALargeMap() {
    assertAnEqualStationIsRefused(share(() -> EditedKeysIT.crowded()));
  }

  @Test
  void anEqualKeyIsRefusedIfOnlySomeHashCodesOfItsClassDiffer() {
    alice.run(heap -> heap.registerValue(Station.class, Station::toString, Station::new));
    assertAnEqualStationIsRefused(
        share(() -> new ConcurrentHashMap<>(Map.of(new Station(Station.HASHED_ALIKE), 0))));
  }

  /** The sizes reach into the log's last page, a full page, and a page that has been dropped. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70, 330})
  void soItIsIfTheNodeHasAgreedOnEveryKeyBefore(int laterAdditions) {
    Root<Map<Object, Integer>> root = stationsHashedAlike();
    root.on(alice, map -> map.put(new Station("York"), 1));
    root.on(alice, map -> comeAndGo(map, laterAdditions));
    root.on(
        bob,
        map -> assertRefused(() -> map.putAll(Map.of(new Station("YORK"), 2)), "another text"));
    root.on(bob, map -> assertRefused(() -> map.get(new Station("york")), "another text"));
    root.on(alice, map -> assertThat(map).hasSize(2));
  }

  @Test
  void nodesThatAgreeOnEveryKeyCanHaveMoreThanOneObjectHolds() {
    Root<Map<Object, Integer>> root = stationsHashedAlike();
    root.on(alice, map -> comeAndGo(map, 330));
    for (int i = 0; i < 5; i++) {
      int number = i;
      root.on(
          i % 2 == 0 ? bob : alice,
          map -> map.put(new Station(Station.HASHED_ALIKE + longStation(number)), number));
    }
    root.on(bob, map -> assertRefused(() -> map.get(new Station("NOWHERE")), "another text"));
    root.on(alice, map -> assertThat(map.size()).isEqualTo(6));
  }

  @Test
  void ofTwoEqualKeysThatTwoNodesAddAtOnce_oneIsRefused() throws Exception {
    for (int round = 0; round < 20; round++) {
      Root<Map<Object, Integer>> root = stationsHashedAlike();
      Pending<Void> other = start(root, alice, map -> addUnlessRefused(map, "York"));
      root.on(bob, map -> addUnlessRefused(map, "YORK"));
      other.get();
      root.on(bob, map -> assertThat(map).hasSize(2));
    }
  }

  private static void addUnlessRefused(Map<Object, Integer> map, String name) {
    try {
      map.put(new Station(name), 1);
    } catch (UnshareableException e) {
      assertThat(e).hasMessageContaining("another text");
    }
  }

  @Test
  void aMapThatAlreadyHasTwoEqualKeysKeepsBoth_andMissesNeither() {
    Root<Map<Object, Integer>> root = stationsHashedAlike();
    root.on(
        alice,
        map -> {
          Station.mindsCase = true;
          try {
            map.putAll(Map.of(new Station("York"), 1, new Station("YORK"), 2));
          } finally {
            Station.mindsCase = false;
          }
        });
    root.on(
        bob,
        map -> {
          assertThat(map.put(new Station("Hull"), 3)).isNull();
          assertThat(map.get(new Station("York"))).isOne();
          assertThat(map.remove(new Station("YORK"))).isEqualTo(2);
          map.put(new Station("Bath"), 4);
          assertRefused(() -> map.get(new Station("YORK")), "another text");
          assertRefused(() -> map.putAll(Map.of(new Station("YORK"), 5)), "another text");
        });
  }

  private static void comeAndGo(Map<Object, Integer> map, int keys) {
    for (int i = 0; i < keys; i++) {
      map.put(new Station(Station.HASHED_ALIKE + i), i);
      map.remove(new Station(Station.HASHED_ALIKE + i));
    }
  }

  /** Both nodes have used the index, and have found no hash code that differs. */
  private static Root<Map<Object, Integer>> stationsHashedAlike() {
    Root<Map<Object, Integer>> root = stationsWith(Station.HASHED_ALIKE);
    root.on(bob, map -> assertThat(map.get(new Station("Ely"))).isNull());
    return root;
  }

  private static void assertAnEqualStationIsRefused(Root<Map<Object, Integer>> root) {
    for (TestNode node : List.of(alice, bob)) {
      node.run(heap -> heap.registerValue(Station.class, Station::toString, Station::new));
    }
    root.on(alice, map -> map.put(new Station("York"), 1));
    root.on(bob, map -> assertRefused(() -> map.get(new Station("YORK")), "another text"));
    root.on(
        bob,
        map -> assertRefused(() -> map.putAll(Map.of(new Station("york"), 2)), "another text"));
    root.on(bob, map -> assertThat(map.put(new Station("Leeds"), 2)).isNull());
    root.on(alice, map -> assertRefused(() -> map.put(new Station("LEEDS"), 3), "another text"));
  }

  @Test
  void anAtomicBodyKeepsNobodyFromAddingAValueWhoseHashCodeDiffers() throws Exception {
    addBesideBody(stations(), () -> new Station("Hull"), () -> new Station("Bath"));
  }

  @Test
  void norOneWithTheHashCodeOfItsOwn() throws Exception {
    for (TestNode node : List.of(alice, bob)) {
      node.run(heap -> heap.registerValue(LdapName.class, LdapName::toString, text -> ldap(text)));
    }
    assertThat(ldap("CN=B0")).hasSameHashCodeAs(ldap("CN=AO"));
    addBesideBody(share(() -> new ConcurrentHashMap<>()), () -> ldap("CN=B0"), () -> ldap("CN=AO"));
  }

  @Test
  void anEqualKeyIsRefusedWhileAnAtomicBodyIsAddingTheFirst() throws Exception {
    Root<Map<Object, Integer>> root = stations();
    Pending<Void> body =
        start(
            root,
            bob,
            map ->
                Heap.connect()
                    .atomically(
                        List.of(map),
                        () -> {
                          map.put(new Station("Hull"), 1);
                          pause();
                        }));
    bob.run(heap -> HAS_PAUSED.acquire());
    try {
      root.on(alice, map -> assertRefused(() -> map.put(new Station("HULL"), 2), "another text"));
    } finally {
      bob.run(heap -> MAY_GO_ON.release());
    }
    body.get();
    root.on(alice, map -> assertThat(map).hasSize(2));
  }

  @Test
  void aKeyThatComesBackIsStillKnown_andOneThatStaysAwayIsNot() {
    Root<Map<Object, Integer>> root = stations();
    root.on(bob, map -> map.remove(new Station("York")));
    root.on(alice, map -> map.put(new Station("York"), 2));
    root.on(
        bob,
        map -> {
          for (String name : List.of("Ely", "ELY", "ely")) {
            map.put(new Station(name), 3);
            map.remove(new Station(name));
          }
          assertRefused(() -> map.get(new Station("YORK")), "another text");
        });
  }

  @Test
  void norItsOwnTask() {
    stations()
        .on(
            bob,
            map -> {
              Supplier<CompletableFuture<Void>> body =
                  () -> {
                    map.put(new Station("Hull"), 1);
                    assertThat(
                            CompletableFuture.supplyAsync(() -> map.get(new Station("Bath")))
                                .join())
                        .isNull();
                    return CompletableFuture.runAsync(() -> map.put(new Station("Bath"), 2));
                  };
              Heap.connect().atomically(List.of(map), body).join();
              assertThat(map).hasSize(3);
            });
  }

  @Test
  void keysWhoseHashCodesDifferAreRefusedOnceTheyFillOneObject() {
    Root<Map<Object, Integer>> root = stations();
    root.on(
        bob,
        map -> {
          IntStream.range(0, 3).forEach(i -> map.put(longStation(i), i));
          assertIndexIsFull(() -> map.put(longStation(3), 3));
          assertThat(map.size()).isEqualTo(4);
          assertThat(map.remove(longStation(0))).isZero();
          assertThat(map.put(longStation(3), 3)).isNull();
        });
  }

  @Test
  void aMapThatOutgrewThatOnItsFirstNodeCanStillBeCopied() {
    Root<Map<Object, Integer>> root = stations();
    root.on(alice, map -> IntStream.range(0, 4).forEach(i -> map.put(longStation(i), i)));
    root.on(
        bob,
        map -> {
          assertIndexIsFull(() -> map.put(new Station("Hull"), 1));
          assertThat(map.get(new Station("York"))).isOne();
          assertThat(map.keySet().stream().map(Object::toString).distinct().count()).isEqualTo(5);
        });
  }

  private static Station longStation(int number) {
    return new Station(String.valueOf(number).repeat(8 << 20));
  }

  private static void assertIndexIsFull(ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOf(BatchRefusedException.class)
        .hasMessageContainingAll("index of keys", "32 MiB", "texts as keys");
  }

  private static Root<Map<Object, Integer>> stations() {
    return stationsWith("York");
  }

  private static Root<Map<Object, Integer>> stationsWith(String first) {
    for (TestNode node : List.of(alice, bob)) {
      node.run(heap -> heap.registerValue(Station.class, Station::toString, Station::new));
    }
    return share(() -> new ConcurrentHashMap<>(Map.of(new Station(first), 1)));
  }

  /** Bob's atomic body adds two keys. Between them, Alice locks the second to add it. */
  private static void addBesideBody(
      Root<Map<Object, Integer>> root, Maker<Object> first, Maker<Object> second) throws Exception {
    Pending<Void> body =
        start(
            root,
            bob,
            map ->
                Heap.connect()
                    .atomically(
                        List.of(map),
                        () -> {
                          map.put(first.get(), 1);
                          map.merge(second.get(), pause(), Integer::sum);
                        }));
    bob.run(heap -> HAS_PAUSED.acquire());
    Pending<Void> other =
        start(root, alice, map -> map.computeIfAbsent(second.get(), key -> pause()));
    alice.run(heap -> HAS_PAUSED.acquire());
    List.of(alice, bob).forEach(node -> node.run(heap -> MAY_GO_ON.release()));
    assertThat(Await.within(Duration.ofSeconds(40), () -> body.isDone() && other.isDone()))
        .isTrue();
    body.get();
    other.get();
    root.on(
        alice, map -> assertThat(map).containsEntry(first.get(), 1).containsEntry(second.get(), 2));
  }

  @Test
  void keysWithOneTextAreNeverRefused_whileTwoNodesAddAndRemoveThem() throws Exception {
    Root<Map<Object, Integer>> root = stations();
    Use<Map<Object, Integer>> churn =
        map ->
            IntStream.range(0, 200)
                .parallel()
                .forEach(
                    i -> {
                      map.merge(new Station("kept " + i % 5), 1, Integer::sum);
                      map.compute(
                          new Station("passing " + i % 4), (key, old) -> old == null ? 1 : null);
                    });
    Pending<Void> other = start(root, alice, churn);
    root.on(bob, churn);
    other.get();
    root.on(bob, map -> assertThat(map.values()).containsExactlyInAnyOrder(1, 80, 80, 80, 80, 80));
  }
}
