package io.oneheap.simulator.model;

import io.oneheap.protocol.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The objects that programs work on, divided into cells. */
public final class HeapLayout {
  /** What the data that threads update under the wrong locks holds at first. */
  public static final String FIRST_RACED_VALUE = "R100000";

  /** The map of every bucket. */
  public static final long ROOT = rootOn(0);

  /** Pads lock objects and lists, since only objects of some size are refreshed by patches. */
  private static final int[] BALLAST_BYTES = {1100, 300, 0};

  /**
   * A lock and the cells that it guards.
   *
   * @param field in the lock's own object
   * @param neighbour in the next group's lock object, so two locks guard parts of that object
   * @param detail in an object of its own
   */
  public record Group(
      long lock,
      LockedCell field,
      LockedCell neighbour,
      LockedCell detail,
      LockedCell link,
      LockedCell list) {}

  public final List<Group> groups = new ArrayList<>();
  public final List<LockedCell> buckets = new ArrayList<>();

  /** One in each group's lock object. The object's guard is its lock. */
  public final List<LockedCell> volatiles = new ArrayList<>();

  public final List<LockedCell> cells = new ArrayList<>();

  /** The first image of each object that exists before any program runs. */
  public final Map<Long, List<@Nullable Object>> images = new LinkedHashMap<>();

  // What no lock guards: a slot in the first group's lock object, and a list of one item.
  public final int racedSlot;
  public final long racedList;

  /** An object of two numbers, which is no cell either. */
  public final long counter;

  private final Map<Long, LockedCell> newObjects = new HashMap<>();
  private final Map<Long, List<LockedCell>> guarded = new HashMap<>();
  private final KnownBatch origin;
  private long lastSerial = 1;

  public HeapLayout(KnownBatch origin, Placement places, int groupCount, int bucketCount) {
    this.origin = origin;
    long[] locks =
        IntStream.range(0, groupCount).mapToLong(i -> newId(places.place("lock", i))).toArray();
    for (int i = 0; i < groupCount; i++) {
      addBallast(locks[i], i + bucketCount);
    }
    for (int i = 0; i < groupCount; i++) {
      long lock = locks[i];
      long detail = newId(places.place("detail", i));
      long list = addBallast(newId(places.place("list", i)), i + bucketCount);
      groups.add(
          new Group(
              lock,
              append("field" + i, LockedCell.Kind.FIELD, lock, lock),
              append("neighbour" + i, LockedCell.Kind.FIELD, locks[(i + 1) % groupCount], lock),
              append("detail" + i, LockedCell.Kind.FIELD, detail, lock),
              append("link" + i, LockedCell.Kind.LINK, lock, lock),
              append("list" + i, LockedCell.Kind.LIST, list, lock)));
    }
    for (int i = 0; i < groupCount; i++) {
      volatiles.add(append("volatile" + i, LockedCell.Kind.FIELD, locks[i], Ids.guard(locks[i])));
    }
    long tallies = newId(places.place("tallies", 0));
    for (int i = 0; i < bucketCount; i++) {
      long id = Ids.bucket((i + 1L) << 40 | places.place("bucket", i));
      LockedCell bucket = add("bucket" + i, LockedCell.Kind.BUCKET, id, 0, id);
      bucket.tally = append("tally" + i, LockedCell.Kind.FIELD, tallies, id);
      guarded.put(id, List.of(bucket)); // The tally is only ever written with it.
      buckets.add(bucket);
    }
    List<@Nullable Object> raced = Objects.requireNonNull(images.get(locks[0]));
    racedSlot = raced.size();
    raced.add(FIRST_RACED_VALUE);
    racedList = newId(places.place("raced", 0));
    images.put(racedList, new ArrayList<>(List.of(FIRST_RACED_VALUE)));
    counter = newId(places.place("raced", 0));
    images.put(counter, new ArrayList<>(List.of(0L, 0L)));
  }

  /** Returns the object that refers to all of a stripe's objects that are not new. */
  public static long rootOn(int stripe) {
    return Ids.of(1, stripe);
  }

  /** Adds the one cell of an object that a thread makes. The object's own lock guards it. */
  public LockedCell addNewObject(int stripe) {
    long id = newId(stripe);
    LockedCell cell = add("new" + newObjects.size(), LockedCell.Kind.FIELD, id, 0, id);
    newObjects.put(id, cell);
    return cell;
  }

  public List<LockedCell> guardedBy(long lock) {
    return Objects.requireNonNull(guarded.get(lock));
  }

  /** Returns the group whose lock object is the value in a bucket, unless that is empty. */
  public Group valueIn(LockedCell bucket) {
    return groups.get(buckets.indexOf(bucket) % groups.size());
  }

  public int newObjectCount() {
    return newObjects.size();
  }

  public LockedCell newObject(long id) {
    return Objects.requireNonNull(newObjects.get(id));
  }

  public boolean isNew(LockedCell cell) {
    return newObjects.containsKey(cell.object);
  }

  private long addBallast(long object, int kind) {
    String ballast = "x".repeat(BALLAST_BYTES[kind % BALLAST_BYTES.length]);
    images.put(object, new ArrayList<>(List.of(ballast)));
    return object;
  }

  private LockedCell append(String name, LockedCell.Kind kind, long object, long lock) {
    List<@Nullable Object> image = images.computeIfAbsent(object, unused -> new ArrayList<>());
    LockedCell cell = add(name, kind, object, image.size(), lock);
    image.addAll(cell.first().content);
    return cell;
  }

  private LockedCell add(String name, LockedCell.Kind kind, long object, int slot, long lock) {
    LockedCell cell = new LockedCell(cells.size(), name, kind, object, slot, lock);
    List<@Nullable Object> content =
        switch (kind) {
          case FIELD, LIST -> Arrays.asList(origin.marker);
          case LINK -> Arrays.asList(origin.marker, null);
          case BUCKET -> Arrays.asList();
        };
    cell.addVersion(origin, null, content);
    cells.add(cell);
    guarded.computeIfAbsent(lock, unused -> new ArrayList<>()).add(cell);
    return cell;
  }

  private long newId(int stripe) {
    return Ids.of(++lastSerial, stripe);
  }
}
