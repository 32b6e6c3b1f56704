package io.oneheap.replication.block;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.DiskQueue;
import io.oneheap.replication.base.RecentWarnings;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.base.Timing;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.disk.Disk;
import io.oneheap.replication.disk.FileDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlockReaderTest implements Disk {
  private static final ReplicaSettings SETTINGS = ReplicaSettings.DEFAULTS;

  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final List<Block> blocks = new ArrayList<>();
  private final FileDirectory directory;
  private final byte[] file;
  private final BlockSource source;
  private final BlockReader reader;

  BlockReaderTest(@TempDir Path path) throws IOException {
    directory = FileDirectory.open(path);
    BlockBuilder builder =
        new BlockBuilder(Point.ORIGIN, 0, SETTINGS.blockBytes(), () -> 0, blocks::add);
    for (int i = 0; i < 600; i++) {
      builder.add(new Input(new byte[i % 3 == 0 ? 100_000 : i]));
      builder.flush();
    }
    file = Block.join(blocks).array();
    source = (unused, position, target) -> target.put(file, (int) position, target.remaining());
    Timing timing = new Timing(() -> 0, SETTINGS.silenceNanos());
    DiskQueue disk = new DiskQueue(this, timing, new RecentWarnings(timing));
    reader = new BlockReader(disk, Lane.SEGMENTS, SETTINGS, 0);
  }

  @AfterEach
  void close() throws IOException {
    directory.close();
  }

  @Test
  void aDiskThatKeepsUpIsWaitedForOnlyAtTheStartAndNearTheLimit() {
    int waits = 0;
    for (Block expected : blocks) {
      Block block;
      while ((block = pollAndLetTheDiskWork()) == null) {
        waits++;
      }
      assertThat(block.bytes()).isEqualTo(expected.bytes());
    }

    assertThat(waits).isLessThanOrEqualTo(2);
    assertThat(reader.isIdle()).isTrue();
  }

  @Test
  void damageAheadShowsOnlyOnceItIsReached() {
    Block damaged = blocks.get(400);
    file[(int) damaged.end() - 10] ^= 1;

    for (int polls = 0; polls < blocks.size() && !reader.isDamaged(); polls++) {
      pollAndLetTheDiskWork();
    }

    assertThat(reader.isDamaged()).isTrue();
    assertThat(reader.position()).isEqualTo(damaged.position());
  }

  @Test
  void aBlockThatPassesTheLimitIsNotReadEvenIfOnlyAZeroIsMissing() throws IOException {
    Block block =
        blocks.stream().filter(each -> file[(int) each.end() - 1] == 0).findAny().orElseThrow();

    assertThat(source.readBlocks(directory, block.position(), block.end() - 1, 0)).isEmpty();
    assertThat(source.readBlocks(directory, block.position(), block.end(), 0)).hasSize(1);
  }

  private @Nullable Block pollAndLetTheDiskWork() {
    Block block = reader.poll(source, file.length);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    return block;
  }

  @Override
  public Directory directory() {
    return directory;
  }

  @Override
  public <T> void submit(Lane lane, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    tasks.add(
        () -> {
          try {
            done.accept(task.run(directory));
          } catch (IOException e) {
            failed.accept(e);
          }
        });
  }
}
