package io.oneheap.replication.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.replication.block.BlockBuilder;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DataDirectory;
import io.oneheap.replication.storage.DirectoryContents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final BackupFile.Gauge UNSEEN = (done, total) -> {};
  private static final Instant BEGUN = Instant.ofEpochMilli(1_800_000_000_000L);

  @TempDir Path folder;

  @Test
  void aReaderGetsEachStripesChunksForAsLongAsItWantsThem() throws IOException {
    List<String> chunks = new ArrayList<>();
    Backup backup =
        BackupFile.read(
            file(backupOf(2)),
            UNSEEN,
            (stripe, chunk) -> chunks.add(stripe + ":" + chunk.remaining()) && stripe > 0);

    assertThat(backup.heap()).isEqualTo(7);
    assertThat(backup.begun()).isEqualTo(BEGUN);
    assertThat(chunks).containsExactly("0:10", "1:10", "1:70");
  }

  @Test
  void aRestoredDirectoryHoldsASnapshotUnderANewId() throws IOException {
    try (FileDirectory directory = FileDirectory.open(folder.resolve("data"))) {
      try (RestoredDirectory restored = new RestoredDirectory(directory)) {
        restored.add(new Input(new byte[10]));
        restored.complete();
        restored.finish(99);
      }
      DirectoryContents contents = DirectoryContents.load(directory);

      assertThat(contents.damage()).isNull();
      assertThat(contents.identity().heap()).isEqualTo(99);
      assertThat(contents.history().end())
          .isEqualTo(contents.snapshot().point())
          .isNotEqualTo(Point.ORIGIN);
    }
  }

  @Test
  void everyChangedByteIsRefused() throws IOException {
    byte[] sound = backupOf(2);
    assertThat(verify(file(sound)).stripes()).hasSize(2);

    for (int at = 0; at < sound.length; at++) {
      byte[] changed = sound.clone();
      changed[at] ^= 0x10;
      assertRefused(changed, at < Long.BYTES ? "is not a OneHeap backup" : "is damaged");
    }
  }

  @Test
  void everyOtherLengthIsRefused() throws IOException {
    byte[] sound = backupOf(2);
    for (int length = 0; length < sound.length; length++) {
      assertRefused(
          Arrays.copyOf(sound, length),
          length < Long.BYTES ? "is not a OneHeap backup" : "is cut off");
    }
    assertRefused(Arrays.copyOf(sound, sound.length + 1), "is too long");
  }

  @Test
  void aNewerFormatIsNamed() throws IOException {
    byte[] preamble = Arrays.copyOf(backupOf(1), 20);
    preamble[Long.BYTES] = Backup.VERSION + 1;

    assertRefused(Bytes.seal(preamble), "has backup format 2, and this release reads format 1");
  }

  @Test
  void anUnfinishedOrRefusedRestoreLeavesTheDirectoryAsItWas() throws IOException {
    try (FileDirectory directory = FileDirectory.open(folder.resolve("data"))) {
      var empty = directory.list();
      try (RestoredDirectory restored = new RestoredDirectory(directory)) {
        restored.add(new Input(new byte[10]));
        restored.complete();
      }
      assertThat(directory.list()).isEqualTo(empty);

      DataDirectory.createHeap(directory, 5);
      assertThatIOException()
          .isThrownBy(() -> new RestoredDirectory(directory))
          .withMessageContaining("already holds a server's files");
      assertThat(DirectoryContents.load(directory).identity().heap()).isEqualTo(5);
    }
  }

  private void assertRefused(byte[] bytes, String fault) throws IOException {
    Path file = file(bytes);
    assertThatIOException()
        .isThrownBy(() -> verify(file))
        .withMessageStartingWith(file + " " + fault);
  }

  private static Backup verify(Path file) throws IOException {
    return BackupFile.read(file, UNSEEN, (stripe, chunk) -> true);
  }

  private Path file(byte[] bytes) throws IOException {
    return Files.write(folder.resolve("heap.backup"), bytes);
  }

  private static byte[] backupOf(int stripes) {
    Output blocks = new Output();
    List<Backup.Part> parts = new ArrayList<>();
    for (int stripe = 0; stripe < stripes; stripe++) {
      long position = 1000 + stripe;
      BlockBuilder builder =
          new BlockBuilder(
              new Point(4, 0),
              4,
              32,
              () -> position,
              block -> blocks.writeBytes(new Input(block.bytes())));
      builder.add(new Input(new byte[10]));
      builder.add(new Input(new byte[70]));
      builder.addMarker();
      parts.add(new Backup.Part(4, position, builder.end()));
    }
    Input head = new Input(new Backup(7, BEGUN, parts).head());
    return new Output().writeBytes(head).writeBytes(blocks.toInput()).toArray();
  }
}
