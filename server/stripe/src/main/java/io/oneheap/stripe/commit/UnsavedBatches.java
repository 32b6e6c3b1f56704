package io.oneheap.stripe.commit;

import io.oneheap.protocol.Answers;
import io.oneheap.protocol.Limits;
import io.oneheap.store.batch.Room;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.log.Records;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The unsaved records that change objects, in the log's order, during one view. It finds the
 * batches that a lock's next holder must inherit, if it is not to wait for them. It is the front's.
 */
public final class UnsavedBatches {
  /** With more than this unsaved, the search would cost a busy active too much. */
  private static final int MAX_SEARCHED = 1024;

  /** The bounds on what one grant brings. */
  static final int MAX_BATCHES = 256;

  private static final int MAX_BYTES = 64 << 10;

  /** One record. The back may read its {@link #batch} and its {@link #ids}. */
  public static final class Entry {
    public final LongList ids;

    /** Null for a record that no node may inherit. */
    private final Records.@Nullable Batch batch;

    private LongList heirs = LongList.of();
    private boolean isSaved;

    private Entry(LongList ids, Records.@Nullable Batch batch) {
      this.ids = ids;
      this.batch = batch;
    }

    public Records.Batch batch() {
      return Objects.requireNonNull(batch);
    }

    public boolean isSaved() {
      return isSaved;
    }

    /** Returns whether a node has written or inherited it. */
    public boolean isKnownTo(long incarnation) {
      return batch().incarnation() == incarnation || heirs.contains(incarnation);
    }

    public void addHeir(long incarnation) {
      heirs = heirs.isEmpty() ? new LongArrayList(2) : heirs;
      heirs.add(incarnation);
    }
  }

  private final Appender log;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  UnsavedBatches(Appender log) {
    this.log = log;
  }

  /** Adds a batch that lies wholly on this stripe, and is not turned away. */
  void addBatch(Records.Batch batch, LongList ids) {
    boolean isPlain =
        batch.room() == Room.FREE
            && batch.premises().unseen().isEmpty()
            && !Answers.isRun(batch.changes())
            // A large frame must not be kept alive.
            && batch.changes().array().length <= 2 * Limits.FRAME_TARGET_BYTES;
    entries.add(new Entry(ids, isPlain ? batch : null));
  }

  /** Adds any other record that may change these objects. */
  void addOther(LongList ids) {
    entries.add(new Entry(ids, null));
  }

  void oldestSaved() {
    entries.remove().isSaved = true;
  }

  /**
   * Returns some batches of a node, with all that they depend on and all that the node has
   * inherited, as far as those are unsaved. It returns none if they could not be shown by
   * themselves, as when another record changes one of their objects first.
   */
  public List<Entry> chainOf(long incarnation, long[] numbers, BatchWindow window) {
    if (entries.size() > MAX_SEARCHED || log.hasUnsavedRareRecord()) {
      return List.of();
    }
    LongSet wanted = new LongOpenHashSet(numbers);
    LongSet objects = new LongOpenHashSet();
    List<Entry> chain = new ArrayList<>();
    int bytes = 0;
    for (Iterator<Entry> older = entries.descendingIterator(); older.hasNext(); ) {
      Entry entry = older.next();
      Records.Batch batch = entry.batch;
      if (batch != null && batch.incarnation() == incarnation && wanted.remove(batch.number())) {
        wanted.addAll(batch.premises().dependencies());
      } else if (batch == null || !entry.heirs.contains(incarnation)) {
        if (OpenParts.meet(entry.ids, objects)) {
          return List.of();
        }
        continue;
      }
      chain.add(entry);
      objects.addAll(entry.ids);
      bytes += batch.changes().remaining();
    }
    Collections.reverse(chain);
    return chain.size() <= MAX_BATCHES
            && bytes <= MAX_BYTES
            && wanted.longStream().allMatch(window::hasSaved)
        ? chain
        : List.of();
  }
}
