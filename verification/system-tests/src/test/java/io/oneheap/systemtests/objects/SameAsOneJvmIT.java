package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a node hands out a copy, the program cannot tell. */
class SameAsOneJvmIT extends TwoNodes {
  /** Large enough for a node to keep it as bytes, and to decode a string at each read. */
  static final class Letter {
    String status = "open";
    String empty = "";
    String text = "Dear passenger, your train is late. ".repeat(4);
    List<String> lines = List.of("first");
  }

  @Test
  @SuppressWarnings({"StringEquality", "ReferenceEquality"})
  void readsOfOneStringAreTheSameString() {
    Root<Letter> root = share(Letter::new);
    root.on(
        bob,
        letter -> {
          Object first = letter.text;
          assertThat(first == letter.text && !(letter.text != first)).isTrue();
          assertThat(letter.status == "open" && letter.empty == "").isTrue();
          assertThat(letter.lines.get(0) == "first").isTrue();
          assertThat(letter.status == letter.text).isFalse();
          assertThat(letter.status.hashCode()).isEqualTo("open".hashCode());

          String unshared = new String(new char[] {'o', 'p', 'e', 'n'});
          assertThat(unshared.hashCode()).isEqualTo("open".hashCode());
          assertThat(unshared == "open").isFalse();
        });
  }

  private static Map<DayOfWeek, Integer> newMap(String type) {
    Map<DayOfWeek, Integer> map =
        switch (type) {
          case "hash" -> new HashMap<>();
          case "linked" -> new LinkedHashMap<>();
          case "accessed" -> new LinkedHashMap<>(4, 1, true);
          case "tree" -> new TreeMap<>();
          case "enum" -> new EnumMap<>(DayOfWeek.class);
          default -> new ConcurrentHashMap<>();
        };
    map.put(DayOfWeek.MONDAY, 1);
    return map;
  }

  @ParameterizedTest
  @ValueSource(strings = {"hash", "linked", "accessed", "tree", "enum", "concurrent"})
  void anEntryShowsWhatTheJdksDoes(String type) {
    share(() -> newMap(type))
        .locked(bob, map -> assertThat(watchAnEntry(map)).isEqualTo(watchAnEntry(newMap(type))));
  }

  private static List<Object> watchAnEntry(Map<DayOfWeek, Integer> map) {
    List<Object> seen = new ArrayList<>();
    Map.Entry<DayOfWeek, Integer> entry = map.entrySet().iterator().next();
    map.put(DayOfWeek.MONDAY, 2);
    seen.add(entry.toString());
    map.put(DayOfWeek.SUNDAY, 7);
    map.merge(DayOfWeek.MONDAY, 1, Integer::sum);
    seen.add(entry.setValue(4));
    seen.add(map.get(DayOfWeek.MONDAY));
    map.remove(DayOfWeek.SUNDAY);
    map.put(DayOfWeek.MONDAY, 5);
    seen.add(entry.equals(Map.entry(DayOfWeek.MONDAY, 5)));
    map.clear();
    map.put(DayOfWeek.MONDAY, 6);
    seen.add(entry.getValue());
    seen.add(entry.setValue(8));
    seen.add(map.get(DayOfWeek.MONDAY));
    return seen;
  }

  private static Map.Entry<DayOfWeek, Integer> kept;

  @Test
  void anEntryShowsAnotherNodesPutUnderALaterLock() {
    Root<Map<DayOfWeek, Integer>> root = share(() -> newMap("hash"));
    root.locked(bob, map -> kept = map.entrySet().iterator().next());
    root.locked(alice, map -> map.put(DayOfWeek.MONDAY, 2));
    root.locked(bob, map -> assertThat(kept.getValue()).isEqualTo(2));
  }
}
