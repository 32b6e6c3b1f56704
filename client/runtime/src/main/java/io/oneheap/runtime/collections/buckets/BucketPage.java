package io.oneheap.runtime.collections.buckets;

import static io.oneheap.protocol.BucketLayout.ENTRY_SLOTS;
import static io.oneheap.protocol.BucketLayout.KEY;
import static io.oneheap.protocol.BucketLayout.VALUE;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.engine.moments.Page;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.OwnWrites;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.collections.contents.ReadAhead;
import io.oneheap.runtime.sharing.Additions;
import io.oneheap.runtime.sharing.Places;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Some entries of a concurrent map, as a walk found them. Each part is fetched once it is read. */
final class BucketPage {
  private record Place(Handle bucket, Slots version, int entry, boolean isReadAgain) {}

  /** The keys, or the values. */
  private record Column(Slots slots, ReadAhead reader) {}

  private final BucketMap<?, ?> map;
  private final List<Place> places = new ArrayList<>();
  private final @Nullable Column[] columns = new Column[ENTRY_SLOTS];
  private final Trail[] trails;
  private final Strand walker;
  private final OwnWrites.Since writes;

  /** {@code trails} has one for each part of an entry. */
  BucketPage(BucketMap<?, ?> map, Trail[] trails) {
    this.map = map;
    this.trails = trails;
    walker = map.contents.node().strand();
    writes = walker.work().ownWrites().fromNow();
  }

  void fill(Page scanned) {
    Node node = map.contents.node();
    if (node.strand().isPinned()) {
      node.prefetch(scanned.buckets()); // The page has brought only their latest versions.
    }
    for (Handle bucket : scanned.buckets()) {
      Slots version = Shared.read(bucket);
      for (int entry = 0; entry < version.length(); entry += ENTRY_SLOTS) {
        if (map.table.isOurs(version, entry)) {
          places.add(new Place(bucket, version, entry, walker.work().hasDraftOf(bucket)));
        }
      }
    }
    node.lookUps.requireUncollected(node.strand(), map.contents.handle());
    node.walks.pass(scanned.lot());
  }

  /** Takes in what the walk's own thread has done to an entry. Returns false if that is gone. */
  boolean catchUp(int index) {
    Place place = places.get(index);
    Additions.saveIfOn(place.bucket);
    // After very many writes, any bucket may be one. Fetching each would cost too many round trips.
    boolean mayBeWritten =
        walker.equals(map.contents.node().strand())
            && (place.isReadAgain
                || writes.includes(place.bucket.id())
                || (writes.mayInclude(place.bucket.id())
                    && (place.bucket.isCached() || hasDraft(index))));
    Slots latest = mayBeWritten ? Shared.read(place.bucket) : place.version;
    if (latest == place.version) {
      return true;
    }
    Object key = stored(index, KEY);
    int entry = map.table.find(latest, at -> Objects.equals(key, latest.get(at + KEY)));
    if (entry != BucketTable.ABSENT) {
      places.set(index, new Place(place.bucket, latest, entry, true));
    }
    return entry != BucketTable.ABSENT;
  }

  boolean hasDraft(int index) {
    return walker.work().hasDraftOf(bucket(index));
  }

  /** Takes over another page's entry, which will be looked for afresh. */
  void add(BucketPage from, int index) {
    Place place = from.places.get(index);
    places.add(new Place(place.bucket, place.version, place.entry, true));
  }

  boolean hasFetched() {
    return Arrays.stream(columns).anyMatch(column -> column != null && column.reader.hasAsked());
  }

  int size() {
    return places.size();
  }

  Handle bucket(int index) {
    return places.get(index).bucket;
  }

  /** Notes that the program is given an entry's value, and returns its slot's value. */
  @Nullable Object seeValue(int index) {
    Place place = places.get(index);
    map.overwrites.sawValue(place.bucket, place.version, place.entry);
    Places.sawKey(place.bucket.id(), null, place.version, place.entry + VALUE);
    return stored(index, VALUE);
  }

  @Nullable Object stored(int index, int part) {
    Place place = places.get(index);
    return place.version.get(place.entry + part);
  }

  /** Near this page's end, it also asks for the same part of the one that follows. */
  @SuppressWarnings("TypeParameterUnusedInFormals")
  <T> T read(int index, int part, @Nullable BucketPage following) {
    Place place = places.get(index);
    if (place.isReadAgain) {
      return map.contents.get(place.version, place.entry + part);
    }
    Column column = column(part);
    T found = column.reader.get(column.slots, index);
    if (following != null && column.reader.isInLastLot(column.slots)) {
      Column next = following.column(part);
      next.reader.begin(next.slots, 0);
    }
    return found;
  }

  private Column column(int part) {
    Column column = columns[part];
    if (column == null) {
      Slots slots = Slots.values(size(), index -> stored(index, part));
      column = new Column(slots, new ReadAhead(map.contents, 1, trails[part]));
      columns[part] = column;
    }
    return column;
  }

  /** Says that the walk is done with this page. */
  void pass() {
    for (Column column : columns) {
      if (column != null) {
        column.reader.pass();
      }
    }
  }
}
