package io.oneheap.stripe.commit;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Release;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.stripe.log.Grace;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.settings.ServerSettings;

/** Writes a {@link SavedState} as a snapshot's chunks, and reads those of every data format. */
final class StateSnapshots {
  private StateSnapshots() {}

  /** Copies all but the objects at once, which is little. The store keeps its own part exact. */
  static StateMachine.Snapshot take(SavedState state) {
    SnapshotChunks chunks = new SnapshotChunks(state.store());
    chunks.begin(SnapshotChunks.LEVEL).writeVar(state.level);
    Output clocks =
        chunks.begin(SnapshotChunks.CLOCKS).writeVar(state.lastStamp).writeVar(state.eraName);
    clocks.writeVar(state.grace.leftNanos()).writeVar(state.leaseNanos).writeVar(state.ceiling);
    clocks.writeVar(state.cycle).writeVar(state.firstMoment).writeBoolean(state.skipsDoubtedBases);
    clocks.writeFixed(state.seen.inUse);
    state.grace.writeRest(clocks);
    state.eras.write(clocks);
    state.timeline().write(chunks.begin(SnapshotChunks.TIMELINE));
    StripeList list = state.knownStripes().saved();
    if (list != null) {
      Output stripes = list.write(chunks.begin(SnapshotChunks.STRIPES));
      if (state.level >= Release.SECOND_LEVEL) {
        state.knownStripes().writeRemoved(stripes);
      }
    }
    if (state.hasGivenTokens()) {
      chunks.begin(SnapshotChunks.TOKENS_USED);
    }
    state.seen.writeProgress(chunks.begin(SnapshotChunks.SEEN));

    if (!state.partitions().isAsFounded()) {
      state.partitions().write(chunks.begin(SnapshotChunks.PARTITIONS));
    }
    state.roster().write(chunks.beginMany(SnapshotChunks.ROSTER));
    state.answers().write(chunks.beginMany(SnapshotChunks.ANSWERS));
    state.parts().write(chunks);
    state.roster().writeTrails(chunks.beginMany(SnapshotChunks.TRAILS));
    state.lockHistory().chunks().forEach(chunk -> chunks.later(SnapshotChunks.LOCK_HISTORY, chunk));
    state.roster().holders.chunks().forEach(chunk -> chunks.later(SnapshotChunks.LISTING, chunk));
    state.store().beginSnapshot();
    return chunks;
  }

  static void restore(SavedState state, Input chunk) {
    boolean predatesInUse = Records.predatesInUse(chunk);
    int kind = Records.readKind(chunk);
    switch (kind) {
      case SnapshotChunks.LEVEL -> state.level(Release.readLevel(chunk));
      case SnapshotChunks.CLOCKS -> {
        state.lastStamp = chunk.readVar();
        state.startPastAfter(state.lastStamp);
        state.eraName = chunk.readVar();
        long graceNanos = chunk.hasRemaining() ? chunk.readVar() : 0;
        state.leaseNanos = chunk.hasRemaining() ? chunk.readVar() : ServerSettings.LEASE_NANOS;
        state.ceiling = chunk.hasRemaining() ? chunk.readVar() : 0;
        state.cycle = chunk.hasRemaining() ? chunk.readVar() : 0;
        state.firstMoment = chunk.hasRemaining() ? chunk.readVar() : 0;
        state.skipsDoubtedBases =
            chunk.hasRemaining()
                ? chunk.readBoolean()
                : state.cycle != 0 && !state.ownedAtFirst.test(Ids.ROOTS);
        state.seen.inUse = chunk.hasRemaining() ? chunk.readFixed() : 0;

        state.grace = Grace.readRest(graceNanos, chunk);
        state.eras.restore(chunk);
      }
      case SnapshotChunks.SEEN -> state.seen.restoreProgress(chunk);
      case SnapshotChunks.ROSTER -> {
        state.roster().restore(chunk);
        if (predatesInUse && !state.roster().isEmpty()) {
          state.inUse(Records.EVERY_STRIPE);
        }
      }
      case SnapshotChunks.STRIPES -> {
        state.stripesEdited(StripeList.read(chunk));
        state.knownStripes().restoreRemoved(chunk);
      }
      case SnapshotChunks.TIMELINE -> state.timeline().restore(chunk);
      case SnapshotChunks.TOKENS_USED -> state.tokensUsed();
      case SnapshotChunks.PARTITIONS ->
          state.startPastAfter(Math.max(state.lastStamp, state.partitions().restore(chunk)));
      case SnapshotChunks.ANSWERS -> state.calls(chunk);
      case SnapshotChunks.PARTS -> state.parts().restore(chunk);
      case SnapshotChunks.TRAILS -> state.roster().restoreTrails(chunk);
      case SnapshotChunks.LOCK_HISTORY -> state.lockHistory().restore(chunk);
      case SnapshotChunks.LISTING -> state.roster().holders.apply(chunk);
      case SnapshotChunks.OBJECTS -> state.store().restore(chunk);
      default -> throw new IllegalStateException("A snapshot has a chunk of unknown kind " + kind);
    }
  }
}
