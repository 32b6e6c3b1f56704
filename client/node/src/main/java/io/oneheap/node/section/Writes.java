package io.oneheap.node.section;

import io.oneheap.HeapException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a strand's release publishes its drafts. It does not if the strand has
 * written nothing since it took that lock, or if a refusal is unwinding the code that wrote them.
 * Only the strand's own thread uses this.
 */
public final class Writes {
  private long count;
  private long calls;

  /** The count when each open atomic stretch began, innermost last. */
  private final LongArrayList marks = new LongArrayList();

  private @Nullable HeapException refusal;

  /** The refusals that futures keep from the program. */
  private final List<HeapException> swallowed = new ArrayList<>(0);

  /** Counts a write, or something that orders other threads as one does, such as a signal. */
  public void add() {
    count++;
  }

  public long count() {
    return count;
  }

  /** Counts a call that has saved writes on another node. */
  public void addCall() {
    calls++;
  }

  /** Counts the writes and those calls. */
  public long steps() {
    return count + calls;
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
    return refusal != null || swallowed.isEmpty() ? refusal : swallowed.get(0);
  }

  /** Notes the refusal for which cleanup code is about to run. */
  public void refusal(HeapException unwinding) {
    refusal = unwinding;
  }

  public void addSwallowed(HeapException kept) {
    if (!swallowed.contains(kept)) {
      swallowed.add(kept);
    }
  }

  /** The program has seen this one or, with null, as much of them all as it ever can. */
  public void removeSwallowed(@Nullable HeapException seen) {
    swallowed.removeIf(kept -> seen == null || kept.equals(seen));
  }

  /** The drafts that any refusal has cut short are gone. */
  public void forgetRefusals() {
    refusal = null;
    swallowed.clear();
  }

  /** Ends the cleanup for one refusal, unless another has taken its place. */
  @SuppressWarnings("ReferenceEquality")
  public void endRefusal(HeapException ended) {
    if (refusal == ended) {
      refusal = null;
    }
  }
}
