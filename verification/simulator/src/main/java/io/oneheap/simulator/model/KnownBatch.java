package io.oneheap.simulator.model;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the checker knows of the writes that one release publishes. */
public final class KnownBatch {
  /** Starts a marker, and occurs nowhere else in the heap. */
  public static final String MARK = "@B@";

  /** Markers have one length, so that overwriting one never grows a full store. */
  public static final int MARKER_CHARS = MARK.length() + 6;

  private static final int NO_LEADING_ZEROS = 100_000;
  private static final int SERVERS = 3;

  /** What is known of a batch, which may lag behind what has happened to it. */
  public enum Fate {
    DRAFT,
    PUBLISHED,
    SAVED,
    FAILED
  }

  public final int number;
  public final String marker;
  final List<LockedCell.Version> versions = new ArrayList<>(2);
  public Fate fate = Fate.DRAFT;

  /** The batches that its thread had read before they were known to be saved. */
  List<KnownBatch> builtOn = List.of();

  /** The locks that its thread held for writing when it was published. */
  List<Long> locks = List.of();

  /** Its own writes, and all that its thread had seen. */
  public Floor floor = new Floor();

  long publishedAt;
  public long savedByNanos;

  /** Objects other than cells in which the marker is stored. */
  long[] markedObjects = {};

  /** One bit for each server that has forced the marker to its disk. */
  private long forcedOn;

  /** By stripe, when a second server forced the marker. */
  private final Map<Integer, Long> safeAtNanos = new HashMap<>(2);

  final long begunAtNanos;

  KnownBatch(int number, long nowNanos) {
    this.begunAtNanos = nowNanos;
    this.number = number;
    this.marker = MARK + (NO_LEADING_ZEROS + number);
  }

  public void forced(int stripe, int server, long nowNanos) {
    forcedOn |= 1L << (SERVERS * stripe + server);
    if (disksOn(stripe) >= 2) {
      safeAtNanos.putIfAbsent(stripe, nowNanos);
    }
  }

  boolean wasOnTwoDisks(int stripe, long nanos) {
    return safeAtNanos.getOrDefault(stripe, Long.MAX_VALUE) <= nanos;
  }

  /** Returns how many of a stripe's servers have forced the marker. */
  int disksOn(int stripe) {
    return Long.bitCount((forcedOn >> (SERVERS * stripe)) & ((1 << SERVERS) - 1));
  }

  public LockedCell.@Nullable Version versionOf(LockedCell cell) {
    for (LockedCell.Version version : versions) {
      if (version.cell == cell) {
        return version;
      }
    }
    return null;
  }

  @Override
  public String toString() {
    return "B" + number;
  }
}
