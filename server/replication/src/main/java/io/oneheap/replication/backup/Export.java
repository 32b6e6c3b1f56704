package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.snapshot.Checkpoint;
import io.oneheap.replication.snapshot.SnapshotFile;
import io.oneheap.replication.snapshot.Snapshots;
import io.oneheap.replication.storage.Holds;
import io.oneheap.replication.storage.ReplicaStorage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Takes a snapshot at exactly one position, and hands it out a piece at a time. It reads the
 * snapshot's file, so a slow reader costs the server no memory.
 */
public final class Export {
  private static final int PIECE_BYTES = 512 << 10;

  /**
   * The snapshot's next blocks, which may be none.
   *
   * @param part which snapshot it is, or null while there is none yet
   * @param writtenBytes until then, how much the server has written of the one that it is taking
   */
  public record Piece(Backup.@Nullable Part part, long writtenBytes, Input blocks) {
    public void write(Output out) {
      out.writeBoolean(part != null);
      if (part != null) {
        part.write(out);
      }
      out.writeVar(writtenBytes).writeSized(blocks);
    }

    public static Piece read(Input in) {
      return new Piece(
          in.readBoolean() ? Backup.Part.read(in) : null, in.readVar(), in.readSized());
    }
  }

  private final ReplicaStorage storage;
  private final long position;
  private final Holds.Hold hold;
  private @Nullable Checkpoint checkpoint;
  private Snapshots.@Nullable Reading reading;
  private boolean closed;

  /** The position is one that a server of this stripe has applied, and this one has not passed. */
  public Export(ReplicaStorage storage, long position) {
    this.storage = storage;
    this.position = position;
    this.hold = storage.hold(position);
  }

  /** Returns what can be had without waiting. */
  public Piece next() throws IOException {
    Output blocks = new Output();
    if (reading == null) {
      return new Piece(null, takeSnapshot(), blocks.toInput());
    }
    for (Block block; blocks.size() < PIECE_BYTES && (block = reading.poll()) != null; ) {
      blocks.writeBytes(new Input(block.bytes()));
    }
    SnapshotFile file = reading.file();
    if (reading.isDamaged()) {
      storage.mend();
      throw new IOException("Its file \"" + file.name() + "\" is damaged. Check its disk.");
    }
    Point point = file.point();
    return new Piece(
        new Backup.Part(point.view(), point.position(), file.bytes()), 0, blocks.toInput());
  }

  /** Begins the snapshot as soon as that is possible, and returns how much of it is written. */
  private long takeSnapshot() throws IOException {
    long applied = storage.applier().applied().position();
    if (checkpoint == null && applied > position) {
      throw new IOException("It has gone past the position of the backup.");
    } else if (checkpoint == null && storage.isBusyWithSnapshots()) {
      throw new IOException("It is busy with another backup, or with a server that catches up.");
    } else if (checkpoint == null && applied == position) {
      checkpoint = storage.checkpointForBackup(this::committed);
      hold.release();
    } else if (checkpoint != null && (checkpoint.isAbandoned() || isOvertaken())) {
      throw new IOException(
          "It cannot finish a snapshot. `oneheap status` shows if its disk is full.");
    }
    return checkpoint == null ? 0 : checkpoint.writtenBytes();
  }

  private boolean isOvertaken() {
    return storage.snapshots().position() > position;
  }

  private void committed() {
    if (!closed && !isOvertaken()) {
      reading = storage.snapshots().read();
    }
  }

  public void close() {
    closed = true;
    hold.release();
    if (reading != null) {
      reading.close();
    }
  }
}
