package io.oneheap.simulator;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the checker knows of the writes that one release publishes. */
final class Batch {
  /** Starts a marker, and occurs nowhere else in the heap. */
  static final String MARK = "@B@";

  /** Markers have one length, so that overwriting one never grows a full store. */
  static final int MARKER_CHARS = MARK.length() + 6;

  private static final int NO_LEADING_ZEROS = 100_000;

  /** What is known of a batch, which may lag behind what has happened to it. */
  enum Fate {
    DRAFT,
    PUBLISHED,
    SAVED,
    FAILED
  }

  final int number;
  final String marker;
  final List<Cell.Version> versions = new ArrayList<>(2);
  Fate fate = Fate.DRAFT;

  /** The batches that its thread had read before they were known to be saved. */
  List<Batch> builtOn = List.of();

  /** The locks that its thread held for writing when it was published. */
  List<Long> locks = List.of();

  /** Its own writes, and all that its thread had seen. */
  Floor floor = new Floor();

  long publishedAt;
  long savedByNanos;

  /** One bit for each server that has forced the marker to its disk. */
  int forcedOn;

  Batch(int number) {
    this.number = number;
    this.marker = MARK + (NO_LEADING_ZEROS + number);
  }

  Cell.@Nullable Version versionOf(Cell cell) {
    for (Cell.Version version : versions) {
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
