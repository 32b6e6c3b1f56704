package io.oneheap.node.strand;

import io.oneheap.HeapException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a strand's release publishes its drafts. It does not if the strand has
 * written nothing since it took that lock, or if a refusal is unwinding the code that wrote them.
 * Only the strand's own thread uses this.
 */
public final class Writes {
  private long count;

  /** The count when each open atomic stretch began, innermost last. */
  private final LongArrayList marks = new LongArrayList();

  private @Nullable HeapException refusal;
  private @Nullable HeapException swallowed;

  /** Counts a write, or something that orders other threads as one does, such as a signal. */
  public void add() {
    count++;
  }

  public long count() {
    return count;
  }

  public void mark() {
    marks.add(count);
  }

  /** Forgets the last mark and, unless {@code keep}, the writes since. */
  public void unmark(boolean keep) {
    long marked = marks.popLong();
    count = keep ? count : marked;
  }

  /** Returns the refusal that has cut the drafts short, unless the program has dealt with it. */
  public @Nullable HeapException refusal() {
    return refusal != null ? refusal : swallowed;
  }

  /** Notes the refusal for which cleanup code is about to run. */
  public void refusal(HeapException unwinding) {
    refusal = unwinding;
  }

  /** Notes the refusal that a future keeps from the program, or that there is none any more. */
  public void swallowed(@Nullable HeapException kept) {
    swallowed = kept;
  }

  /** The drafts that any refusal has cut short are gone. */
  public void forgetRefusals() {
    refusal = null;
    swallowed = null;
  }

  /** Ends the cleanup for one refusal, unless another has taken its place. */
  @SuppressWarnings("ReferenceEquality")
  public void endRefusal(HeapException ended) {
    if (refusal == ended) {
      refusal = null;
    }
  }
}
