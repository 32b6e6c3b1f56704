package io.oneheap.node.strand;

import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Dependencies;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.Horizon;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a strand's section has read, and how much it saw of each the first time. Only
 * the strand's own thread adds to it, with no lock. Times are those of the {@link ChangeClock}.
 */
public final class Reads {
  /** Any further object counts as read when the last of these was. */
  private static final int MAX_READS = 1 << 12;

  private static final int FILTER_SIZE = 64;
  private static final long[] NO_READS = {};

  public final NotedReads noted = new NotedReads();

  /** Null between sections. */
  private @Nullable ChangeClock changes;

  private long start;

  /** A read now shows every change up to this time. */
  private long time;

  private int count;
  private long[] ids = NO_READS;
  private long[] times = NO_READS;

  /**
   * For each read that showed unsaved batches, the strand's dependencies. Most sections have none.
   */
  private @Nullable Dependencies @Nullable [] unsaved;

  /** The drafts of other threads that a task has read. */
  private final List<Parent.WriteSet> drafts = new ArrayList<>(0);

  /** Where an id may be, by its hash. It keeps most repeated reads out of the list. */
  private final short[] places = new short[FILTER_SIZE];

  public void begin(ChangeClock clock) {
    noted.forget();
    changes = clock;
    start = clock.now();
    time = start;
    count = 0;
    unsaved = null;
  }

  public void end() {
    noted.forget();
    changes = null;
    drafts.clear();
    unsaved = null;
  }

  /** Returns when the section began, or the largest time if there is none. */
  public long start() {
    return changes == null ? Long.MAX_VALUE : start;
  }

  /** Notes that the reads which follow show the latest copies. Call it before loading one. */
  void catchUp() {
    ChangeClock clock = changes;
    if (clock != null) {
      time = clock.now();
    }
  }

  /** Notes a read. Returns whether it has taken a new place in the list. */
  boolean add(long id) {
    if (changes == null) {
      return false;
    }
    int hash = (int) HashCommon.mix(id) & (FILTER_SIZE - 1);
    int place = places[hash];
    if ((place < count && ids[place] == id) || count == MAX_READS) {
      return false;
    }
    if (count == ids.length) {
      times = Arrays.copyOf(times, Math.max(16, 2 * count));
      ids = Arrays.copyOf(ids, times.length);
    }
    ids[count] = id;
    times[count] = time;
    places[hash] = (short) count++;
    return true;
  }

  /** Notes a read that shows those of the object's unsaved edits that are in {@code visible}. */
  public void add(Handle handle, Dependencies visible) {
    if (add(handle.id()) && handle.hasOverlays) {
      if (unsaved == null || unsaved.length < count) {
        unsaved =
            unsaved == null ? new Dependencies[ids.length] : Arrays.copyOf(unsaved, ids.length);
      }
      unsaved[count - 1] = visible;
    }
  }

  /** Notes a read through the drafts of the thread that handed a task over. */
  void add(Parent.WriteSet read) {
    if (changes != null && !drafts.contains(read)) {
      drafts.add(read);
    }
  }

  /** Returns whether the strand wrote this batch, or read it while it was another's drafts. */
  public boolean knows(@Nullable Batch batch) {
    return batch != null
        && (batch.author == this || drafts.stream().anyMatch(read -> read.batch() == batch));
  }

  /** Returns what the section's first read of an object showed. */
  public Horizon first(long id) {
    for (int i = 0; i < count; i++) {
      if (ids[i] == id) {
        Dependencies seen = unsaved == null || i >= unsaved.length ? null : unsaved[i];
        return new Horizon(times[i], seen == null ? Dependencies.NONE : seen, null);
      }
    }
    return new Horizon(count == MAX_READS ? times[count - 1] : start, Dependencies.NONE, null);
  }

  /** Adds the ids to a set, from any thread. Returns false if the section has read others too. */
  public boolean addTo(LongSet read) {
    long[] known = ids;
    int size = changes == null ? 0 : Math.min(count, known.length);
    for (int i = 0; i < size; i++) {
      read.add(known[i]);
    }
    return size < MAX_READS;
  }
}
