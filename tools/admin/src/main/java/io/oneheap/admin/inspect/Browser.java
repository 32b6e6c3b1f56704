package io.oneheap.admin.inspect;

import static io.oneheap.protocol.TypeTableFormat.IDENTITY_HASH;
import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;

import io.oneheap.admin.client.Actives;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.protocol.operator.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantReadWriteLock.ReadLock;
import java.util.concurrent.locks.ReentrantReadWriteLock.WriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Reads saved objects with no lock and none of the program's classes. A value that it gives is
 * null, a box, a string, a {@link Reference} or a {@link Value}.
 */
public final class Browser {
  /** The most entries that may be asked for at once. */
  public static final int MAX_ENTRIES = 10_000;

  /** An object, by its id as users write it, with its class and, unless it is far, its fields. */
  public record Reference(String id, String type, List<Entry> fields) {}

  /** An immutable value with no identity, such as an enum constant or a date. */
  public record Value(String type, List<@Nullable Object> parts) {}

  /** Stands for a field that was added after its object was stored, and not assigned since. */
  public static final Value NOT_STORED = new Value("not stored", List.of());

  /** A field by its name, a map's entry by its key, or an element by its place. */
  public record Entry(@Nullable Object key, @Nullable Object value) {}

  /** An object's first entries, of {@code size} in all. */
  public record Contents(String id, String type, long size, List<Entry> entries) {}

  /** The same as stored. */
  public record Cells(String type, Shape shape, long size, List<Cell> first) {}

  /** Decides what to make of each cell, and may read on to do so. */
  public interface Filter {
    boolean keeps(Cell cell) throws IOException;
  }

  private static final Cells GONE = new Cells("", Shape.SEQUENCE, 0, List.of());
  private static final String ROOTS = "roots";
  private static final int MAX_ENTRY_SLOTS = 5;

  /** So that a record in a record shows whole. */
  private static final int KEY_DEPTH = 2;

  private static final List<String> LOCK_PARTS = List.of("io.oneheap.Lock", "io.oneheap.Guard");
  private static final List<String> LOCK_VIEWS =
      List.of(ReadLock.class.getName(), WriteLock.class.getName());

  private final Actives actives;
  private final Types types;

  public Browser(Actives actives) throws IOException {
    this.actives = actives;
    this.types = new Types(read(Ids.TYPE_TABLE, Integer.MAX_VALUE).slots());
  }

  /** Returns an id as users write it. */
  public static String text(long id) {
    return "@" + id;
  }

  /** Returns up to {@code limit} roots, by name. */
  public Contents roots(int limit) throws IOException {
    List<Cell> roots = inBuckets(Ids.ROOTS, ROOTS, limit, root -> true);
    roots.sort(Comparator.comparing(root -> String.valueOf(root.key())));
    return new Contents(text(Ids.ROOTS), ROOTS, size(Ids.ROOTS), show(roots));
  }

  public Optional<Entry> root(String name) throws IOException {
    return show(inBuckets(Ids.ROOTS, ROOTS, 1, root -> name.equals(root.key()))).stream()
        .findFirst();
  }

  List<String> rootNames() throws IOException {
    return inBuckets(Ids.ROOTS, ROOTS, Integer.MAX_VALUE, root -> true).stream()
        .map(root -> String.valueOf(root.key()))
        .toList();
  }

  String nameOfRootIn(long bucket) throws IOException {
    List<Cell> roots = inBucket(bucket, Ids.ROOTS, ROOTS);
    return roots.isEmpty() ? "(a root that has been removed)" : String.valueOf(roots.get(0).key());
  }

  /** Returns the constants that nodes have listed for an enum, or none for any other class. */
  public List<String> constantsOf(String type) {
    return types.constantsOf(type);
  }

  String nameOf(int type) {
    return type == 0 ? "an object of no saved class" : types.name(type);
  }

  /** Returns an object with up to {@code limit} entries, or nothing if there is no such object. */
  public Optional<Contents> object(long id, int limit) throws IOException {
    Cells cells = cells(id, limit).orElse(null);
    return cells == null
        ? Optional.empty()
        : Optional.of(new Contents(text(id), cells.type(), cells.size(), show(cells.first())));
  }

  /** Does {@link #object}, but leaves the entries as they are stored. */
  public Optional<Cells> cells(long id, int limit) throws IOException {
    return cells(
        id, read(id, (int) Math.min(MAX_ENTRY_SLOTS * (limit + 1L), Integer.MAX_VALUE)), limit);
  }

  /** Reads many objects whole, in few round trips. One that has gone has no cells. */
  List<Cells> cells(List<Long> ids) throws IOException {
    Map<Long, Stored> stored =
        actives.askOwners(
            ids, id -> Request.object(id).map(saved -> Stored.read(saved, Integer.MAX_VALUE)));
    List<Cells> all = new ArrayList<>();
    for (long id : ids) {
      all.add(cells(id, requireNonNull(stored.get(id)), Integer.MAX_VALUE).orElse(GONE));
    }
    return all;
  }

  private Optional<Cells> cells(long id, Stored stored, int limit) throws IOException {
    if (stored.type() == 0 && stored.length() == 0) {
      return Optional.empty();
    }
    String type = Ids.isBucket(id) ? "a bucket" : types.name(stored.type());
    List<Field> fields = types.fields(stored.type());
    Shape shape = fields.isEmpty() ? Shape.of(type) : Shape.FIELDS;
    List<Cell> cells = new ArrayList<>();
    long size;
    if (shape == Shape.BUCKET) {
      size = size(id);
      cells = inBuckets(id, type, limit, any -> true);
    } else if (shape == Shape.FIELDS) {
      List<Field> shown = fields.stream().filter(not(IDENTITY_HASH::equals)).toList();
      size = shown.size();
      for (Field field : shown.subList(0, Math.min(shown.size(), limit))) {
        int slot = fields.indexOf(field);
        cells.add(new Cell(type, id, shape, slot, field.name(), stored.slot(slot), field));
      }
    } else {
      size = Math.max(0, types.slotsInUse(stored) - shape.headerSlots) / shape.entrySlots;
      for (int place = 0; place < Math.min(size, limit); place++) {
        cells.add(cell(stored, id, type, shape, place));
      }
    }
    return Optional.of(new Cells(type, shape, size, cells));
  }

  private static Cell cell(Stored stored, long holder, String type, Shape shape, int place) {
    int entry = shape.headerSlots + place * shape.entrySlots;
    Object key = shape.hasKeys() ? stored.slot(entry + shape.keyOffset()) : Integer.valueOf(place);
    return new Cell(
        type, holder, shape, entry, key, stored.slot(entry + shape.valueOffset()), null);
  }

  /**
   * Returns the locks that an object stands for. An explicit lock or a queue keeps its own in a
   * part, and then that comes first. A read or write view has that of its lock. The rest are its
   * monitor, and the guards of both.
   */
  public List<Long> locksOf(long id) throws IOException {
    List<Long> locks = new ArrayList<>();
    Object first = read(id, 1).slot(0);
    if (first instanceof Ref whole && LOCK_VIEWS.contains(typeOf(id))) {
      first = read(whole.id(), 1).slot(0);
    }
    if (first instanceof Ref part && LOCK_PARTS.contains(typeOf(part.id()))) {
      locks.addAll(List.of(part.id(), Ids.guard(part.id())));
    }
    locks.addAll(List.of(id, Ids.guard(id)));
    return locks.stream().distinct().toList();
  }

  /** Returns the object that one of an object's slots refers to, or 0. */
  public long referenceIn(long id, int slot) throws IOException {
    return read(id, slot + 1).slot(slot) instanceof Ref object ? object.id() : 0;
  }

  /** Says what a lock belongs to: mostly a class's name. */
  public String owner(long lock) throws IOException {
    if (Ids.isNamed(lock)) {
      return "a named lock";
    } else if (Ids.isGuard(lock)) {
      return "the guard of " + typeOf(Ids.guarded(lock)) + " " + text(Ids.guarded(lock));
    } else if (!Ids.isBucket(lock)) {
      return typeOf(lock);
    }
    long map = mapOf(lock);
    return Ids.isMortal(map) ? "an entry of " + typeOf(map) + " " + text(map) : "a bucket";
  }

  /** Returns the map of a bucket's first entry, or 0 if it is empty. */
  long mapOf(long bucket) throws IOException {
    return read(bucket, 1).slot(BucketLayout.OWNER) instanceof Ref map ? map.id() : 0;
  }

  private String typeOf(long id) throws IOException {
    return reference(id, 0).type();
  }

  Map<Long, String> typesOf(List<Long> ids) throws IOException {
    return actives.askOwners(ids, id -> Request.type(id).map(type -> nameOf(type.intValue())));
  }

  /** A map's buckets lie on every stripe. */
  long size(long map) throws IOException {
    long size = 0;
    for (int stripe = 0; stripe < actives.stripes(); stripe++) {
      size += actives.ask(stripe, Request.buckets(map, 0, 0)).size();
    }
    return size;
  }

  /** Reads a concurrent map's buckets, one at a time, until it has {@code limit} entries. */
  public List<Cell> inBuckets(long map, String type, int limit, Filter filter) throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (int stripe = 0; stripe < actives.stripes() && cells.size() < limit; stripe++) {
      for (long[] page = page(stripe, map, 0);
          page.length > 0 && cells.size() < limit;
          page = page(stripe, map, page[page.length - 1])) {
        for (int i = 0; i < page.length && cells.size() < limit; i++) {
          for (Cell cell : inBucket(page[i], map, type)) {
            if (cells.size() < limit && filter.keeps(cell)) {
              cells.add(cell);
            }
          }
        }
      }
    }
    return cells;
  }

  long[] page(int stripe, long map, long afterBucket) throws IOException {
    return actives.ask(stripe, Request.buckets(map, afterBucket, Limits.IDS_PER_MESSAGE)).ids();
  }

  /** Returns a map's entries in one bucket. */
  public List<Cell> inBucket(long bucketId, long map, String type) throws IOException {
    List<Cell> cells = new ArrayList<>();
    Stored bucket = read(bucketId, Integer.MAX_VALUE);
    for (int place = 0; place < bucket.length() / BucketLayout.ENTRY_SLOTS; place++) {
      Cell cell = cell(bucket, bucketId, type, Shape.BUCKET, place);
      if (bucket.slot(cell.entry() + BucketLayout.OWNER) instanceof Ref owner
          && owner.id() == map) {
        cells.add(cell);
      }
    }
    return cells;
  }

  /** Each read has its own time, since a search may take any number of them. */
  private Stored read(long id, int maxSlots) throws IOException {
    return actives.askInOwnTime(
        actives.ownerOf(id), Request.object(id).map(saved -> Stored.read(saved, maxSlots)));
  }

  /** A set's members are shown by their place. */
  private List<Entry> show(List<Cell> cells) throws IOException {
    List<Entry> shown = new ArrayList<>();
    for (Cell cell : cells) {
      shown.add(
          cell.isMember()
              ? new Entry(shown.size(), showKey(cell))
              : new Entry(showKey(cell), showValue(cell)));
    }
    return shown;
  }

  public @Nullable Object showKey(Cell cell) throws IOException {
    return show(cell.key(), KEY_DEPTH);
  }

  public @Nullable Object showValue(Cell cell) throws IOException {
    return showValue(cell, 1);
  }

  private @Nullable Object showValue(Cell cell, int depth) throws IOException {
    return cell.isNotStored() ? NOT_STORED : show(cell.boxed(), depth);
  }

  /** Returns an object with the fields of all that is fewer than {@code depth} references away. */
  Reference reference(long id, int depth) throws IOException {
    int type = actives.askOwner(id, Request.type(id)).intValue();
    List<Entry> fields = new ArrayList<>();
    if (depth > 0 && !types.fields(type).isEmpty()) {
      for (Cell cell : cells(id, MAX_ENTRIES).map(Cells::first).orElse(List.of())) {
        fields.add(new Entry(cell.key(), showValue(cell, depth - 1)));
      }
    }
    return new Reference(text(id), nameOf(type), fields);
  }

  @Nullable Object show(@Nullable Object stored, int depth) throws IOException {
    if (stored instanceof Ref ref) {
      return reference(ref.id(), depth);
    } else if (stored instanceof Composite composite) {
      List<@Nullable Object> parts = new ArrayList<>();
      for (Object part : composite.parts()) {
        parts.add(show(part, depth));
      }
      String type = types.name(composite.type());
      if (type.equals("stored null")) {
        return null;
      }
      // A value with an identity begins with its number, and then its own type or all of it.
      if (type.equals("instance") && parts.size() == 2) {
        return parts.get(1);
      }
      return type.equals("instance") && parts.get(1) instanceof Integer own
          ? new Value(types.name(own), parts.subList(2, parts.size()))
          : new Value(type, parts);
    } else if (stored instanceof Number number && !Double.isFinite(number.doubleValue())) {
      return number.toString(); // JSON has no such numbers.
    }
    return stored;
  }
}
