package io.oneheap.node.strand;

import io.oneheap.node.strand.SeenValues.Seen;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/** The table behind {@link SeenValues}, for one stretch of unshared locks. Thread-safe. */
final class SeenPlaces {
  private static final int MAX_DROPPED = 2 * ReadList.MAX_OBJECTS;

  /** By object and place. The object that was read last comes last. */
  private final Long2ObjectLinkedOpenHashMap<Long2ObjectMap<Seen>> objects =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private int count;

  /** The objects whose places were dropped for want of room, up to a limit of their own. */
  private final LongLinkedOpenHashSet dropped = new LongLinkedOpenHashSet(0);

  synchronized void put(long id, long place, Seen seen) {
    Long2ObjectMap<Seen> places = objects.getAndMoveToLast(id);
    if (places == null) {
      places = new Long2ObjectOpenHashMap<>(1);
      objects.put(id, places);
    }
    count += places.put(place, seen) == null ? 1 : 0;
    while (count > ReadList.MAX_OBJECTS) {
      if (dropped.add(objects.firstLongKey()) && dropped.size() > MAX_DROPPED) {
        dropped.removeFirstLong();
      }
      count -= objects.removeFirst().size();
    }
  }

  synchronized @Nullable Seen get(long id, long place) {
    Long2ObjectMap<Seen> places = objects.get(id);
    return places == null ? null : places.get(place);
  }

  synchronized boolean hasDropped(long id) {
    return dropped.contains(id);
  }

  synchronized void forget(long id) {
    Long2ObjectMap<Seen> places = objects.remove(id);
    count -= places == null ? 0 : places.size();
  }

  synchronized void forget(long id, long place) {
    Long2ObjectMap<Seen> places = objects.get(id);
    count -= places == null || places.remove(place) == null ? 0 : 1;
    if (places != null && places.isEmpty()) {
      objects.remove(id);
    }
  }

  synchronized void addIdsTo(LongSet read) {
    read.addAll(objects.keySet());
    read.addAll(dropped);
  }
}
