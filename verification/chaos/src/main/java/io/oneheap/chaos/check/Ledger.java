package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Clock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The order in which calls took effect on one ledger, as the final heap tells it. Version 0 is the
 * empty ledger, and each call makes the next.
 */
final class Ledger {
  static final int ABSENT = -1;

  final int number;
  private final List<Long> writers;
  private final Map<Long, Integer> versions = new HashMap<>();

  /** By version, the earliest time at which some caller knew it to be saved. Never falls. */
  private final long[] knownMicros;

  Ledger(int number, List<Long> writers) {
    this.number = number;
    this.writers = writers;
    versions.put(Call.NOBODY, 0);
    for (int version = 1; version <= writers.size(); version++) {
      versions.putIfAbsent(writer(version), version);
    }
    knownMicros = new long[writers.size() + 1];
    Arrays.fill(knownMicros, Clock.NEVER);
  }

  int lastVersion() {
    return writers.size();
  }

  long writer(int version) {
    return version == 0 ? Call.NOBODY : writers.get(version - 1);
  }

  /** The first version that this call made, or {@link #ABSENT}. */
  int versionOf(long writer) {
    return versions.getOrDefault(writer, ABSENT);
  }

  boolean has(long writer) {
    return versions.containsKey(writer);
  }

  /** Notes that a call's version, and so every earlier one, was saved by this time. */
  void knownSaved(long writer, long micros) {
    for (int version = versionOf(writer); version > 0 && knownMicros[version] > micros; version--) {
      knownMicros[version] = micros;
    }
  }

  /** Returns whether a version after this one was known to be saved before the given time. */
  boolean wasReplacedBefore(int version, long micros) {
    return version < lastVersion() && knownMicros[version + 1] < micros;
  }

  /** Says when a version was replaced, for a report. */
  String replacement(int version) {
    return "ledger %d had saved %d by %d us"
        .formatted(number, writer(version + 1), knownMicros[version + 1]);
  }
}
