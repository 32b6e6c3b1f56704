package io.oneheap.node.section;

import io.oneheap.node.section.SeenValues.Seen;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The table of one {@link Reader}. Its <i>steps</i> end where the reader hands something over, so
 * the thread that takes that can ask what had been seen by then. Thread-safe.
 */
final class SeenPlaces {
  private static final int MAX_DROPPED = 2 * ReadList.MAX_OBJECTS;

  /**
   * @param seen null if the reader's last answer there was one that nothing can rest on
   * @param isOwnRead false for what the reader wrote, and for another's read
   * @param earlier stands for all earlier steps, from the first that had a note
   */
  record Note(@Nullable Seen seen, boolean isOwnRead, long step, @Nullable Note earlier) {
    @Nullable Note asOf(long last) {
      return step <= last ? this : earlier == null ? null : earlier.asOf(last);
    }
  }

  record Entry(long id, long place, @Nullable Seen seen) {}

  private static final class Notes {
    final Long2ObjectMap<Note> byPlace = new Long2ObjectOpenHashMap<>(1);
    long lastStep;
  }

  /** By object. The one that was read last comes last. */
  private final Long2ObjectLinkedOpenHashMap<Notes> objects = new Long2ObjectLinkedOpenHashMap<>(0);

  private int count;
  private long step = 1;

  /** The objects whose places were dropped for want of room, up to a limit of their own. */
  private final LongLinkedOpenHashSet dropped = new LongLinkedOpenHashSet(0);

  /** Returns the step that has ended. */
  synchronized long endStep() {
    return step++;
  }

  synchronized void put(long id, long place, @Nullable Seen seen, boolean isOwnRead) {
    Notes notes = objects.getAndMoveToLast(id);
    if (notes == null) {
      notes = new Notes();
      objects.put(id, notes);
    }
    Note old = notes.byPlace.get(place);
    Note earlier = null;
    if (old != null) {
      long first = old.earlier == null ? old.step : old.earlier.step;
      earlier = old.step == step ? old.earlier : new Note(old.seen, old.isOwnRead, first, null);
    }
    notes.byPlace.put(place, new Note(seen, isOwnRead, step, earlier));
    notes.lastStep = step;
    count += old == null ? 1 : 0;
    while (count > ReadList.MAX_OBJECTS) {
      if (dropped.add(objects.firstLongKey()) && dropped.size() > MAX_DROPPED) {
        dropped.removeFirstLong();
      }
      count -= objects.removeFirst().byPlace.size();
    }
  }

  synchronized @Nullable Note get(long id, long place, long lastStep) {
    Notes notes = objects.get(id);
    Note note = notes == null ? null : notes.byPlace.get(place);
    return note == null ? null : note.asOf(lastStep);
  }

  /** Returns what was noted after one step, up to the end of another, latest object first. */
  synchronized List<Entry> between(long after, long lastStep, int limit) {
    List<Entry> found = new ArrayList<>();
    if (objects.isEmpty() || after >= lastStep) {
      return found;
    }
    for (var ids = objects.keySet().iterator(objects.lastLongKey()); ids.hasPrevious(); ) {
      long id = ids.previousLong();
      if (objects.get(id).lastStep <= after) {
        break;
      }
      for (Long2ObjectMap.Entry<Note> each : objects.get(id).byPlace.long2ObjectEntrySet()) {
        Note note = each.getValue().asOf(lastStep);
        if (note != null && each.getValue().step > after) {
          found.add(new Entry(id, each.getLongKey(), note.seen));
        }
        if (found.size() == limit) {
          return found;
        }
      }
    }
    return found;
  }

  synchronized boolean hasDropped(long id) {
    return dropped.contains(id);
  }

  synchronized void forget(long id) {
    Notes notes = objects.remove(id);
    count -= notes == null ? 0 : notes.byPlace.size();
  }

  synchronized void forget(long id, long place) {
    Notes notes = objects.get(id);
    count -= notes == null || notes.byPlace.remove(place) == null ? 0 : 1;
    if (notes != null && notes.byPlace.isEmpty()) {
      objects.remove(id);
    }
  }

  synchronized void addIdsTo(LongSet read) {
    read.addAll(objects.keySet());
    read.addAll(dropped);
  }
}
