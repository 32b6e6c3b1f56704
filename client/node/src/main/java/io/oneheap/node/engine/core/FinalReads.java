package io.oneheap.node.engine.core;

import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import org.jspecify.annotations.Nullable;

/** Reads of cached final fields. They cannot be stale, so they never wait out an outage. */
public final class FinalReads {
  private final NodeAssembly node;

  FinalReads(NodeAssembly node) {
    this.node = node;
  }

  /**
   * Returns false if a read would wait for a stripe to return, or find its section failed. The
   * strand's thread may ask outside a call on the core.
   */
  public boolean isServing(Strand strand, Handle handle) {
    Memberships stripes = node.memberships;
    return strand.section.failure == null
        && !stripes.hasExpiredSince(strand.section.epoch, strand.holds.stripes())
        && stripes.areServing(strand.holds.stripes() | stripes.of(handle.id()).bit());
  }

  /** Does {@link NodeCore#read}, but returns the cached copy as soon as a stripe is silent. */
  public @Nullable Slots read(Strand strand, Handle handle, int slot, Slots cached) {
    if (isServing(strand, handle)) {
      node.recent.beforeRead(strand);
      Slots version = node.objects.read(strand, handle, slot);
      if (version != null || node.memberships.areAllAnswering()) {
        strand.stall.endsWithService = version == null;
        return version;
      }
    }
    node.objects.cancel(strand, handle); // A fetch goes on, for the next read.
    // Numbers that have changed in place are not in the shape.
    return handle.shape() == cached ? handle.copy() : cached;
  }
}
