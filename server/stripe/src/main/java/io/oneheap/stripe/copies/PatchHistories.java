package io.oneheap.stripe.copies;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.store.ObjectStore;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps recent changes, so that a node with an outdated copy can be sent just those.
 *
 * <p>A history starts with a change that outdates some node's copy. A large object's goes on with
 * every change. A small object's ends at a change that outdates none, so work on one node's own
 * data records nothing. Each kind has its own bound, or the many small would push out the large.
 */
public final class PatchHistories {
  /** Below this size, the object is as cheap to send as its changes. */
  static final int SMALL_BYTES = 64;

  /** Below this, sending it whole now and then costs less than recording its every change. */
  public static final int LARGE_BYTES = 2 << 10;

  private static final int MAX_HISTORY_BYTES = 256 << 10;

  /** A node applies a patch of this size so quickly that only its bytes matter. */
  private static final int QUICK_PATCH_BYTES = 2 << 10;

  private final ObjectStore store;
  private final Latest small;
  private final Shelf large;

  /** Which of the present batch's changed objects to record, by their places in its outcome. */
  private final IntArrayList chosen = new IntArrayList();

  /** {@code spareBytes} is the Java heap that the active has for tracking copies. */
  PatchHistories(ObjectStore store, long spareBytes) {
    this.large = new Shelf(Math.min(32 << 20, spareBytes / 2));
    this.small = new Latest(spareBytes / 8 / LARGE_BYTES);
    this.store = store;
  }

  /** Hears of each object that a batch changed, in order. {@link #record} must follow. */
  void consider(int place, long id, boolean outdatedACopy) {
    // A bucket's stamp falls back to 0 when it is emptied, so it names no one version.
    int bytes = Ids.isBucket(id) ? 0 : store.bodyBytes(id);
    if (outdatedACopy ? bytes >= SMALL_BYTES : bytes >= LARGE_BYTES && large.byId.containsKey(id)) {
      chosen.add(place);
    }
  }

  void record(Input changes, ObjectStore.Outcome outcome) {
    if (!chosen.isEmpty()) {
      Input in = changes.duplicate();
      Changes.read(in, new Recorder(in, outcome));
      chosen.clear();
    }
  }

  void clear() {
    Arrays.fill(small.histories, null);
    Arrays.stream(large.byId.keySet().toLongArray()).forEach(large::remove);
  }

  /** Returns what takes a copy of one version to the current one, if that is known. */
  PatchHistory.@Nullable Patch between(long id, long version, long current) {
    PatchHistory history = historyOf(id, store.bodyBytes(id));
    return history == null || history.stamp() != current || version >= current
        ? null
        : history.since(version);
  }

  /** An object that has changed its kind may find an old history, which its stamp gives away. */
  private @Nullable PatchHistory historyOf(long id, int bodyBytes) {
    return bodyBytes >= LARGE_BYTES
        ? large.byId.get(id)
        : bodyBytes >= SMALL_BYTES ? small.get(id) : null;
  }

  /** Any other patch takes a node longer than a copy, once it has a quarter of the bytes. */
  private static int maxHistoryBytes(int bodyBytes) {
    int quick = bodyBytes < LARGE_BYTES ? 0 : Math.min(bodyBytes / 4 * 3, QUICK_PATCH_BYTES);
    return Math.max(quick, Math.min(bodyBytes / 4, MAX_HISTORY_BYTES));
  }

  private void add(long id, long previousStamp, Input steps, boolean splices) {
    int bodyBytes = store.bodyBytes(id);
    int maxBytes = maxHistoryBytes(bodyBytes);
    if (previousStamp == 0 || steps.remaining() > Math.max(maxBytes, SMALL_BYTES)) {
      large.remove(id);
      return;
    }
    PatchHistory history = historyOf(id, bodyBytes);
    if (history == null || history.stamp() != previousStamp) {
      history = new PatchHistory(previousStamp);
      if (bodyBytes >= LARGE_BYTES) {
        large.put(id, history);
      } else {
        small.put(id, history);
      }
    }
    int weightBefore = history.weightBytes();
    history.add(store.stamp(id), steps, splices, maxBytes);
    if (bodyBytes >= LARGE_BYTES) {
      large.changed(history, history.weightBytes() - weightBefore);
    }
  }

  /** Each history has one place, and takes it from any other. So adding one reads no other. */
  private static final class Latest {
    private static final int MAX_PLACES = 4096;

    private final long[] ids;
    private final @Nullable PatchHistory[] histories;

    Latest(long room) {
      ids = new long[(int) Long.highestOneBit(Math.max(1, Math.min(room, MAX_PLACES)))];
      histories = new PatchHistory[ids.length];
    }

    @Nullable PatchHistory get(long id) {
      return ids[placeOf(id)] == id ? histories[placeOf(id)] : null;
    }

    void put(long id, PatchHistory history) {
      ids[placeOf(id)] = id;
      histories[placeOf(id)] = history;
    }

    private int placeOf(long id) {
      return (int) HashCommon.mix(id) & (ids.length - 1);
    }
  }

  /** Histories within a bound. Those that have not changed lately are forgotten first. */
  private static final class Shelf {
    final Long2ObjectLinkedOpenHashMap<PatchHistory> byId = new Long2ObjectLinkedOpenHashMap<>();
    private long spareBytes;

    Shelf(long capacityBytes) {
      spareBytes = capacityBytes;
    }

    void remove(long id) {
      PatchHistory history = byId.remove(id);
      spareBytes += history == null ? 0 : history.weightBytes();
    }

    void put(long id, PatchHistory history) {
      remove(id);
      byId.put(id, history);
      spareBytes -= history.weightBytes();
    }

    /** Only marks the history, since moving it to the end would cost several cache misses. */
    void changed(PatchHistory history, int growthBytes) {
      history.isRecent = true;
      spareBytes -= growthBytes;
      while (spareBytes < 0) {
        PatchHistory oldest = byId.getAndMoveToLast(byId.firstLongKey());
        if (oldest.isRecent) {
          oldest.isRecent = false;
        } else {
          spareBytes += byId.removeLast().weightBytes();
        }
      }
    }
  }

  /** Finds the chosen objects' steps in one pass over a batch. */
  private final class Recorder implements Changes.Visitor {
    private final Input in;
    private final ObjectStore.Outcome outcome;
    private int next;
    private long id;
    private int stepsStart;
    private boolean splices;

    Recorder(Input in, ObjectStore.Outcome outcome) {
      this.in = in;
      this.outcome = outcome;
    }

    @Override
    public void begin(long begun) {
      id = begun;
      splices = false;
      stepsStart = in.position();
    }

    @Override
    public void create(int type, int hash, Input body) {
      stepsStart = in.position(); // It does nothing to an object that had a version.
    }

    @Override
    public void set(int slot, Input value) {}

    @Override
    public void splice(int index, int removed, int inserted) {
      splices = true;
    }

    @Override
    public void end() {
      if (next < chosen.size() && outcome.changed().getLong(chosen.getInt(next)) == id) {
        Input steps = new Input(in.array(), stepsStart, in.position() - stepsStart);
        add(id, outcome.previousStamps().getLong(chosen.getInt(next++)), steps, splices);
      }
    }
  }
}
