package io.oneheap.replication.block;

import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.disk.Disk;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over blocks that are known to be on disk. It never blocks. The disk's thread reads and
 * checks the next run of blocks while the caller works through the last.
 */
public final class BlockReader {
  /** Reads fail this often in a row before the file counts as damaged. */
  private static final int MAX_FAILURES = 20;

  private final DiskQueue disk;
  private final Disk.Lane lane;
  private final int runBytes;
  private final Queue<Block> fetched = new ArrayDeque<>();
  private long position;
  private long fetchedBytes;
  private boolean fetching;
  private int failures;

  public BlockReader(DiskQueue disk, Disk.Lane lane, ReplicaSettings settings, long position) {
    this.disk = disk;
    this.lane = lane;
    this.runBytes = 8 * settings.blockBytes();
    this.position = position;
  }

  public long position() {
    return position;
  }

  /** Returns whether the next block cannot be read. */
  public boolean isDamaged() {
    return failures >= MAX_FAILURES && fetched.isEmpty();
  }

  /** Returns whether nothing is read ahead, so that the caller may {@link #skip}. */
  public boolean isIdle() {
    return !fetching && fetched.isEmpty();
  }

  /** Moves past a block that the caller has from elsewhere. */
  public Block skip(Block block) {
    position = block.end();
    return block;
  }

  /** Returns the next block, or null while it is being read. The limit must never go down. */
  public @Nullable Block poll(BlockSource source, long limit) {
    long from = position + fetchedBytes;
    // Near the limit it lets itself run dry, so that the caller can go on from memory.
    boolean wantsMore =
        fetched.isEmpty() ? from < limit : fetchedBytes < runBytes && from + runBytes < limit;
    if (wantsMore && !fetching && failures < MAX_FAILURES) {
      fetching = true;
      disk.submit(
          lane,
          directory -> source.readBlocks(directory, from, limit, runBytes),
          blocks -> {
            fetching = false;
            failures = blocks.isEmpty() ? MAX_FAILURES : 0;
            fetched.addAll(blocks);
            fetchedBytes += blocks.isEmpty() ? 0 : blocks.get(blocks.size() - 1).end() - from;
          },
          () -> {
            fetching = false;
            failures++;
          });
    }
    if (fetched.isEmpty()) {
      return null;
    }
    fetchedBytes -= fetched.element().length();
    return skip(fetched.remove());
  }
}
