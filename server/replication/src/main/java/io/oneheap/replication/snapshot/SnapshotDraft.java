package io.oneheap.replication.snapshot;

import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.Disk;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * A snapshot being written, from the state machine or from the active. It takes its real name only
 * when all of it is on disk, so the old state stands until the new is complete.
 */
public final class SnapshotDraft {
  private static final int WRITE_BYTES = 512 << 10;

  private enum Stage {
    OPEN,
    COMMITTING,
    DONE,
    ABANDONED
  }

  private final DiskQueue disk;
  private final String name;
  private final String draft;
  private final Point point;
  private final Consumer<SnapshotFile> committed;
  private final Queue<Block> waiting = new ArrayDeque<>();
  private Stage stage = Stage.OPEN;
  private long addedBytes;
  private long forcedBytes;
  private boolean ended;
  private boolean writing = true;

  SnapshotDraft(DiskQueue disk, String name, Point point, Consumer<SnapshotFile> committed) {
    this.disk = disk;
    this.name = name;
    this.draft = name + FileNames.DRAFT_SUFFIX;
    this.point = point;
    this.committed = committed;
    submit(
        directory -> {
          directory.create(draft);
          directory.write(draft, 0, ByteBuffer.wrap(Preamble.bytes()));
        },
        () -> writing = false);
  }

  public long addedBytes() {
    return addedBytes;
  }

  public long forcedBytes() {
    return forcedBytes;
  }

  /** Returns whether the snapshot will become the latest unless the disk fails. */
  public boolean isCommitting() {
    return stage == Stage.COMMITTING;
  }

  public boolean isDone() {
    return stage == Stage.DONE;
  }

  public boolean isAbandoned() {
    return stage == Stage.ABANDONED;
  }

  /** Adds the next block. A marker is the last. */
  public void add(Block block) {
    if (ended || block.view() != point.view() || block.saved() != point.position()) {
      throw new MalformedException("a block is not part of the snapshot");
    }
    waiting.add(block);
    addedBytes = block.end();
    ended = block.kind() == Block.MARKER;
  }

  public void flush() {
    if (writing || stage != Stage.OPEN) {
      return;
    }
    if (!waiting.isEmpty()) {
      write();
    } else if (ended) {
      stage = Stage.COMMITTING;
      submit(
          directory -> {
            directory.rename(draft, name);
            directory.forceNames();
          },
          () -> {
            stage = Stage.DONE;
            committed.accept(new SnapshotFile(name, point, addedBytes));
          });
    }
  }

  /** Deletes the draft, unless it is too late for that. */
  public void abandon() {
    if (stage == Stage.OPEN) {
      discard();
    }
  }

  // Each write is small and is forced, since a large force would stall the log's small ones.
  private void write() {
    List<Block> blocks = new ArrayList<>();
    while (!waiting.isEmpty() && waiting.element().position() - forcedBytes < WRITE_BYTES) {
      blocks.add(waiting.remove());
    }
    long offset = Preamble.BYTES + forcedBytes;
    long end = blocks.get(blocks.size() - 1).end();
    writing = true;
    submit(
        directory -> {
          directory.write(draft, offset, Block.join(blocks));
          directory.force(draft);
        },
        () -> {
          writing = false;
          forcedBytes = end;
        });
  }

  private void submit(DiskQueue.Change change, Runnable done) {
    disk.change(Disk.Lane.SNAPSHOTS, change, done, this::discard);
  }

  private void discard() {
    stage = Stage.ABANDONED;
    disk.insist(
        Disk.Lane.SNAPSHOTS,
        directory -> {
          directory.delete(draft);
          directory.delete(name);
        },
        () -> {});
  }
}
