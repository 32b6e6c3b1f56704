package io.oneheap.simulator.model;

import io.oneheap.node.object.Slots;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the heap that one lock guards. Every write to it stores its batch's marker, so whatever
 * a thread reads there names the version that it is.
 */
public final class LockedCell {
  /** How a cell lies in its object. */
  public enum Kind {
    /** One slot: the marker. */
    FIELD,
    /** Two slots: the marker, and a reference to a new object or null. */
    LINK,
    /** The rest of an object: the marker, then items that are spliced in and out. */
    LIST,
    /** A whole bucket: a map, a key and the marker, or nothing. */
    BUCKET
  }

  /** What one batch left in a cell. A cell's saved versions must form a single chain. */
  public static final class Version {
    public final LockedCell cell;
    public final KnownBatch batch;

    /** What the writer read just before; null for the cell's first version. */
    final @Nullable Version parent;

    /** How many writes lead to this version, as if each had added one to a counter. */
    public final int count;

    public List<@Nullable Object> content;

    /** The saved version that replaced this one. */
    public @Nullable Version next;

    /** The last instant at which a holder of the cell's lock was shown this version. */
    long currentAt;

    private Version(
        LockedCell cell,
        KnownBatch batch,
        @Nullable Version parent,
        List<@Nullable Object> content) {
      this.cell = cell;
      this.batch = batch;
      this.parent = parent;
      this.count = parent == null ? 0 : parent.count + 1;
      this.content = content;
    }

    @Override
    public String toString() {
      return cell + "=" + count + " of " + batch;
    }
  }

  final int index;
  public final Kind kind;
  public final long object;
  public final int slot;
  public final long lock;
  final List<Version> versions = new ArrayList<>();

  /** An empty bucket has no marker, so each batch that writes a bucket also writes this field. */
  public @Nullable LockedCell tally;

  private final String name;

  LockedCell(int index, String name, Kind kind, long object, int slot, long lock) {
    this.index = index;
    this.name = name;
    this.kind = kind;
    this.object = object;
    this.slot = slot;
    this.lock = lock;
  }

  Version addVersion(KnownBatch batch, @Nullable Version parent, List<@Nullable Object> content) {
    Version version = new Version(this, batch, parent, content);
    versions.add(version);
    return version;
  }

  public Version first() {
    return versions.get(0);
  }

  public List<@Nullable Object> contentIn(Slots slots) {
    int length =
        switch (kind) {
          case FIELD -> 1;
          case LINK -> 2;
          case LIST, BUCKET -> slots.length() - slot;
        };
    List<@Nullable Object> content = new ArrayList<>(length);
    for (int i = 0; i < length; i++) {
      content.add(slots.get(slot + i));
    }
    return content;
  }

  public int savedWrites() {
    Version last = first();
    while (last.next != null) {
      last = last.next;
    }
    return last.count;
  }

  /** Returns whether these slots are those of a version with at least {@code count} writes. */
  public boolean mayHold(Slots slots, int count) {
    List<@Nullable Object> content = contentIn(slots);
    return versions.stream().anyMatch(each -> each.count >= count && each.content.equals(content));
  }

  /** Returns whether a version with at least {@code count} writes may be empty, or may not be. */
  boolean mayBe(boolean empty, int count) {
    for (int i = versions.size() - 1; i >= 0; i--) {
      Version version = versions.get(i);
      if (version.count >= count
          && version.content.isEmpty() == empty
          && version.batch.fate != KnownBatch.Fate.FAILED) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return name;
  }
}
