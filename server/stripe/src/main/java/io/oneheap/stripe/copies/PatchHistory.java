package io.oneheap.stripe.copies;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Patches;
import org.jspecify.annotations.Nullable;

/** One object's latest changes, with no gap, as a {@linkplain Patches patch}. */
public final class PatchHistory {
  /** A splice can cost a node a pass over the object. Beyond this many, a copy is cheaper. */
  public static final int MAX_SPLICES = 32;

  private static final int OVERHEAD_BYTES = 128;
  private static final int BATCHES_PER_MARK = 12;

  /** What takes a node's copy from one version to the current one. */
  record Patch(long fromStamp, Input changes) {}

  private Output changes = new Output();
  private long fromStamp;
  private long stamp;
  private boolean hasHadSplices;

  // Two recent versions, and how many bytes of changes follow each. Most readers lack only a few.
  private long olderMark = Long.MAX_VALUE;
  private long newerMark = Long.MAX_VALUE;
  private long bytesSinceOlder;
  private long bytesSinceNewer;
  private int batchesSinceNewer;

  /** Whether it has changed since it was last passed over for forgetting. */
  boolean isRecent;

  PatchHistory(long stamp) {
    this.fromStamp = stamp;
    this.stamp = stamp;
  }

  /** Returns the version that the changes lead to. */
  long stamp() {
    return stamp;
  }

  int weightBytes() {
    return OVERHEAD_BYTES + changes.array().length;
  }

  /** Adds a batch's steps. Past the bound, it first forgets the older half. */
  void add(long newStamp, Input steps, boolean splices, int maxBytes) {
    hasHadSplices |= splices;
    if (changes.size() + steps.remaining() > maxBytes) {
      Input kept = changes.toInput();
      while (kept.hasRemaining() && kept.remaining() + steps.remaining() > maxBytes / 2) {
        fromStamp += Patches.skipBatch(kept);
      }
      changes = new Output(maxBytes).writeBytes(kept);
    }
    int sizeBefore = changes.size();
    Patches.append(changes, newStamp - stamp, steps);
    stamp = newStamp;
    bytesSinceOlder += changes.size() - sizeBefore;
    bytesSinceNewer += changes.size() - sizeBefore;
    if (++batchesSinceNewer == BATCHES_PER_MARK) {
      olderMark = newerMark;
      bytesSinceOlder = bytesSinceNewer;
      newerMark = stamp;
      bytesSinceNewer = 0;
      batchesSinceNewer = 0;
    }
  }

  /** Returns what a version lacks, unless it is too old. That is good until the next change. */
  @Nullable Patch since(long version) {
    if (version < fromStamp) {
      return null;
    }
    Input rest = changes.toInput();
    boolean leaps = olderMark > fromStamp && olderMark <= version;
    rest.skip(leaps ? changes.size() - bytesSinceOlder : 0);
    long restFrom = Patches.skipThrough(rest, leaps ? olderMark : fromStamp, version);
    Splices splices = new Splices();
    if (hasHadSplices) {
      Patches.read(rest.duplicate(), splices);
    }
    return splices.count > MAX_SPLICES ? null : new Patch(restFrom, rest);
  }

  private static final class Splices implements Changes.Steps {
    int count;

    @Override
    public void set(int slot, Input value) {}

    @Override
    public void splice(int index, int removed, int inserted) {
      count++;
    }
  }
}
