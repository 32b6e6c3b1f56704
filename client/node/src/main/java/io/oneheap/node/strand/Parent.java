package io.oneheap.node.strand;

import io.oneheap.node.state.Batch;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A section that has handed over tasks. Until it ends, they read its drafts and dependencies as
 * those are at the time, as threads of one JVM would.
 */
public final class Parent {
  /** The section's writes from one publication to the next, and what became of them. */
  public static final class WriteSet {
    private @Nullable Batch batch;
    private volatile boolean dropped;

    /** Set if an atomic body has ended well, and left nothing to publish. */
    boolean isEmpty;

    /** For how many of the node's ticks a task has waited for these to be published. */
    public int ticksAwaited;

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
  private WriteSet drafts = new WriteSet();
  private int publications;

  public Parent(Strand strand, Runnable onEnd) {
    this.strand = strand;
    this.onEnd = onEnd;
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
    drafts.batch = batch;
    drafts = new WriteSet();
    publications++;
  }

  public void keptNothing() {
    drafts.isEmpty = true;
    drafts = new WriteSet();
  }

  public void dropped() {
    drafts.dropped = true;
    drafts = new WriteSet();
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
