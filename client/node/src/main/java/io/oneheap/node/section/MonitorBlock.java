package io.oneheap.node.section;

import org.jspecify.annotations.Nullable;

/**
 * A synchronized block on a shared object. Its thread holds this object's real monitor while it is
 * inside. When memory runs out, HotSpot can end a block and run none of its handlers, but it still
 * frees that monitor. So an open block whose monitor is free has lost its release.
 */
public class MonitorBlock {
  protected final Strand strand;
  private @Nullable MonitorBlock outer;

  /** Whether a thread has been started to watch the real monitor. */
  public boolean isWatched;

  protected MonitorBlock(Strand strand) {
    this.strand = strand;
  }

  /** Call this once the shared lock is held. */
  public final void open() {
    outer = strand.holds.innermostBlock;
    strand.holds.innermostBlock = this;
  }

  /** Returns false if a block inside this one is still open. */
  public final boolean close() {
    boolean isInnermost = equals(strand.holds.innermostBlock);
    strand.holds.innermostBlock = outer;
    return isInnermost;
  }

  public final @Nullable MonitorBlock outer() {
    return outer;
  }

  public final boolean isOpen() {
    MonitorBlock block = strand.holds.innermostBlock;
    while (block != null && !block.equals(this)) {
      block = block.outer;
    }
    return block != null;
  }
}
