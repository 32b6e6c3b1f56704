package io.oneheap.node.section;

import io.oneheap.node.object.Batch;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Horizon;
import io.oneheap.node.object.Lock;
import io.oneheap.protocol.Exposures;
import io.oneheap.protocol.Mode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A lock that a strand holds. */
public final class Hold {
  public final Lock lock;
  public final long sinceNanos;
  public Mode mode;
  public int depth = 1;

  /** The strand's count of {@link Writes} when it took the lock. */
  public long writesBefore;

  /** Whether the program took it as a monitor or an explicit lock, and not the runtime. */
  public boolean isPrograms;

  /** What had been published under a write lock when the strand took it. */
  public Horizon horizon = Horizon.NONE;

  /** When the strand took it, on the {@link ChangeClock}. */
  public long takenAt;

  /** For a read-write lock that an atomic body writes under: the lock that writers also hold. */
  public @Nullable Handle writersGate;

  /** How many unshared monitors the thread was inside when it took the lock. */
  public int monitorsOutside;

  /** The locks that are left together with this one. */
  public List<Handle> leftWith = List.of();

  /** When the strand first did something under it that others could notice. */
  long noticedAt = Exposures.NEVER;

  // When it first sent a part of its work to be saved, and its count of steps with that part.
  long partSentAt = Exposures.NEVER;
  long stepsInPart;

  /** Whether a sealed rendering counts the lock as taken at its moment. */
  public boolean isBackdated;

  /** For a lock that shipped bodies took: the last run that used it, once that has left. */
  public @Nullable Batch keptFor;

  // When an executor took it over, and for how long its runs may then use it though others wait.
  public long takenOverNanos;
  public long turnNanos;

  // Where the section first published under an inner lock, and whether the stripe has been told.
  public @Nullable String splitAt;
  public boolean isPartlySaved;

  /**
   * The locks that other strands hold on this strand's behalf, and that its batches are under too.
   */
  public List<Lock> standsFor = List.of();

  public Hold(Lock lock, Mode mode, long sinceNanos) {
    this.lock = lock;

    this.mode = mode;
    this.sinceNanos = sinceNanos;
  }

  /** Returns the set of the stripes that have its lock now, or one that it stands for. */
  long stripes() {
    long stripes = 1L << lock.stripe;
    for (int i = 0; i < standsFor.size(); i++) {
      stripes |= 1L << standsFor.get(i).stripe;
    }
    return stripes;
  }

  /** Returns from when others could know of it. A part that is the block's last hides nothing. */
  public long exposedAt(Writes writes) {
    return Math.min(noticedAt, writes.steps() > stepsInPart ? partSentAt : Exposures.NEVER);
  }
}
