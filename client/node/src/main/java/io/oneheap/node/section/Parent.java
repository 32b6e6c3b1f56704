package io.oneheap.node.section;

import io.oneheap.node.object.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A section that has handed over tasks. Until it ends, they read its drafts and dependencies as
 * those are at the time, as threads of one JVM would.
 */
public final class Parent {
  /** A run of the section's writes that are saved or dropped together, and what became of them. */
  public static final class WriteSet {
    private @Nullable Batch batch;
    private volatile boolean dropped;

    /** Set if an atomic body has ended well, and left nothing to publish. */
    boolean isEmpty;

    /** When a task first waited for these to be published, on the clock for deadlocks, or -1. */
    public long awaitedSince = -1;

    /** How many open atomic bodies could undo these. */
    private int depth;

    private WriteSet(int depth) {
      this.depth = depth;
    }

    boolean isOpen() {
      return batch == null && !dropped;
    }

    public boolean isLost() {
      return dropped || (batch != null && batch.failure() != null);
    }

    @Nullable Batch batch() {
      return batch;
    }
  }

  final UnfinishedTasks unfinished = new UnfinishedTasks();

  private final Runnable onEnd;
  private volatile @Nullable Strand strand;

  /** Oldest first. Each atomic body starts one, so that undoing it spares those before. */
  private final List<WriteSet> unpublished = new ArrayList<>(1);

  private WriteSet drafts;
  private int publications;

  public Parent(Strand strand, Runnable onEnd) {
    this.strand = strand;
    this.onEnd = onEnd;
    startWriteSet(strand.drafts.markCount());
    strand.reads.beginTasks();
    strand.section.tasks = unfinished;
  }

  /** Returns null once the section has ended. Any thread may call this. */
  @Nullable Strand strand() {
    return strand;
  }

  WriteSet drafts() {
    return drafts;
  }

  int publications() {
    return publications;
  }

  public void published(@Nullable Batch batch) {
    settle(writes -> writes.batch = batch);
    publications++;
  }

  public void keptNothing() {
    settle(writes -> writes.isEmpty = true);
  }

  public void dropped() {
    settle(writes -> writes.dropped = true);
  }

  public void beginAtomic() {
    startWriteSet(drafts.depth + 1);
  }

  /** Drops the innermost body's writes, or leaves them to whatever is around that body. */
  public void endAtomic(boolean keep) {
    int outer = drafts.depth - 1;
    for (int i = unpublished.size() - 1; i >= 0 && unpublished.get(i).depth > outer; i--) {
      if (keep) {
        unpublished.get(i).depth = outer;
      } else {
        unpublished.remove(i).dropped = true;
      }
    }
    if (!keep) {
      startWriteSet(outer);
    }
  }

  private void settle(Consumer<WriteSet> outcome) {
    unpublished.forEach(outcome);
    unpublished.clear();
    startWriteSet(drafts.depth);
  }

  private void startWriteSet(int depth) {
    drafts = new WriteSet(depth);
    unpublished.add(drafts);
  }

  public void end() {
    dropped();
    Strand ended = Objects.requireNonNull(strand);
    ended.reads.endTasks();
    ended.section.tasks = null;
    strand = null;
    onEnd.run();
  }
}
