package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.snapshot.SnapshotFile;
import io.oneheap.replication.snapshot.Snapshots;
import io.oneheap.replication.storage.ReplicaStorage;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a snapshot that reaches a given position, a piece at a time, and has the server take
 * one if need be. It reads the snapshot's file, so a slow reader costs the server no memory.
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
  private Snapshots.@Nullable Reading reading;

  public Export(ReplicaStorage storage, long position) {
    this.storage = storage;
    this.position = position;
  }

  /** Returns what can be had without waiting. */
  public Piece next() throws IOException {
    Output blocks = new Output();
    if (reading == null && storage.snapshots().position() < position) {
      storage.askForSnapshot(position);
      return new Piece(null, storage.checkpointedBytes(), blocks.toInput());
    }
    if (reading == null) {
      reading = storage.snapshots().read();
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

  public void close() {
    if (reading != null) {
      reading.close();
    }
  }
}
