package io.oneheap.node.tasks;

import io.oneheap.node.link.Memberships;
import io.oneheap.node.moments.Moments;
import io.oneheap.node.state.Batch;
import io.oneheap.node.state.Edit;
import io.oneheap.node.state.Handle;
import io.oneheap.node.state.ThreadIds;
import io.oneheap.node.state.Ticks;
import io.oneheap.node.strand.Parents;
import io.oneheap.node.strand.Strand;
import io.oneheap.node.strand.Teller;
import io.oneheap.protocol.Mode;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has a thread see the writes of the {@link Teller}s that it has heard. A read of one waits until
 * it is saved, and so shows no part of a batch. But the teller may be waiting for the reader, so
 * the wait has a limit, after which it reads what is saved. It never reads the draft, since the two
 * may have met by chance.
 */
public final class TellerWaits {
  private static final long PATIENCE_TICKS = 1_000_000_000 / Ticks.NANOS;

  private final Set<Teller> awaited = new LinkedHashSet<>();
  private final Memberships memberships;
  private final Moments moments;

  public TellerWaits(Memberships memberships, Moments moments) {
    this.memberships = memberships;
    this.moments = moments;
  }

  /** Returns whether the strand may read this slot now; if not, it is woken to ask again. */
  public boolean mayRead(Strand reader, Handle handle, int slot) {
    reader.heard.awaited = null;
    if (reader.heard.isEmpty() || slot == Parents.NO_SLOT || reader.isInSnapshot()) {
      return true;
    }
    for (Teller teller : reader.heard.all()) {
      if (!isPastDraft(reader, teller, handle, slot) || !isPastBatch(reader, teller, handle)) {
        return false;
      }
    }
    return true;
  }

  private boolean isPastDraft(Strand reader, Teller teller, Handle handle, int slot) {
    Strand writer = teller.strand();
    Edit draft = writer == null ? null : writer.drafts.get(handle);
    if (writer == null || draft == null || !draft.changes(slot) || isTaskOf(reader, writer)) {
      return true;
    } else if (isAway(writer)
        || (teller.ticksAwaited < PATIENCE_TICKS && !holdsUp(reader, writer))) {
      reader.heard.awaited = teller;
      awaited.add(teller);
      teller.wakeAtChange(reader);
      return false;
    }
    return true;
  }

  private boolean isPastBatch(Strand reader, Teller teller, Handle handle) {
    Teller.Publication written = teller.latestOf(handle);
    Batch batch = written == null ? null : written.unsettled();
    if (batch != null) {
      if (reader.shownBatches().contains(batch) || isTaskOf(reader, teller.strand())) {
        return true;
      } else if (reader.dependencies.contains(batch)) {
        reader.restartMoment(); // A rendering has kept its moment behind that batch.
        return true;
      }
      batch.wakeWhenSettled(reader.waiter);
      return false;
    } else if (written != null && !reader.inherited.has(handle.id(), written.stamp())) {
      moments.reach(reader, written.stamp());
    }
    return true;
  }

  private static boolean isTaskOf(Strand reader, @Nullable Strand writer) {
    return reader.parents.any(parent -> parent == writer);
  }

  /** Returns whether the writer is, or may well be, waiting for the reader. */
  private static boolean holdsUp(Strand reader, Strand writer) {
    Handle lock = writer.waiter.queuedFor == Mode.NONE ? null : writer.waiter.awaited;
    Teller other = writer.heard.awaited;
    return (lock != null && reader.holds.on(lock) != null)
        || (other != null && other.strand() == reader)
        || (reader.reads.early.locks.any() && wantsMonitorOf(reader.thread, writer.thread));
  }

  private static boolean wantsMonitorOf(@Nullable Thread owner, @Nullable Thread thread) {
    if (owner == null || thread == null || thread.getState() != Thread.State.BLOCKED) {
      return false;
    }
    // Without that module, or for a virtual thread, the wait ends only at its limit.
    return ModuleLayer.boot().findModule("java.management").isPresent()
        && Monitors.ownerWantedBy(thread) == Monitors.asOwner(owner);
  }

  /** A class of its own, so that it is loaded only where its module is. */
  private static final class Monitors {
    static long ownerWantedBy(Thread thread) {
      ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(ThreadIds.of(thread));
      return info == null ? -1 : info.getLockOwnerId();
    }

    /** Before JDK 19, a {@link ThreadInfo} has whatever the owner's own {@code getId} returns. */
    static long asOwner(Thread thread) {
      return Runtime.version().feature() < 19 ? thread.getId() : ThreadIds.of(thread);
    }
  }

  /** Returns whether the writer is waiting for servers. Its drafts may have gone with a call. */
  private boolean isAway(Strand writer) {
    return writer.stall.isWaiting()
        && ((writer.waiter.queuedFor == Mode.NONE && writer.heard.awaited == null)
            || !memberships.areServing(writer.holds.stripes()));
  }

  /** Ticks measure the wait, so that a pause of the JVM does not count. */
  public void tick() {
    for (Teller teller : awaited) {
      teller.ticksAwaited++;
      teller.wakeReaders();
    }
    awaited.clear();
  }
}
