package io.oneheap.runtime.collections.contents;

import io.oneheap.node.api.Node;
import io.oneheap.node.engine.cache.Lot;
import io.oneheap.node.engine.cache.Trail;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Ref;
import org.jspecify.annotations.Nullable;

/**
 * Reads evenly spaced slots in order. At a reference that is not cached it asks for those that
 * follow too, in lots that grow, so that a walk which stops early fetches little in vain. From the
 * second lot on, the next is on its way while one is read.
 */
public final class ReadAhead {
  private static final int MIN_WINDOW = 16;
  private static final int READS_BEFORE_WARMING = 2;
  private static final int MAX_WINDOW = 1024;
  private static final int CACHE_BYTES_PER_OBJECT_AHEAD = 16 << 10;

  private final Contents contents;
  private final int stride;
  private @Nullable Trail trail;

  // The lot that is being read, the next, and the slots at which they end.
  private @Nullable Lot current;
  private @Nullable Lot coming;
  private int readyTo;
  private int askedTo;
  private int reads;

  /** Storing this keeps the JIT from dropping the loads that warm the elements. */
  @SuppressWarnings("unused")
  private int touched;

  private @Nullable Strand strand;

  public ReadAhead(Contents contents, int stride) {
    this.contents = contents;
    this.stride = stride;
  }

  /** Reads one stretch of a longer walk. */
  public ReadAhead(Contents contents, int stride, Trail trail) {
    this(contents, stride);
    this.trail = trail;
  }

  /**
   * Returns how many buckets may be asked for before they are used, if no lot holds them. The cache
   * keeps little room for those, and would evict the first of too many before their turn.
   */
  public static int maxWindow(Node node) {
    long fitting = node.statistics().cachedBytes() / CACHE_BYTES_PER_OBJECT_AHEAD;
    return (int) Math.max(MIN_WINDOW, Math.min(fitting, MAX_WINDOW));
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T extends @Nullable Object> T get(Slots version, int slot) {
    if (++reads == READS_BEFORE_WARMING) {
      touched = version.warm();
    }
    if (slot >= readyTo && (coming != null || missing(version, slot) != null)) {
      moveTo(version, slot);
    }
    return contents.get(version, slot);
  }

  /** Asks for the first lot of a stretch that is about to be read from this slot on. */
  public void begin(Slots version, int first) {
    if (!hasAsked() && first < version.length()) {
      askFrom(version, first);
    }
  }

  public boolean hasAsked() {
    return askedTo > 0;
  }

  /** Tells whether the lot that is being read is the stretch's last. */
  public boolean isInLastLot(Slots version) {
    return current != null && readyTo >= version.length();
  }

  /** Says that the walk is done with all that it has read. */
  public void pass() {
    contents.node().walks.pass(current);
    current = null;
  }

  private void moveTo(Slots version, int slot) {
    boolean isFirst = !hasAsked();
    pass();
    Lot lot = coming != null && slot < askedTo ? coming : askFrom(version, slot);
    int served = contents.node().walks.await(lot);
    current = lot;
    coming = null;
    readyTo += Math.max(1, served) * stride;
    if (!isFirst && readyTo == askedTo && readyTo < version.length()) {
      askFrom(version, readyTo);
    }
  }

  private Lot askFrom(Slots version, int first) {
    if (trail == null) {
      trail = new Trail();
      trail.expect(version.length() / stride);
    }
    int left = (version.length() - first + stride - 1) / stride;
    @Nullable Handle[] wanted = new Handle[Math.min(left, trail.window())];
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = missing(version, first + i * stride);
    }
    Lot lot = contents.node().walks.ask(trail, wanted);
    coming = lot;
    readyTo = first;
    askedTo = first + wanted.length * stride;
    return lot;
  }

  private @Nullable Handle missing(Slots version, int slot) {
    if (!(version.get(slot) instanceof Ref)) {
      return null;
    }
    Node node = contents.node();
    Handle handle = node.resolve(version, slot);
    return handle.cleanSource() == null || isTooNew(handle) ? handle : null;
  }

  private boolean isTooNew(Handle handle) {
    if (strand == null) {
      strand = contents.node().strand();
    }
    return strand.isPinnedBefore(handle);
  }
}
