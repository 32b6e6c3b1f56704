package io.oneheap.stripe.backup;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Partitions;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.snapshot.ObjectSnapshot;
import io.oneheap.stripe.commit.LostNumbers;
import io.oneheap.stripe.commit.Piece;
import io.oneheap.stripe.commit.SavedPartitions;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.commit.SnapshotChunks;
import java.io.IOException;

/**
 * The highest id from each counter that any survivor of a recovery stores or refers to. A survivor
 * that has missed moves may lack a counter, and then nothing else tells where that must go on.
 */
public final class IdsInUse {
  /** The highest serial number from each stripe's counter, or 0. */
  private final long[] highest = new long[Topology.MAX_STRIPES];

  /** Loads one survivor into a store, and notes its ids. Returns a bound on its stamps. */
  public long read(Directory survivor, ObjectStore store) throws IOException {
    SavedState state = Replay.emptyState(store, DataDirectory.stripeId(survivor));
    DataDirectory.forEachRecord(
        survivor,
        DataDirectory.requireFitToSurvive(survivor),
        state::restore,
        record -> state.apply(record, null));
    state.parts().undecided().forEach(part -> part.ids.longStream().forEach(this::note));
    StateMachine.Snapshot snapshot = state.snapshot();
    for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
      Input objects = SnapshotChunks.objectsIn(new Input(chunk));
      if (objects != null) {
        ObjectSnapshot.read(
            objects,
            (id, version, locks, fate) -> {
              note(id);
              Body.skip(version.body(), this::note);
            });
      }
    }
    snapshot.close();
    return state.stampBound();
  }

  private void note(long id) {
    if (Ids.isMortal(id)) {
      int counter = Ids.counterOf(id);
      highest[counter] = Math.max(highest[counter], Ids.serial(id));
    }
  }

  /** Writes a record that puts the counters in some partitions far beyond these ids. */
  public void moveCounters(Output record, Partitions owned, long stamp) {
    Output changes = new Output();
    owned.stream()
        .filter(counter -> counter < highest.length && highest[counter] != 0)
        .forEach(counter -> LostNumbers.skipSerials(counter, highest[counter] + 1, changes));
    Piece piece = new Piece();
    piece.addChanges(stamp, Premises.NONE, changes.toInput());
    Input whole = piece.end(stamp);
    whole.readFixed(); // Only a move's stream needs the length.
    SavedPartitions.piece(record, whole);
  }
}
