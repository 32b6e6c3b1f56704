package io.oneheap.runtime.collections.contents;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.ReadView;
import io.oneheap.protocol.Ref;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads evenly spaced slots in order. At a reference that is not cached it asks for those that
 * follow too, in windows that grow, so that a walk which stops early fetches little in vain.
 */
public final class ReadAhead {
  private static final int FIRST_WINDOW = 16;
  private static final int READS_BEFORE_WARMING = 2;
  private static final int MAX_WINDOW = 1024;
  private static final int CACHE_BYTES_PER_OBJECT_AHEAD = 16 << 10;

  private final Contents contents;
  private final int stride;
  private int window = FIRST_WINDOW;
  private int askedTo;
  private int reads;

  /** Storing this keeps the JIT from dropping the loads that warm the elements. */
  @SuppressWarnings("unused")
  private int touched;

  private @Nullable ReadView readView;

  public ReadAhead(Contents contents, int stride) {
    this.contents = contents;
    this.stride = stride;
  }

  /**
   * Returns how many objects may be asked for before they are used. The cache resists scans, so it
   * keeps little room for them, and would evict the first of too many before their turn.
   */
  public static int maxWindow(Node node) {
    long fitting = node.statistics().cachedBytes() / CACHE_BYTES_PER_OBJECT_AHEAD;
    return (int) Math.max(FIRST_WINDOW, Math.min(fitting, MAX_WINDOW));
  }

  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T extends @Nullable Object> T get(Slots version, int slot) {
    if (++reads == READS_BEFORE_WARMING) {
      touched = version.warm();
    }
    if (slot >= askedTo && missing(version, slot) != null) {
      askFrom(version, slot);
    }
    return contents.get(version, slot);
  }

  private void askFrom(Slots version, int first) {
    askedTo = Math.min(version.length(), first + window * stride);
    window = Math.min(2 * window, maxWindow(contents.node()));
    List<Handle> wanted = new ArrayList<>();
    for (int slot = first; slot < askedTo; slot += stride) {
      Handle handle = missing(version, slot);
      if (handle != null) {
        wanted.add(handle);
      }
    }
    contents.node().prefetch(wanted);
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
    if (readView == null) {
      readView = contents.node().strand().readView();
    }
    return readView.isPinned && handle.since > readView.stamp;
  }
}
