package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.snapshot.ObjectSnapshot;

/**
 * Builds one piece of a move's stream: whole versions of objects, and single batches' changes to
 * them, in the source's order. The target logs each piece as it is.
 */
public final class Piece {
  private static final int VERSIONS = 0;
  private static final int CHANGES = 1;

  private final Output items = new Output();
  private final Output versions = new Output();

  public int size() {
    return items.size() + versions.size();
  }

  /** Adds an object as it is now, or says that it does not exist. */
  public void addVersion(long id, ObjectStore store) {
    if (versions.size() == 0) {
      ObjectSnapshot.beginChunk(versions);
    }
    ObjectSnapshot.add(versions, id, store.read(id), store.locks(id));
  }

  /** Adds changes to objects whose last versions are in the stream, or that had none. */
  public void addChanges(long stamp, Premises premises, Input changes) {
    endVersions();
    premises.write(items.writeByte(CHANGES).writeVar(stamp)).writeSized(changes);
  }

  private void endVersions() {
    if (versions.size() > 0) {
      items.writeByte(VERSIONS).writeSized(versions.toInput());
      versions.clear();
    }
  }

  /**
   * Returns the piece after its length in eight bytes, and starts the next. No stamp in it is
   * higher.
   */
  public Input end(long stamp) {
    endVersions();
    Output whole = new Output(2 * Long.BYTES + items.size());
    whole
        .writeFixed((long) Long.BYTES + items.size())
        .writeFixed(stamp)
        .writeBytes(items.toInput());
    items.clear();
    return whole.toInput();
  }

  /**
   * Applies a piece as the source did, so that the target builds its own past. Returns its stamp.
   */
  static long apply(Input piece, ObjectStore store, LockHistory history) {
    long highest = piece.readFixed();
    while (piece.hasRemaining()) {
      if (piece.readByte() == VERSIONS) {
        store.transit().replace(piece.readSized());
      } else {
        long stamp = piece.readVar();
        Premises premises = Premises.read(piece);
        Input changes = piece.readSized();
        history.add(stamp, premises, changes);
        store.applyAfterTrial(changes, stamp, premises.locks());
      }
    }
    return highest;
  }
}
