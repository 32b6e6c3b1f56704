package promises.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The cells' names. The kind gives the lock: explicit and busy have a ReentrantLock, named a named
 * lock, rw a read-write lock, map a key of a concurrent map, and the rest their monitors. Locks
 * nest in this order: gate, group, own roam cold explicit named, rw, map, hot and busy by name.
 */
final class Keys {
  static final int WRITERS = 4, SELDOM = 99;
  static final Map<String, Integer> SIZES =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("hot", 3),
              Map.entry("busy", 1),
              Map.entry("group", 4),
              Map.entry("own", 8),
              Map.entry("roam", 12),
              Map.entry("cold", 500),
              Map.entry("explicit", 6),
              Map.entry("named", 4),
              Map.entry("rw", 8),
              Map.entry("map", 3),
              Map.entry("volatile", 2),
              Map.entry("banked", Additions.BANKS),
              Map.entry("drafted", WRITERS),
              Map.entry("desk", 3),
              Map.entry("shown", 4),
              Map.entry("fare", Fares.FARES),
              Map.entry("notice", Fares.NOTICES),
              Map.entry("train", 2),
              Map.entry("crowded", 1),
              Map.entry("chain", 1),
              Map.entry("deep", 2)));
  static final List<String> SELDOM_KINDS = List.of("roam", "map", "volatile", "rw");

  static String kind(String key) {
    int end = 0;
    while (end < key.length() && Character.isLetter(key.charAt(end))) {
      end++;
    }
    return key.substring(0, end);
  }

  /**
   * A bystander's cell lies wholly on one stripe. Owner 9 is every node, and 8 the slow holders.
   */
  static String solo(int stripe, int owner) {
    return "solo" + stripe + "." + owner;
  }

  static String relay(int stripe) {
    return "relay" + stripe + ".0";
  }

  static String side(int sheet, int stripe) {
    return "side" + stripe + "." + sheet;
  }

  static List<String> all(int stripes) {
    List<String> all = new ArrayList<>();
    SIZES.forEach(
        (kind, size) -> {
          for (int i = 0; i < size; i++) {
            all.add(kind + i);
          }
        });
    for (String kind : SELDOM_KINDS) {
      all.add(kind + SELDOM);
    }
    for (int node = 0; node < WRITERS; node++) {
      all.add("rw1" + node);
    }
    for (int stripe = 0; stripe < stripes; stripe++) {
      all.add(relay(stripe));
      for (int owner : new int[] {0, 1, 2, 3, 4, 8, 9}) {
        all.add(solo(stripe, owner));
      }
      for (int sheet = 0; sheet < WRITERS; sheet++) {
        all.add(side(sheet, stripe));
      }
    }
    return all;
  }

  /** Picks a kind, and then a cell: low numbers far more often, and of "own" mostly this node's. */
  static String pick(String... kinds) {
    String kind = kinds[Load.random(kinds.length)];
    if (kind.equals("own") && Load.random(12) > 0) {
      return kind + (Load.slot * 2 + Load.random(2));
    }
    double draw = Load.random(1_000_000) / 1e6;
    return kind + ((int) Math.pow(SIZES.get(kind) + 1, draw) - 1);
  }
}
