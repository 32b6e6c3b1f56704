package io.oneheap.node;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** One saved state of the heap, in which a strand does all its reading for a while. */
final class Moment {
  static final long NOT_OPEN = -1;

  /** Past this, the old versions are dropped, and fetched again if they are read again. */
  private static final long MAX_BYTES = 64 << 20;

  final long number;
  final Strand strand;
  long stamp = NOT_OPEN;

  /** The stripe can no longer answer for it. Copies that are old enough still can. */
  boolean lost;

  /** A read has failed because it was lost, so what the strand computed is void. */
  boolean spoiled;

  /** Old versions that were fetched for this moment alone. */
  final Map<Handle, Slots> versions = new HashMap<>();

  final Set<Handle> asked = new HashSet<>();
  private long bytes;

  Moment(long number, Strand strand) {
    this.number = number;
    this.strand = strand;
  }

  void keep(Handle handle, Slots version) {
    if (bytes > MAX_BYTES) {
      versions.clear();
      bytes = 0;
    }
    versions.put(handle, version);
    bytes += Handle.WEIGHT_BYTES + version.weightBytes();
    asked.remove(handle);
  }
}
