package io.oneheap.simulator;

import io.oneheap.protocol.Ids;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The objects that programs work on, divided into cells. */
final class Layout {
  /** Refers to every object that is not new, and is the map of every bucket. */
  static final long ROOT = Ids.of(1, 0);

  /** Pads lock objects and lists, since only objects of some size are refreshed by patches. */
  private static final int[] BALLAST_BYTES = {1100, 300, 0};

  /**
   * A lock and the cells that it guards.
   *
   * @param field in the lock's own object
   * @param neighbour in the next group's lock object, so two locks guard parts of that object
   * @param detail in an object of its own
   */
  record Group(long lock, Cell field, Cell neighbour, Cell detail, Cell link, Cell list) {}

  final List<Group> groups = new ArrayList<>();
  final List<Cell> buckets = new ArrayList<>();

  /** One in each group's lock object. The object's guard is its lock. */
  final List<Cell> volatiles = new ArrayList<>();

  final List<Cell> cells = new ArrayList<>();

  /** The first image of each object that exists before any program runs. */
  final Map<Long, List<@Nullable Object>> images = new LinkedHashMap<>();

  // What no lock guards: a slot in the first group's lock object, and a list of one item.
  final int racedSlot;
  final long racedList;

  private final Map<Long, Cell> newObjects = new HashMap<>();
  private final Map<Long, List<Cell>> guarded = new HashMap<>();
  private final Batch origin;
  private long lastSerial = 1;

  Layout(Batch origin, int groupCount, int bucketCount) {
    this.origin = origin;
    long[] locks = LongStream.generate(this::newId).limit(groupCount).toArray();
    for (int i = 0; i < groupCount; i++) {
      addBallast(locks[i], i + bucketCount);
    }
    for (int i = 0; i < groupCount; i++) {
      long lock = locks[i];
      groups.add(
          new Group(
              lock,
              append("field" + i, Cell.Kind.FIELD, lock, lock),
              append("neighbour" + i, Cell.Kind.FIELD, locks[(i + 1) % groupCount], lock),
              append("detail" + i, Cell.Kind.FIELD, newId(), lock),
              append("link" + i, Cell.Kind.LINK, lock, lock),
              append("list" + i, Cell.Kind.LIST, addBallast(newId(), i + bucketCount), lock)));
    }
    for (int i = 0; i < groupCount; i++) {
      volatiles.add(append("volatile" + i, Cell.Kind.FIELD, locks[i], Ids.guard(locks[i])));
    }
    long tallies = newId();
    for (int i = 0; i < bucketCount; i++) {
      long id = Ids.bucket((i + 1L) << 40);
      Cell bucket = add("bucket" + i, Cell.Kind.BUCKET, id, 0, id);
      bucket.tally = append("tally" + i, Cell.Kind.FIELD, tallies, id);
      guarded.put(id, List.of(bucket)); // The tally is only ever written with it.
      buckets.add(bucket);
    }
    List<@Nullable Object> raced = Objects.requireNonNull(images.get(locks[0]));
    racedSlot = raced.size();
    raced.add(Races.FIRST_VALUE);
    racedList = newId();
    images.put(racedList, new ArrayList<>(List.of(Races.FIRST_VALUE)));
  }

  /** Adds the one cell of an object that a thread makes. The object's own lock guards it. */
  Cell addNewObject() {
    long id = newId();
    Cell cell = add("new" + newObjects.size(), Cell.Kind.FIELD, id, 0, id);
    newObjects.put(id, cell);
    return cell;
  }

  List<Cell> guardedBy(long lock) {
    return Objects.requireNonNull(guarded.get(lock));
  }

  int newObjectCount() {
    return newObjects.size();
  }

  Cell newObject(long id) {
    return Objects.requireNonNull(newObjects.get(id));
  }

  boolean isNew(Cell cell) {
    return newObjects.containsKey(cell.object);
  }

  private long addBallast(long object, int kind) {
    String ballast = "x".repeat(BALLAST_BYTES[kind % BALLAST_BYTES.length]);
    images.put(object, new ArrayList<>(List.of(ballast)));
    return object;
  }

  private Cell append(String name, Cell.Kind kind, long object, long lock) {
    List<@Nullable Object> image = images.computeIfAbsent(object, unused -> new ArrayList<>());
    Cell cell = add(name, kind, object, image.size(), lock);
    image.addAll(cell.first().content);
    return cell;
  }

  private Cell add(String name, Cell.Kind kind, long object, int slot, long lock) {
    Cell cell = new Cell(cells.size(), name, kind, object, slot, lock);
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

  private long newId() {
    return Ids.of(++lastSerial, 0);
  }
}
