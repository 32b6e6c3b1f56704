package io.oneheap.node.section;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.object.UnsavedVersion;
import org.jspecify.annotations.Nullable;

/**
 * Reads objects that lie under unsaved batches, from versions that the engine has built before.
 * These are for the strand's own thread, and need no mutex.
 */
public final class UnsavedReads {
  private final Strand strand;
  private final Memberships memberships;

  UnsavedReads(Strand strand, Memberships memberships) {
    this.strand = strand;
    this.memberships = memberships;
  }

  /**
   * Returns the object's {@link UnsavedVersion} and notes the read, if that is what the strand
   * would see beneath its own drafts, and there are no others.
   */
  public @Nullable Slots beneathDrafts(Handle handle, int ownDrafts) {
    ReadView view = strand.readView();
    Membership owner = memberships.of(handle.id());
    long through = view.throughOf(owner);
    UnsavedVersion version = handle.drafts() == ownDrafts ? handle.unsaved : null;
    if (version == null
        || !version.isFor(strand.dependencies)
        || handle.stripe != owner.stripe // It has just moved.
        || !view.admits(owner.stripe, handle.since, through, through)) {
      return null;
    }
    strand.reads.add(handle.id(), strand.dependencies);
    view.noteRead(handle);
    return version.slots();
  }

  /**
   * Describes a version that the engine has just built from the latest copy, for a run. If it
   * {@code showsAll} the overlays, saving them changes nothing. Across stripes it does raise the
   * floor, which only the engine can wait for.
   */
  public ServedVersions.Entry served(
      Handle handle, Slots version, @Nullable Edit draft, boolean showsAll) {
    Membership owner = memberships.of(handle.id());
    return new ServedVersions.Entry(
        handle,
        version,
        draft,
        owner,
        handle.since,
        owner.timeline.through(),
        owner.timeline.touches(handle.id()),
        showsAll && !memberships.isStriped());
  }

  /** Returns whether the run may read such a version again, and if so notes the read. */
  public boolean showsAgain(ServedVersions.Entry entry) {
    ReadView view = strand.readView();
    long through = view.throughOf(entry.owner());
    boolean shows =
        entry.isLatestAt(through)
            && entry.handle()
                .followed // Or a loop that awaits a change could outlast its connection.
            && view.admits(entry.owner().stripe, entry.since(), through, through);
    if (shows) {
      view.noteRead(entry.handle());
    }
    return shows;
  }
}
