package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockReader;
import io.oneheap.replication.log.Log;
import io.oneheap.replication.storage.ReplicaStorage;
import java.util.ArrayList;
import java.util.List;

/** Hands out the saved log a piece at a time, to a backup that follows it. */
public final class LogExport {
  private static final int PIECE_BYTES = 1 << 20;

  /**
   * The log's next blocks, which may be none.
   *
   * @param isGone whether this server no longer has them
   */
  public record Piece(boolean isGone, List<Block> blocks) {
    public void write(Output out) {
      out.writeBoolean(isGone);
      blocks.forEach(block -> out.writeBytes(new Input(block.bytes())));
    }

    /** Reads a piece that was asked for from this position. */
    public static Piece read(Input in, long from) {
      return new Piece(in.readBoolean(), Block.split(in, from));
    }
  }

  private final ReplicaStorage storage;
  private BlockReader reader;

  public LogExport(ReplicaStorage storage) {
    this.storage = storage;
    this.reader = storage.log().reader(0);
  }

  /** Keeps the log from a position, as far as it would be kept for a mirror. */
  public void keep(long follower, long from) {
    storage.claims().keep(follower, Math.min(from, storage.applier().applied().position()));
  }

  /** Returns what can be had without waiting, of the blocks between two positions. */
  public Piece next(long from, long to) {
    Log log = storage.log();
    if (reader.position() != from) {
      reader = log.reader(from);
    }
    if (from < log.start() || reader.isDamaged()) {
      return new Piece(true, List.of());
    }
    long limit = Math.min(to, Math.min(storage.saved(), log.forced()));
    List<Block> blocks = new ArrayList<>();
    for (Block block;
        reader.position() - from < PIECE_BYTES && (block = log.poll(reader, limit)) != null; ) {
      blocks.add(block);
    }
    return new Piece(false, blocks);
  }
}
