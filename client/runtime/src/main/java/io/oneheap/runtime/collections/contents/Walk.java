package io.oneheap.runtime.collections.contents;

import io.oneheap.node.object.Slots;
import java.util.ConcurrentModificationException;
import java.util.Objects;

/**
 * The version that one iteration sees. Other threads' changes never show. The iterating thread's
 * own do, as in the JDK: a replaced element is seen, and an addition or removal fails the walk
 * unless the iterator made it.
 */
public final class Walk {
  private final Contents contents;
  private final int headerSlots;
  private Edits seen;
  private Slots version;

  /** The first {@code headerSlots} change only when elements move. */
  public Walk(Contents contents, int headerSlots) {
    this.contents = contents;
    this.headerSlots = headerSlots;
    seen = contents.edits();
    version = contents.read();
  }

  public Slots version() {
    Edits edits = contents.edits();
    if (edits != seen) {
      edits.requireNoResizeSince(seen);
      // An iterator whose own removal is undone goes on in the version that its place refers to.
      if (edits.isChangedByThisThreadSince(seen) && !edits.undoesResizeOf(seen)) {
        catchUp();
      }
      seen = edits;
    }
    return version;
  }

  public boolean isResizedByThisThread() {
    return contents.edits().isResizedByThisThreadSince(seen);
  }

  /** Returns the latest version, once sure that {@code slot} is still what the iterator gave. */
  public Slots versionToChange(int slot) {
    Object given = version().get(slot);
    catchUp();
    if (!Objects.equals(given, version.get(slot))) {
      throw new ConcurrentModificationException();
    }
    return version;
  }

  /** Goes on from the change that the iterator itself has made. */
  public void changed() {
    seen = contents.edits();
    version = contents.read();
  }

  private void catchUp() {
    Slots latest = contents.read();
    boolean moved = latest.length() != version.length();
    for (int slot = 0; slot < headerSlots; slot++) {
      moved |= !Objects.equals(latest.get(slot), version.get(slot));
    }
    if (moved) {
      throw new ConcurrentModificationException();
    }
    version = latest;
  }
}
