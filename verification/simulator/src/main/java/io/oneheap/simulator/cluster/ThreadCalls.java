package io.oneheap.simulator.cluster;

import io.oneheap.node.engine.commit.EncodedBatch;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.sections.Lanes;
import io.oneheap.node.object.Edit;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Mode;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one node's threads, as the product makes them: through a lane if that serves, and
 * else on the engine. A lane may always decline, so {@link SimulatedCluster#triesLane} has a say.
 */
public final class ThreadCalls {
  private final SimulatedCluster cluster;
  private final NodeCore core;
  private final Lanes lanes;
  private final IdentityHashMap<Strand, EncodedBatch> prepared = new IdentityHashMap<>();

  ThreadCalls(SimulatedCluster cluster, NodeCore core) {
    this.cluster = cluster;
    this.core = core;
    this.lanes = core.lanes;
  }

  public boolean acquire(Strand strand, Handle lock, Mode mode) {
    return enterLane(strand, lock, mode) || core.acquire(strand, lock, mode);
  }

  boolean enterLane(Strand strand, Handle lock, Mode mode) {
    return triesLane(strand)
        && count(
            "lane enters", lanes.reenter(strand, lock, mode) || lanes.enter(strand, lock, mode));
  }

  public boolean set(Strand strand, Handle handle, int slot, @Nullable Object value) {
    if (value instanceof Number) { // So that its copy may change in place.
      handle.fields = Caller.ALL_PRIMITIVE;
      handle.isLasting = true;
    }
    String overCopy = handle.isMutable() ? "lane drafts with no version" : "lane drafts";
    String what = handle.hasOverlays ? "lane drafts over unsaved batches" : overCopy;
    return (triesLane(strand) && count(what, lanes.set(strand, handle, slot, value)))
        || core.set(strand, handle, slot, value);
  }

  public boolean splice(Strand strand, Handle handle, int index, int removed, int inserted) {
    return (triesLane(strand)
            && count("lane splices", lanes.splice(strand, handle, index, removed, inserted)))
        || core.splice(strand, handle, index, removed, inserted);
  }

  public @Nullable Slots read(Strand strand, Handle handle) {
    return read(strand, handle, Edit.ANY_SLOT);
  }

  public @Nullable Slots read(Strand strand, Handle handle, int slot) {
    Slots drafted = readDraft(strand, handle, slot);
    return drafted != null ? drafted : core.read(strand, handle, slot);
  }

  /** Reads the strand's own draft through a lane. Of a copy that changes in place, up to a slot. */
  @Nullable Slots readDraft(Strand strand, Handle handle, int slot) {
    if (!triesLane(strand)) {
      return null;
    }
    Slots version = lanes.read(strand, handle);
    Slots shape = handle.shape();
    if (version == null
        && slot >= 0
        && shape != null
        && shape.width() == Body.VALUES
        && lanes.readSlot(strand, handle, slot) != Lanes.DECLINED) {
      version = Slots.values(slot + 1, each -> lanes.readSlot(strand, handle, each));
    }
    String what = handle.hasOverlays ? "lane reads unsaved batches" : "lane reads a draft";
    count(strand.readView().servesCalls() ? "lane reads in a run" : what, version != null);
    return version;
  }

  /** Encodes the batch for the strand's next release. Messages may come before that. */
  void prepare(Strand strand, Handle lock) {
    EncodedBatch batch = triesLane(strand) ? lanes.prepare(strand, lock) : null;
    prepared.compute(strand, (same, earlier) -> batch);
    count("lane encodes", batch != null);
  }

  public boolean release(Strand strand, Handle lock) {
    if (leaveLane(strand, lock, true)) {
      return true;
    } else if (!strand.stall.isWaiting() && !prepared.containsKey(strand)) {
      prepare(strand, lock);
    }
    EncodedBatch batch = prepared.remove(strand);
    boolean done = core.release(strand, lock, batch);
    if (!done && batch != null) {
      prepared.put(strand, batch);
    }
    return done;
  }

  boolean releaseUnchanged(Strand strand, Handle lock) {
    return leaveLane(strand, lock, false) || core.releaseUnchanged(strand, lock);
  }

  private boolean leaveLane(Strand strand, Handle lock, boolean mayHaveWritten) {
    return triesLane(strand) && count("lane leaves", lanes.leave(strand, lock, mayHaveWritten));
  }

  /** A call that is being repeated stays with the engine. */
  private boolean triesLane(Strand strand) {
    return !strand.stall.isWaiting() && cluster.triesLane();
  }

  private boolean count(String what, boolean happened) {
    if (happened) {
      cluster.trace.add(what, 1);
    }
    return happened;
  }
}
