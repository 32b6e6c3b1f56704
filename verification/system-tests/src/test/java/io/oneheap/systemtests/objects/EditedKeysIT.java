package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.Heap;
import io.oneheap.UnshareableException;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import java.time.Duration;
import java.util.Currency;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A concurrent map finds its keys or throws, whatever a release has done to their class. */
class EditedKeysIT extends TwoVersions {
  private static final String RECORD = "record Key(int id) {}";
  private static final String GROWN =
      "record Key(int id, String region) { Key(int id) { this(id, null); } }";
  private static final String IDENTITY =
      "static class Key { int id; Key(int id) { this.id = id; } }";

  enum Edit {
    GAINS_COMPONENT(RECORD, GROWN),
    LOSES_COMPONENT(GROWN, RECORD),
    REORDERS(GROWN, "record Key(String region, int id) { Key(int id) { this(null, id); } }"),
    BECOMES_RECORD(hashing("id + 1"), RECORD),
    GAINS_EQUALS(IDENTITY, hashing("id")),
    LOSES_EQUALS(hashing("id"), IDENTITY),
    SHIFTS_ORDINAL(ranked("LOW, HIGH"), ranked("LOW, MIDDLE, HIGH"));

    final String before;
    final String after;

    Edit(String before, String after) {
      this.before = before;
      this.after = after;
    }
  }

  private static String hashing(String hash) {
    return """
        static class Key {
          int id;
          Key(int id) { this.id = id; }
          public boolean equals(Object other) { return other instanceof Key key && key.id == id; }
          public int hashCode() { return %s; }
        }
        """
        .formatted(hash);
  }

  private static String ranked(String levels) {
    return "enum Level { %s }".formatted(levels)
        + hashing("31 * id + level.ordinal()")
            .replace("int id;", "int id; Level level = Level.HIGH;");
  }

  private void deployKey(TestNode node, String name, String key, String... lines) throws Exception {
    deploy(
        node,
        name,
        "{ " + key + " public static Object key(int id) { return new Key(id); } }",
        lines);
  }

  static Object key(int id) throws ReflectiveOperationException {
    return deployed.getMethod("key", int.class).invoke(null, id);
  }

  static void assertRefused(ThrowingCallable call, String reason) {
    assertThatThrownBy(call).isInstanceOf(UnshareableException.class).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @EnumSource
  void aMissThrowsUntilTheMapIsRebuilt(Edit edit) throws Exception {
    deployKey(alice, edit.name(), edit.before);
    deployKey(bob, edit.name(), edit.after);
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(alice, map -> map.putAll(Map.of(key(1), 1, key(2), 2, key(3), 3)));
    root.on(
        bob,
        map -> {
          Map<Object, Integer> entries = Map.copyOf(map);
          for (Object key : entries.keySet()) {
            assertRefused(() -> map.get(key), "would not find");
            assertRefused(() -> map.containsKey(key), "would not find");
            assertRefused(() -> map.remove(key), "would not find");
            assertRefused(() -> map.put(key, 0), "would not find");
            assertRefused(() -> map.merge(key, 1, Integer::sum), "would not find");
          }
          assertRefused(() -> map.putAll(entries), "would not find");
          assertRefused(() -> map.values().removeIf(any -> true), "would not find");
          assertThat(map).hasSize(3);
          map.clear();
          map.putAll(entries);
          entries.forEach((key, value) -> assertThat(map.get(key)).isEqualTo(value));
          assertThat(map.get(key(4))).isNull();
        });
  }

  @Test
  void aNestedKeyIsFoundAmongManyStrings() throws Exception {
    deployKey(alice, "Nested", RECORD);
    deployKey(bob, "Nested", GROWN);
    Root<Map<Object, Integer>> root =
        share(
            () -> {
              Map<Object, Integer> map = new ConcurrentHashMap<>();
              IntStream.range(0, 300).forEach(i -> map.put("key " + i, i));
              return map;
            });
    root.on(alice, map -> map.put(List.of(key(1)), 1));
    root.on(bob, map -> assertRefused(() -> map.get(List.of(key(1))), "would not find"));
    root.on(bob, map -> assertThat(map.get("absent")).isNull());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMissThrowsIfAPartOfTheKeyHasAnotherTypeNow(boolean isRecord) throws Exception {
    String before = isRecord ? RECORD : hashing("id");
    deployKey(alice, "Retyped" + isRecord, before);
    deployKey(
        bob,
        "Retyped" + isRecord,
        before.replace("int id", "long id").replace("return id", "return (int) id"));
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(alice, map -> map.put(key(1), 1));
    root.on(bob, map -> assertRefused(() -> map.containsKey(key(2)), "keeps its type"));
  }

  record Unedited(int id) {}

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anEditedEnumConstantIsNoticedThoughNoSampleMeetsItsKey(boolean isRenamed) throws Exception {
    String key =
        "enum Level { HIGH(1); final int code; Level(int code) { this.code = code; } }"
            + hashing(isRenamed ? "id + level.name().hashCode()" : "id + level.code")
                .replace("int id;", "int id; Level level = Level.values()[0];");
    String name = "Constant" + isRenamed;
    deployKey(alice, name, key);
    if (isRenamed) {
      deployKey(bob, name, key.replace("HIGH", "TOP"), "~" + name + "$Level#TOP = HIGH");
    } else {
      deployKey(bob, name, key.replace("HIGH(1)", "HIGH(2)"));
    }
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(bob, map -> assertThat(map.get(new Unedited(0))).isNull());
    root.on(alice, map -> map.put(key(1), 1));
    root.on(bob, map -> assertRefused(() -> map.containsKey(key(1)), "would not find"));
  }

  record Price(Currency currency, int amount) {}

  @Test
  void aCurrencyIsAKeyLikeAnyValue() {
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    Currency euro = Currency.getInstance("EUR");
    root.on(alice, map -> map.putAll(Map.of(euro, 1, new Price(euro, 5), 2)));
    root.on(
        bob,
        map ->
            assertThat(List.of(map.get(euro), map.get(new Price(euro, 5)))).containsExactly(1, 2));
  }

  @Test
  void soItDoesIfNoSampleMeetsSuchAKey() throws Exception {
    deployKey(alice, "Unsampled", RECORD);
    deployKey(bob, "Unsampled", "record Key(String id) { Key(int id) { this(\"\" + id); } }");
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(bob, map -> assertThat(map.get(new Unedited(0))).isNull());
    root.on(alice, map -> map.put(key(1), 1));
    root.on(bob, map -> assertRefused(() -> map.containsKey(key(1)), "keeps its type"));
  }

  @Test
  void anEditedKeyBehindManyOthersIsFoundOrThrows() throws Exception {
    deployKey(alice, "Behind", RECORD);
    deployKey(bob, "Behind", GROWN);
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(
        alice,
        map -> {
          Map<Object, Integer> entries = new HashMap<>();
          for (int id = 0; id < 100; id++) {
            entries.put(new Unedited(id), id);
            entries.put(key(id), id);
          }
          map.putAll(entries);
          List<Object> edited =
              map.keySet().stream().filter(key -> !(key instanceof Unedited)).toList();
          map.keySet().removeAll(edited.subList(0, edited.size() - 1));
        });
    root.on(
        bob,
        map -> {
          Object last =
              map.keySet().stream()
                  .filter(key -> !(key instanceof Unedited))
                  .findAny()
                  .orElseThrow();
          assertRefused(() -> map.get(last), "would not find");
        });
  }

  /** Fills a map, before it is shared, with so many keys that a sample would meet no other. */
  static Map<Object, Integer> crowded() {
    Map<Object, Integer> map = new ConcurrentHashMap<>();
    IntStream.range(0, 2000).forEach(id -> map.put(new Unedited(id), id));
    return map;
  }

  @Test
  void inARollingDeployTheOnlyEditedKeyOfALargeMapIsNotMissed() throws Exception {
    deployKey(alice, "Crowded", RECORD);
    deployKey(bob, "Crowded", GROWN);
    Root<Map<Object, Integer>> root = share(() -> crowded());
    for (List<TestNode> nodes : List.of(List.of(alice, bob), List.of(bob, alice))) {
      root.on(nodes.get(1), map -> assertThat(map.get(key(1))).isNull());
      root.on(nodes.get(0), map -> map.put(key(1), 1));
      root.on(nodes.get(1), map -> assertRefused(() -> map.put(key(1), 2), "would not find"));
      root.on(nodes.get(0), map -> assertThat(map.remove(key(1))).isOne());
    }
  }

  @Test
  void aKeyFromBeforeTheSharingIsNotMissed() throws Exception {
    deployKey(alice, "Early", RECORD);
    deployKey(bob, "Early", GROWN);
    Root<Box> root = share(Box::new);
    root.locked(
        alice,
        box -> {
          Map<Object, Integer> map = crowded();
          map.put(key(1), 1);
          box.value = map;
        });
    root.locked(
        bob, box -> assertRefused(() -> box.<Map<?, ?>>get().get(key(1)), "would not find"));
  }

  private static String helped(String hash) {
    return "static class Mix { static int of(int id) { return %s; } }".formatted(hash)
        + hashing("Mix.of(id)");
  }

  @Test
  void anEditedHelperIsRefusedOnlyIfItMovesAStoredKey() throws Exception {
    deployKey(alice, "Helped", helped("id"));
    deployKey(bob, "Helped", helped("Math.abs(id)"));
    for (int odd : List.of(1000, -1000)) {
      Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
      root.on(
          alice,
          map -> {
            Map<Object, Integer> entries = new HashMap<>(Map.of(key(odd), 0));
            for (int id = 0; id < 999; id++) {
              entries.put(key(id), id);
            }
            map.putAll(entries);
          });
      if (odd > 0) {
        root.on(bob, map -> assertThat(map.put(key(2000), 0)).isNull());
        root.on(alice, map -> assertThat(map.get(key(3000))).isNull());
      } else {
        root.on(bob, map -> assertRefused(() -> map.put(key(odd), 1), "would not find"));
      }
    }
  }

  @Test
  void aKeyWhoseNewClassHasNoStableHashIsNotMissed() throws Exception {
    deployKey(alice, "Unstable", RECORD);
    deployKey(bob, "Unstable", hashing("id + getClass().hashCode()"));
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(alice, map -> map.put(key(1), 1));
    root.on(bob, map -> assertRefused(() -> map.get(key(1)), "would not find"));
  }

  @Test
  void inARollingDeployNeitherVersionMissesTheOthersKey() throws Exception {
    deployKey(alice, "Rolling", RECORD);
    deployKey(bob, "Rolling", GROWN);
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    for (TestNode node : List.of(alice, bob)) {
      for (int miss = 0; miss < 5; miss++) {
        root.on(node, map -> assertThat(map.get(key(1))).isNull());
      }
    }
    for (List<TestNode> nodes : List.of(List.of(bob, alice), List.of(alice, bob))) {
      root.on(nodes.get(0), map -> map.put(key(1), 1));
      root.on(nodes.get(1), map -> assertRefused(() -> map.put(key(1), 2), "would not find"));
      root.on(nodes.get(0), Map::clear);
    }
  }

  static final Semaphore HAS_PAUSED = new Semaphore(0);
  static final Semaphore MAY_GO_ON = new Semaphore(0);

  static int pause() {
    HAS_PAUSED.release();
    MAY_GO_ON.acquireUninterruptibly();
    return 1;
  }

  static <T> Pending<Void> start(Root<T> root, TestNode node, Use<T> use) {
    return node.start(heap -> use.accept(heap.<T>root(root.name(), () -> null)));
  }

  @Test
  void aKeyIsRefusedIfAnotherVersionStoredItsFirstSinceTheMiss() throws Exception {
    deployKey(alice, "Slow", RECORD);
    deployKey(bob, "Slow", GROWN);
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    Pending<Void> slow =
        start(
            root,
            alice,
            map ->
                assertRefused(() -> map.computeIfAbsent(key(1), key -> pause()), "would not find"));
    alice.run(heap -> HAS_PAUSED.acquire());
    root.on(bob, map -> map.put(key(1), 2));
    alice.run(heap -> MAY_GO_ON.release());
    slow.get();
    root.on(bob, map -> assertThat(map).hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyIsRefusedIfAnotherVersionsFirstIsAboutToBeSaved(boolean inBulk) throws Exception {
    deployKey(alice, "Unsaved" + inBulk, RECORD);
    deployKey(bob, "Unsaved" + inBulk, GROWN);
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    Pending<Void> first =
        start(
            root,
            alice,
            map -> {
              Object key = key(1);
              Runnable put = inBulk ? () -> map.putAll(Map.of(key, 1)) : () -> map.put(key, 1);
              Heap.connect()
                  .atomically(
                      List.of(map),
                      () -> {
                        put.run();
                        pause();
                      });
            });
    alice.run(heap -> HAS_PAUSED.acquire());
    Pending<Void> second =
        start(root, bob, map -> assertRefused(() -> map.put(key(1), 2), "would not find"));
    Await.within(Duration.ofMillis(500), second::isDone); // It is not, unless it fails to wait.
    alice.run(heap -> MAY_GO_ON.release());
    first.get();
    second.get();
    root.on(alice, map -> assertThat(map).hasSize(1));
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Blob(byte[] data) {
    @Override
    public byte[] data() {
      return data.clone();
    }
  }

  record Header(String getKey, String getValue) implements Map.Entry<String, String> {
    @Override
    public String setValue(String value) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Header header && header.getKey.equals(getKey);
    }

    @Override
    public int hashCode() {
      return getKey.hashCode();
    }
  }

  @Test
  void aKeyThatAnEqualOneWouldNotFindIsRefused() {
    Root<Map<Object, Integer>> root = share(() -> new ConcurrentHashMap<>());
    root.on(
        alice,
        map -> {
          assertRefused(() -> map.put(new Blob(new byte[1]), 1), "a new object on each call");
          assertRefused(() -> map.put(new Header("Host", "a"), 1), "ConcurrentHashMap's key");
          assertThat(map).isEmpty();
        });
  }

  /** An open-addressed set that leaves the hashing to another class, as some libraries' do. */
  private static final String TABLE =
      """
      extends java.util.AbstractSet<Object> {
        static class Cells {
          static int first(Object key, int length) { return key.hashCode() %% length; }
        }
        %s
        Object[] cells = new Object[64];
        public static Object key(int id) { return new Key(id); }
        public boolean add(Object key) { cells[Cells.first(key, 64)] = key; return true; }
        public boolean contains(Object key) { return key.equals(cells[Cells.first(key, 64)]); }
        java.util.List<Object> all() {
          return java.util.Arrays.stream(cells).filter(each -> each != null).toList();
        }
        public int size() { return all().size(); }
        public java.util.Iterator<Object> iterator() { return all().iterator(); }
      }
      """;

  @Test
  void aWovenTableThrowsRatherThanMissItsKeys() throws Exception {
    deploy(alice, "Table", TABLE.formatted(hashing("id")));
    deploy(bob, "Table", TABLE.formatted(hashing("id + 1")));
    Root<Box> root = share(Box::new);
    root.locked(alice, box -> box.value = deployed.getConstructor().newInstance());
    root.locked(alice, box -> box.<Set<Object>>get().addAll(List.of(key(1), key(2))));
    root.locked(
        bob,
        box -> {
          Set<Object> table = box.get();
          assertRefused(() -> table.contains(key(1)), "cannot find on this node");
          assertRefused(() -> table.add(key(1)), "cannot find on this node");
          assertThat(List.copyOf(table)).containsExactly(key(1), key(2));
        });
  }
}
