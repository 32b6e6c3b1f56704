package io.oneheap.node.section;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Timeline;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The versions that the engine has given to the present run of calls. Its calls mostly use the same
 * few objects, which lie under unsaved runs, so the later ones take them from here with no mutex.
 * Only the strand's own calls use this.
 */
public final class ServedVersions {
  private static final Entry[] NONE = {};

  /**
   * An object's latest copy with the unsaved edits that the strand depends on, and its draft if
   * any.
   *
   * @param since from when that copy is good
   * @param through how far the stream of its stripe had come
   * @param touches see {@link Timeline#touches}
   * @param lasts whether it stays the latest until the object is touched. If not, it is of no use
   *     once the stream moves on.
   */
  public record Entry(
      Handle handle,
      Slots version,
      @Nullable Edit draft,
      Membership owner,
      long since,
      long through,
      int touches,
      boolean lasts) {
    /** Takes how far the stream has come now. */
    boolean isLatestAt(long present) {
      return present == through
          || (lasts && present > through && owner.timeline.touches(handle.id()) == touches);
    }

    public Slots withDraft() {
      return draft == null ? version : draft.over(version);
    }
  }

  /** Objects with the same place replace one another. */
  private @Nullable Entry[] entries = NONE;

  private boolean hasAny;

  public @Nullable Entry get(Handle handle) {
    Entry entry = hasAny ? entries[Timeline.placeOf(handle.id())] : null;
    return entry != null && entry.handle.id() == handle.id() ? entry : null;
  }

  /** With null, this forgets the object. */
  public void put(Handle handle, @Nullable Entry entry) {
    if (entries.length == 0) {
      entries = new Entry[Long.SIZE];
    }
    entries[Timeline.placeOf(handle.id())] = entry;
    hasAny = true;
  }

  /** Call this when the strand's locks or dependencies change, or it loses a draft. */
  public void clear() {
    if (hasAny) {
      hasAny = false;
      Arrays.fill(entries, null);
    }
  }
}
