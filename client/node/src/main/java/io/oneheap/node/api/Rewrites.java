package io.oneheap.node.api;

import io.oneheap.node.engine.conflicts.LocalLockCheck;
import io.oneheap.node.host.CoreRunner;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.SeenValues;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Body;

/**
 * Handles writes that find nothing to change, such as setting a bit that is set. Most are skipped.
 * But another thread may have just done the same under another lock, and both would believe that
 * they had done it. Such a write is drafted after all, so that its release is checked. Thread-safe.
 */
public final class Rewrites {
  private final Node node;
  private final CoreRunner runner;

  Rewrites(Node node, CoreRunner runner) {
    this.node = node;
    this.runner = runner;
  }

  /** Follows a call that would have set these slots, had they been different. */
  public void ofSlots(Handle handle, int from, int to) {
    Strand strand = node.strand();
    if (!strand.holdsWriteLock() || strand.isInSnapshot()) {
      return;
    }
    Slots version = node.read(strand, handle, shape -> -1); // The caller has read those slots.
    int end = Math.min(to, version.length());
    if (strand.reads.early.isOn() && LocalLockCheck.hasFixedSlots(handle)) {
      for (int slot = Math.max(from, 0); slot < end; slot++) {
        ofPlace(handle, slot, SeenValues.digest(version, slot));
      }
    }
    for (int slot :
        runner.call(() -> runner.core().contested(strand, handle, version, from, end))) {
      if (slot == Edit.ANY_SLOT) {
        node.splice(strand, handle, 0, 0, 0);
      } else if (version.width() == Body.VALUES) {
        node.set(strand, handle, slot, version.get(slot));
      } else {
        node.set(strand, handle, slot, version.bits(slot));
      }
    }
  }

  /** Throws if such a write may rest on an outdated read under an unshared lock. */
  public void ofPlace(Handle handle, long place, long present) {
    Strand strand = node.strand();
    if (strand.reads.early.isOn() && strand.reads.early.values.get(handle.id(), place) != null) {
      runner.run(() -> runner.core().requireSeen(strand, handle, place, present));
    }
  }

  /**
   * Follows a call that would have removed from a collection, had there been anything to remove.
   */
  public void ofSize(Handle handle) {
    ofSlots(handle, Edit.ANY_SLOT, 0);
  }
}
