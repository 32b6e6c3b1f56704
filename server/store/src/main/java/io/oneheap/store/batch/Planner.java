package io.oneheap.store.batch;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Output;
import io.oneheap.store.memory.BodySource;
import io.oneheap.store.memory.Cell;
import io.oneheap.store.memory.Cells;
import io.oneheap.store.memory.ScratchBody;
import io.oneheap.store.memory.Slabs;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Works out a {@link Rewrite} for each object that a batch changes. It changes nothing itself. */
public final class Planner {
  private final Cells cells;
  private final SlotOffsets slotOffsets;
  private final Output buffer = new Output();
  private final ScratchBody scratch;
  private final ScratchBody otherScratch;

  public Planner(Cells cells, SlotOffsets slotOffsets, Slabs slabs) {
    this.scratch = new ScratchBody(slabs);
    this.otherScratch = new ScratchBody(slabs);
    this.cells = cells;
    this.slotOffsets = slotOffsets;
  }

  /**
   * Passes on each rewrite in turn, for as long as {@code accepts} returns true.
   *
   * @return false if one was not accepted, or an object would be too large
   */
  boolean plan(Input changes, Predicate<Rewrite> accepts) {
    Pass pass = new Pass(changes.array(), accepts);
    Changes.reread(changes, pass);
    buffer.clear();
    scratch.reset(0);
    otherScratch.reset(0);
    return !pass.stopped;
  }

  private final class Pass implements Changes.Visitor {
    private final byte[] batch;
    private final Predicate<Rewrite> accepts;
    private boolean stopped;
    private long id;
    private @Nullable Cell stored;
    private @Nullable Draft draft;

    Pass(byte[] batch, Predicate<Rewrite> accepts) {
      this.batch = batch;
      this.accepts = accepts;
    }

    @Override
    public void begin(long next) {
      id = next;
      stored = cells.find(next);
      draft = null;
    }

    @Override
    public void create(int type, int hash, Input body) {
      if (stored == null) {
        start(type, hash, BodySource.of(body));
      }
    }

    @Override
    public void set(int slot, Input value) {
      Draft current = draft();
      if (current != null) {
        current.steps.set(slot, value.position());
        checkLength(current);
      }
    }

    @Override
    public void splice(int index, int removed, int inserted) {
      Draft current = draft();
      if (current != null) {
        current.steps.splice(index, removed, inserted);
        checkLength(current);
      }
    }

    @Override
    public void end() {
      if (draft != null && !stopped) {
        Rewrite rewrite = new Rewrite(draft);
        stopped = rewrite.size() > Limits.OBJECT_BYTES || !accepts.test(rewrite);
      }
    }

    /** Returns what a step applies to, or null if it is to do nothing. */
    private @Nullable Draft draft() {
      if (stopped) {
        return null;
      }
      if (draft == null && stored != null) {
        start(stored.type(), stored.hash(), stored).slots.use(slotOffsets, id);
      } else if (draft == null && Ids.isBucket(id)) {
        start(0, 0, BodySource.of(BodySource.emptyBody()));
      } else if (draft != null) {
        draft.makeRoomForStep(scratch, otherScratch);
      }
      return draft;
    }

    private Draft start(int type, int hash, BodySource origin) {
      draft = new Draft(id, type, hash, origin, batch, buffer);
      return draft;
    }

    /** Checking after every step keeps lengths within an int, and padding within memory. */
    private void checkLength(Draft current) {
      stopped = current.leastBytes() > Limits.OBJECT_BYTES;
    }
  }
}
