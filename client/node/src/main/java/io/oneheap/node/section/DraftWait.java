package io.oneheap.node.section;

import io.oneheap.node.object.Batch;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How far one read has come in its wait for other threads' writes. The node's mutex guards it. */
public final class DraftWait {
  /** One strand's drafts up to their publication. It exists only once a reader waits for them. */
  public static final class Awaited {
    public final Strand writer;
    public final long sinceTick;
    public final Set<Strand> readers = new LinkedHashSet<>(2);

    private Awaited(Strand writer, long sinceTick) {
      this.writer = writer;
      this.sinceTick = sinceTick;
    }

    public static Awaited of(Strand writer, long tick) {
      if (writer.drafts.awaited == null) {
        writer.drafts.awaited = new Awaited(writer, tick);
      }
      return writer.drafts.awaited;
    }

    public boolean isOpen() {
      return writer.drafts.awaited == this;
    }
  }

  /** When it began to wait for a signalled write, on the clock for deadlocks, or -1. */
  public long requiredSince = -1;

  /** What the read is asleep for, if that is drafts. */
  public @Nullable Awaited blockedBy;

  /** Whether it would throw if it had to go on without those. */
  public boolean isRequired;

  // With no signal, a read waits for one block and then one batch, so later ones cannot starve it.
  public @Nullable Awaited drafts;
  public @Nullable Batch batch;
  public boolean isPastDrafts;
}
