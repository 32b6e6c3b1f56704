package io.oneheap.node.section;

import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.CallersReads;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Premises.Unseen;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The writes of a run's calls that may rest on what their callers have read. */
public final class ServedWrites {
  /** Beyond this, a call counts as having written the object whole. */
  private static final int MAX_SLOTS = 1 << 10;

  /**
   * A write to a slot, or to {@link Edit#ANY_SLOT}. Its caller has seen the changes up to a stamp,
   * and any under these locks.
   */
  public record Write(Handle handle, int slot, long afterStamp, List<Long> locks) {}

  private record Place(long id, int slot) {}

  /** What the stripe must check of the drafts that the calls have carried. */
  public final List<Unseen> unseen = new ArrayList<>(0);

  private final List<Write> writes = new ArrayList<>(0);

  /** A later call replaces the run's own change there, which was made under its lock too. */
  private final Set<Place> written = new HashSet<>(0);

  /** Notes what one call has written to an object. */
  public void add(Handle handle, int[] slots, List<CallersReads.Read> ofObject) {
    if (handle.creation != Creation.SAVED || Ids.isBucket(handle.id())) {
      return;
    }
    for (int slot : slots.length > MAX_SLOTS ? new int[] {Edit.ANY_SLOT} : slots) {
      if (!ofObject.isEmpty() && written.add(new Place(handle.id(), slot))) {
        for (CallersReads.Read read : ofObject) {
          writes.add(new Write(handle, slot, read.stamp(), read.locks()));
        }
      }
    }
  }

  public boolean isEmpty() {
    return writes.isEmpty() && unseen.isEmpty();
  }

  public List<Write> all() {
    return writes;
  }

  public void clear() {
    unseen.clear();
    writes.clear();
    written.clear();
  }
}
