package io.oneheap.replication.backup;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockBuilder;
import io.oneheap.replication.block.Point;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Writes a {@link Backup} from states that are in this process, one stripe after another. */
public final class BackupWriter {
  private final FileChannel file;
  private final OutputStream out;
  private final List<Backup.Part> parts = new ArrayList<>();

  public BackupWriter(FileChannel empty, int stripes) throws IOException {
    this.file = empty.position(Backup.headBytes(stripes));
    this.out = Channels.newOutputStream(file);
  }

  /** Throws {@link UncheckedIOException} if the disk fails. */
  public void add(Point point, StateMachine.Snapshot snapshot) {
    BlockBuilder blocks =
        new BlockBuilder(
            new Point(point.view(), 0),
            point.view(),
            ReplicaSettings.DEFAULTS.blockBytes(),
            point::position,
            this::write);
    for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
      blocks.add(new Input(chunk));
    }
    snapshot.close();
    blocks.addMarker();
    parts.add(new Backup.Part(point.view(), point.position(), blocks.end()));
  }

  private void write(Block block) {
    try {
      out.write(block.bytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void finish(long heap, Instant begun) throws IOException {
    file.position(0);
    out.write(new Backup(heap, begun, parts).head());
  }
}
