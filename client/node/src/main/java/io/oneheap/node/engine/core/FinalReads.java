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
        && !stripes.hasExpiredSince(strand.section.expiries, strand.holds.stripes())
        && stripes.areServing(strand.holds.stripes() | stripes.of(handle.id()).bit());
  }

  /** Does {@link NodeCore#read}, but returns {@code cached} as soon as service stops. */
  public @Nullable Slots read(Strand strand, Handle handle, int slot, Slots cached) {
    if (!isServing(strand, handle)) {
      node.objects.cancel(strand, handle);
      return cached;
    }
    node.recent.beforeRead(strand);
    Slots version = node.objects.read(strand, handle, slot);
    strand.stall.endsWithService = version == null;
    return version;
  }
}
