package io.oneheap.node.engine.commit;

import io.oneheap.node.engine.cache.Copies;
import io.oneheap.node.engine.conflicts.Conflicts;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;

/** Opens and drops drafts. An object with a draft stays in the cache, off the lock-free path. */
public final class Drafting {
  private final Copies copies;

  public Drafting(Copies copies) {
    this.copies = copies;
  }

  /** Returns the strand's draft of an object, laid over {@code base}. */
  public Edit draft(Strand strand, Handle handle, Slots base) {
    Edit draft = open(strand, handle, base);
    draft.basedOn(base, Conflicts.writeLocksOf(strand));
    strand.drafts.noteLast(handle, draft);
    return draft;
  }

  private Edit open(Strand strand, Handle handle, Slots base) {
    Edit draft = strand.drafts.get(handle);
    if (draft == null) {
      draft = new Edit(base, handle.scope);
      strand.drafts.put(handle, draft);
      handle.countDrafts(1);
      handle.changes = true;
    }
    return draft;
  }

  /** Gives a strand back the draft that a refused speculation has taken. */
  public void reopen(Strand strand, Handle handle, Edit draft) {
    strand.drafts.put(handle, draft);
    handle.countDrafts(1);
  }

  /** Keeps an object off the lock-free paths until the strand's drafts are dropped. */
  void spoil(Strand strand, Handle handle) {
    if (strand.drafts.spoil(handle)) {
      handle.countDrafts(1);
    }
  }

  public void dropDrafts(Strand strand) {
    if (strand.drafts.hasSpoiled()) {
      strand.drafts.takeSpoiled().forEach(this::undraft);
    }
    if (!strand.drafts.isEmpty()) {
      for (int i = 0; i < strand.drafts.size(); i++) {
        undraft(strand.drafts.handle(i));
      }
      strand.drafts.clear();
    }
  }

  /** Drops the strand's undoable writes. */
  public void undo(Strand strand) {
    strand.drafts.undo(this::undraft);
  }

  /** Drops the last mark in the strand's drafts and, unless {@code keep}, every write since. */
  public void unmark(Strand strand, boolean keep) {
    if (keep) {
      strand.drafts.dropMark();
    } else {
      strand.drafts.resetToMark(this::undraft);
    }
  }

  private void undraft(Handle handle) {
    copies.refresh(handle); // First, since the draft may just have become an overlay.
    handle.countDrafts(-1);
  }
}
