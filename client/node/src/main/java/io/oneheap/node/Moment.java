package io.oneheap.node;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/** What the stripe has been asked, and has said, about one strand's moment. Most never need one. */
final class Moment {
  /** Past this, the old versions are dropped, and fetched again if they are read again. */
  private static final long MAX_BYTES = 64 << 20;

  final long number;
  final Strand strand;

  /** For a fork, the moment that it has joined. */
  Moment origin = this;

  /** A snapshot has none until the stripe has answered. */
  long stamp;

  /** The stripe can no longer answer for it. Copies that are old enough still can. */
  boolean lost;

  /** Old versions that were fetched for this moment alone. */
  final Map<Handle, Slots> versions = new HashMap<>();

  /** The objects that were created after it, which the thread knows from outside the heap. */
  final Set<Handle> younger = new LinkedHashSet<>();

  /** A read has failed, so what the snapshot computed is void. */
  boolean spoiled;

  final Set<Handle> asked = new LinkedHashSet<>();
  private long bytes;

  Moment(long number, Strand strand, long stamp) {
    this.number = number;
    this.strand = strand;
    this.stamp = stamp;
  }

  void keep(Handle handle, Slots version) {
    if (bytes > MAX_BYTES) {
      versions.clear();
      bytes = 0;
    }
    versions.put(handle, version);
    bytes += Handle.WEIGHT_BYTES + version.weightBytes();
  }
}
