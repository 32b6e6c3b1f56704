package io.oneheap.simulator.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The one true log, as first applied anywhere. Every server must agree with it, for ever. */
final class ToyLedger {
  private record Entry(long position, long digest) {}

  private final List<Entry> entries = new ArrayList<>();
  private final Map<Long, String> actives = new HashMap<>();

  /** How many records the active of each view has applied, and so may have acknowledged. */
  private final NavigableMap<Long, Integer> acknowledged = new TreeMap<>();

  /** How many records the active of each view has known to be held. */
  private final Map<Long, Integer> held = new HashMap<>();

  int size() {
    return entries.size();
  }

  /** Checks a state of {@code count} records, the last of them at {@code position}. */
  void reached(String server, int count, long position, long digest) {
    Entry entry = new Entry(position, digest);
    if (count == entries.size() + 1) {
      entries.add(entry);
    }
    require(
        count == 0 || (count <= entries.size() && entries.get(count - 1).equals(entry)),
        () -> server + " lost or changed a saved record, at or before number " + count);
  }

  void activated(String server, long view, int count) {
    require(actives.put(view, server) == null, () -> "view " + view + " was served twice");
    acknowledged
        .headMap(view)
        .forEach(
            (earlier, owed) ->
                require(
                    count >= owed,
                    () -> server + " serves view " + view + " without all of view " + earlier));
    acknowledge(view, count);
  }

  void acknowledge(long view, int count) {
    acknowledged.put(view, count);
  }

  void held(long view, int count) {
    held.merge(view, count, Math::max);
  }

  /** Checks a new active's word that it has all the held records of a view. */
  void checkIntact(String server, long view, int count) {
    require(
        count >= held.getOrDefault(view, 0),
        () -> server + " has lost a held record of view " + view + ", and does not know it");
  }

  static void require(boolean holds, Supplier<String> failure) {
    if (!holds) {
      throw new AssertionError(failure.get());
    }
  }
}
