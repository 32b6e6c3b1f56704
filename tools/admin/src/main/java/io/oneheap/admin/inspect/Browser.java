package io.oneheap.admin.inspect;

import static io.oneheap.protocol.TypeTableFormat.IDENTITY_HASH;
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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads saved objects with no lock and none of the program's classes. A value that it gives is
 * null, a box, a string, a {@link Reference} or a {@link Value}.
 */
public final class Browser {
  /** The most entries that may be asked for at once. */
  public static final int MAX_ENTRIES = 10_000;

  /** An object, by its id as users write it, and its class. */
  public record Reference(String id, String type) {}

  /** An immutable value with no identity, such as an enum constant or a date. */
  public record Value(String type, List<@Nullable Object> parts) {}

  /** A field by its name, a map's entry by its key, or an element by its place. */
  public record Entry(@Nullable Object key, @Nullable Object value) {}

  /** An object's first entries, of {@code size} in all. */
  public record Contents(String id, String type, long size, List<Entry> entries) {}

  /** Where a collection's entries start, how many slots each takes, and whether it has keys. */
  private record Shape(int headerSlots, int entrySlots, boolean keyed) {}

  private static final Shape SEQUENCE = new Shape(0, 1, false);
  private static final int MAX_ENTRY_SLOTS = 5;
  private static final Map<String, Shape> SHAPES =
      Map.ofEntries(
          Map.entry("java.util.HashMap", new Shape(1, 3, true)),
          Map.entry("java.util.HashSet", new Shape(1, 3, false)),
          Map.entry("java.util.LinkedHashMap", new Shape(5, 5, true)),
          Map.entry("java.util.LinkedHashSet", new Shape(5, 5, false)),
          Map.entry("java.util.TreeMap", new Shape(1, 2, true)),
          Map.entry("java.util.TreeSet", new Shape(1, 2, false)),
          Map.entry("java.util.concurrent.ConcurrentSkipListMap", new Shape(1, 2, true)),
          Map.entry("java.util.concurrent.ConcurrentSkipListSet", new Shape(1, 2, false)),
          Map.entry("java.util.EnumMap", new Shape(1, 2, true)),
          Map.entry("java.util.EnumSet", new Shape(1, 2, false)),
          Map.entry("java.util.PriorityQueue", new Shape(1, 1, false)));

  private static final String CONCURRENT_MAP = "java.util.concurrent.ConcurrentHashMap";
  private static final String CONCURRENT_SET = "io.oneheap.runtime.collections.ConcurrentKeySet";

  private static final List<String> LOCK_PARTS = List.of("io.oneheap.Lock", "io.oneheap.Guard");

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
    List<Entry> roots = inBuckets(Ids.ROOTS, limit, root -> true);
    roots.sort(Comparator.comparing(root -> String.valueOf(root.key())));
    return new Contents(text(Ids.ROOTS), "roots", size(Ids.ROOTS), show(roots));
  }

  public Optional<Entry> root(String name) throws IOException {
    return show(inBuckets(Ids.ROOTS, 1, root -> name.equals(root.key()))).stream().findFirst();
  }

  String nameOfRootIn(long bucket) throws IOException {
    List<Entry> roots = entriesIn(bucket, Ids.ROOTS);
    return roots.isEmpty() ? "(a root that has been removed)" : String.valueOf(roots.get(0).key());
  }

  String nameOf(int type) {
    return types.name(type);
  }

  /** Returns an object with up to {@code limit} entries, or nothing if there is no such object. */
  public Optional<Contents> object(long id, int limit) throws IOException {
    Stored stored = read(id, MAX_ENTRY_SLOTS * (limit + 1));
    if (stored.type() == 0 && stored.length() == 0) {
      return Optional.empty();
    }
    String type = Ids.isBucket(id) ? "a bucket" : types.name(stored.type());
    List<Field> fields = types.fields(stored.type());
    List<Entry> entries = new ArrayList<>();
    long size;
    if (type.equals(CONCURRENT_MAP) || type.equals(CONCURRENT_SET)) {
      size = size(id);
      for (Entry entry : inBuckets(id, limit, any -> true)) {
        entries.add(type.equals(CONCURRENT_MAP) ? entry : new Entry(entries.size(), entry.key()));
      }
    } else if (!fields.isEmpty()) {
      List<Field> shown = fields.stream().filter(not(IDENTITY_HASH::equals)).toList();
      size = shown.size();
      for (Field field : shown.subList(0, Math.min(shown.size(), limit))) {
        int slot = fields.indexOf(field);
        Object value = stored.slot(slot); // A field that nobody has written has its default.
        entries.add(
            new Entry(field.name(), value != null ? value : Stored.primitive(field.type(), 0)));
      }
    } else {
      Shape shape = SHAPES.getOrDefault(type, SEQUENCE);
      size = Math.max(0, types.slotsInUse(stored) - shape.headerSlots()) / shape.entrySlots();
      for (int place = 0; place < Math.min(size, limit); place++) {
        entries.add(entry(stored, type, shape, place));
      }
    }
    return Optional.of(new Contents(text(id), type, size, show(entries)));
  }

  private static Entry entry(Stored stored, String type, Shape shape, int place) {
    int slot = shape.headerSlots() + place * shape.entrySlots();
    Object first = stored.slot(slot);
    if (stored.packed() && type.endsWith("[]") && first instanceof Long bits) {
      return new Entry(place, Stored.primitive(type.replace("[]", ""), bits));
    }
    return shape.keyed() ? new Entry(first, stored.slot(slot + 1)) : new Entry(place, first);
  }

  /**
   * Returns the locks that an object stands for. An explicit lock or a queue keeps its own in a
   * part, and then that comes first. The rest are its monitor, and the guards of both.
   */
  public List<Long> locksOf(long id) throws IOException {
    List<Long> locks = new ArrayList<>();
    if (read(id, 1).slot(0) instanceof Ref part && LOCK_PARTS.contains(typeOf(part.id()))) {
      locks.addAll(List.of(part.id(), Ids.guard(part.id())));
    }
    locks.addAll(List.of(id, Ids.guard(id)));
    return locks.stream().distinct().toList();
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
    return read(lock, 1).slot(BucketLayout.OWNER) instanceof Ref map && Ids.isMortal(map.id())
        ? "an entry of " + typeOf(map.id()) + " " + text(map.id())
        : "a bucket";
  }

  private String typeOf(long id) throws IOException {
    int type = actives.askOwner(id, Request.type(id)).intValue();
    return type == 0 ? "an object of no saved class" : types.name(type);
  }

  /** A map's buckets lie on every stripe. */
  private long size(long map) throws IOException {
    long size = 0;
    for (int stripe = 0; stripe < actives.stripes(); stripe++) {
      size += actives.ask(stripe, Request.buckets(map, 0, 0)).size();
    }
    return size;
  }

  private List<Entry> inBuckets(long map, int limit, Predicate<Entry> wanted) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (int stripe = 0; stripe < actives.stripes() && entries.size() < limit; stripe++) {
      for (long[] page = page(stripe, map, 0);
          page.length > 0 && entries.size() < limit;
          page = page(stripe, map, page[page.length - 1])) {
        for (int i = 0; i < page.length && entries.size() < limit; i++) {
          entriesIn(page[i], map).stream()
              .filter(wanted)
              .limit(limit - entries.size())
              .forEach(entries::add);
        }
      }
    }
    return entries;
  }

  private long[] page(int stripe, long map, long afterBucket) throws IOException {
    return actives.ask(stripe, Request.buckets(map, afterBucket, Limits.IDS_PER_MESSAGE)).ids();
  }

  private List<Entry> entriesIn(long bucketId, long map) throws IOException {
    List<Entry> entries = new ArrayList<>();
    Stored bucket = read(bucketId, Integer.MAX_VALUE);
    for (int slot = 0; slot < bucket.length(); slot += BucketLayout.ENTRY_SLOTS) {
      if (bucket.slot(slot + BucketLayout.OWNER) instanceof Ref owner && owner.id() == map) {
        entries.add(
            new Entry(
                bucket.slot(slot + BucketLayout.KEY), bucket.slot(slot + BucketLayout.VALUE)));
      }
    }
    return entries;
  }

  private Stored read(long id, int maxSlots) throws IOException {
    return actives.askOwner(id, Request.object(id).map(saved -> Stored.read(saved, maxSlots)));
  }

  private List<Entry> show(List<Entry> stored) throws IOException {
    List<Entry> shown = new ArrayList<>();
    for (Entry entry : stored) {
      shown.add(new Entry(showValue(entry.key()), showValue(entry.value())));
    }
    return shown;
  }

  private @Nullable Object showValue(@Nullable Object stored) throws IOException {
    if (stored instanceof Ref ref) {
      return new Reference(text(ref.id()), typeOf(ref.id()));
    } else if (stored instanceof Composite composite) {
      List<@Nullable Object> parts = new ArrayList<>();
      for (Object part : composite.parts()) {
        parts.add(showValue(part));
      }
      String type = types.name(composite.type());
      if (type.equals("stored null")) {
        return null;
      }
      // A value with an identity begins with its number and its own type.
      return type.equals("instance") && parts.get(1) instanceof Integer own
          ? new Value(types.name(own), parts.subList(2, parts.size()))
          : new Value(type, parts);
    } else if (stored instanceof Number number && !Double.isFinite(number.doubleValue())) {
      return number.toString(); // JSON has no such numbers.
    }
    return stored;
  }
}
