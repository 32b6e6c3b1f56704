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
  void aRestoredDirectoryHoldsTheSnapshotUnderANewId() throws IOException {
    try (FileDirectory directory = FileDirectory.open(folder.resolve("data"))) {
      Backup backup = BackupFile.restore(file(backupOf(1)), directory, 99, UNSEEN);
      DirectoryContents contents = DirectoryContents.load(directory);

      assertThat(backup.heap()).isEqualTo(7);
      assertThat(backup.begun()).isEqualTo(BEGUN);
      assertThat(contents.damage()).isNull();
      assertThat(contents.identity().heap()).isEqualTo(99);
      assertThat(contents.history().end()).isEqualTo(new Point(4, 1000));
    }
  }

  @Test
  void everyChangedByteIsRefused() throws IOException {
    byte[] sound = backupOf(2);
    assertThat(BackupFile.verify(file(sound), UNSEEN).stripes()).hasSize(2);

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
  void aRefusedRestoreLeavesTheDirectoryAsItWas() throws IOException {
    byte[] damaged = backupOf(1);
    damaged[damaged.length - 1]++;
    try (FileDirectory directory = FileDirectory.open(folder.resolve("data"))) {
      var empty = directory.list();
      assertThatIOException()
          .isThrownBy(() -> BackupFile.restore(file(damaged), directory, 99, UNSEEN))
          .withMessageContaining("is damaged");
      assertThatIOException()
          .isThrownBy(() -> BackupFile.restore(file(backupOf(2)), directory, 99, UNSEEN))
          .withMessageContaining("holds 2 stripes");
      assertThat(directory.list()).isEqualTo(empty);

      DataDirectory.createHeap(directory, 5);
      assertThatIOException()
          .isThrownBy(() -> BackupFile.restore(file(backupOf(1)), directory, 99, UNSEEN))
          .withMessageContaining("already holds a server's files");
      assertThat(DirectoryContents.load(directory).identity().heap()).isEqualTo(5);
    }
  }

  private void assertRefused(byte[] bytes, String fault) throws IOException {
    Path file = file(bytes);
    assertThatIOException()
        .isThrownBy(() -> BackupFile.verify(file, UNSEEN))
        .withMessageStartingWith(file + " " + fault);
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
