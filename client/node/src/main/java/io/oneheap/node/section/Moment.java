package io.oneheap.node.section;

import io.oneheap.node.engine.link.StripeTime;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the stripe has been asked, and has said, about one strand's moment. Most never need one. */
public final class Moment {
  /** Past this, the old versions are dropped, and fetched again if they are read again. */
  private static final long MAX_BYTES = 64 << 20;

  public final long number;
  public final Strand strand;

  /** The read view's when this was made. */
  final int generation;

  /** For a fork, the moment that it has joined. */
  public Moment origin = this;

  /** A snapshot has none until every stripe has answered. */
  public long stamp;

  /** The set of the stripes that have yet to do so. */
  public long unheard;

  /** Whether a stripe was removed before all had answered, so that the rest must be asked anew. */
  public boolean isVoid;

  /** In a sounding, the sets of the stripes that have answered, and of those that must. */
  public long heard;

  public long needed;

  /** For a sounding: when it was asked, by the node's clock, and answered, by each stripe's. */
  public long askedAt;

  public StripeTime.@Nullable Reading[] answeredAt = {};

  /** The read view's set of leased stripes, for its forks. */
  long leased;

  /** See {@link ReadView#absent}. */
  public final long absent;

  public final long absentAtNanos;

  /** The stripe can no longer answer for it. Copies that are old enough still can. */
  public boolean lost;

  /** Whether a stripe that was {@link #absent} has said so. */
  public boolean isLostToOutage;

  /** Old versions that were fetched for this moment alone. */
  public final Map<Handle, Slots> versions = new HashMap<>();

  /** The objects that were created after it, which the thread knows from outside the heap. */
  public final Set<Handle> younger = new LinkedHashSet<>();

  /** A read has failed, so what the snapshot computed is void. */
  public boolean spoiled;

  /** The objects that the strand last said it was about to read. */
  public List<Handle> ahead = List.of();

  public final Set<Handle> asked = new LinkedHashSet<>();

  /** The object that the strand last had to wait for. Its version is never dropped. */
  public long awaitedId;

  private long bytes;

  public Moment(long number, Strand strand, long stamp) {
    this.number = number;
    this.strand = strand;
    this.stamp = stamp;
    this.leased = strand.readView().leased;
    this.absent = strand.readView().absent;
    this.absentAtNanos = strand.readView().absentAtNanos;
    this.generation = strand.readView().generation;
  }

  /** Notes that one stripe, given as its bit, cannot answer for the moment. */
  public void lose(long stripe) {
    lost = true;
    isLostToOutage |= (absent & stripe) != 0;
  }

  public void keep(Handle handle, Slots version) {
    if (bytes > MAX_BYTES) {
      versions.keySet().removeIf(kept -> kept.id() != awaitedId);
      bytes = 0;
    }
    versions.put(handle, version);
    bytes += Handle.WEIGHT_BYTES + version.weightBytes();
  }
}
