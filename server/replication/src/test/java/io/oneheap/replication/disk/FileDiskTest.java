package io.oneheap.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.oneheap.replication.disk.Disk.Lane;
import io.oneheap.replication.storage.DataDirectory;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FileDiskTest {
  private final BlockingQueue<Runnable> owner = new LinkedBlockingQueue<>();
  private final List<Object> results = new ArrayList<>();

  @TempDir Path path;

  @Test
  void namesFollowRenamesEvenForFilesInUse() throws IOException {
    try (FileDirectory directory = FileDirectory.open(path.resolve("new/data"))) {
      directory.create("a");
      directory.create("b");
      directory.write("a", 2, ByteBuffer.wrap(new byte[] {9, 1, 2}, 1, 2));
      directory.write("b", 0, ByteBuffer.allocate(100));
      directory.force("a");

      directory.rename("a", "b");
      directory.forceNames();

      ByteBuffer read = ByteBuffer.allocate(4);
      directory.read("b", 0, read);
      assertThat(read.array()).containsExactly(0, 0, 1, 2);
      assertThat(directory.list()).isEqualTo(Map.of("b", 4L));
      assertThatThrownBy(() -> directory.read("b", 1, read.clear()))
          .isInstanceOf(EOFException.class);
      assertThatThrownBy(() -> directory.force("a")).isInstanceOf(NoSuchFileException.class);
      assertThat(directory.freeBytes()).isPositive();
    }
  }

  @Test
  @Timeout(60)
  void aLargeFileIsFreedInSteps_unlessItHasAnotherName() throws Exception {
    long bytes = 3 * GradualDeletion.STEP_BYTES;
    try (FileDirectory directory = FileDirectory.open(path)) {
      for (String file : List.of("linked", "alone")) {
        directory.create(file);
        directory.write(file, bytes - 1, ByteBuffer.allocate(1));
      }
      Files.createLink(path.resolve("copy"), path.resolve("linked"));
      try (FileChannel alone = FileChannel.open(path.resolve("alone"))) {
        directory.delete("linked");
        directory.delete("alone");

        while (alone.size() > GradualDeletion.STEP_BYTES) {
          Thread.sleep(1);
        }
      }

      assertThat(directory.list()).isEqualTo(Map.of("copy", bytes));
    }
  }

  @Test
  void nothingCountsAsForcedOnceASyncOfTheDirectoryHasFailed() throws IOException {
    Path data = path.resolve("data");
    try (FileDirectory directory = FileDirectory.open(data)) {
      directory.create("log");
      Path aside = Files.move(data, path.resolve("aside"));
      Files.createSymbolicLink(data, Path.of("/dev/null")); // It opens, and cannot be synced.
      assertThatThrownBy(directory::forceNames).isInstanceOf(IOException.class);
      Files.delete(data);
      Files.move(aside, data);

      assertThatThrownBy(directory::forceNames).hasMessageContaining("failed to sync");
      assertThatThrownBy(() -> directory.force("log")).hasMessageContaining("failed to sync");
    }
  }

  @Test
  void aSyncOfTheDirectoryThatCouldNotBeginMayBeRepeated() throws IOException {
    Path data = path.resolve("data");
    try (FileDirectory directory = FileDirectory.open(data)) {
      Path aside = Files.move(data, path.resolve("aside"));
      assertThatThrownBy(directory::forceNames).isInstanceOf(NoSuchFileException.class);
      Files.move(aside, data);

      assertThatCode(directory::forceNames).doesNotThrowAnyException();
    }
  }

  @Test
  void nothingCountsAsForcedOnceAFileWasDeletedByAnother() throws IOException {
    try (FileDirectory directory = FileDirectory.open(path)) {
      for (String file : List.of("log", "draft", "old")) {
        directory.create(file);
        directory.force(file);
      }
      directory.rename("draft", "snapshot");
      directory.delete("old");
      assertThat(directory.freeBytes()).isPositive();

      Files.delete(path.resolve("snapshot"));

      assertThatThrownBy(directory::freeBytes).hasMessageContaining("snapshot was deleted");
      assertThatThrownBy(() -> directory.force("log")).hasMessageContaining("snapshot was deleted");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void norOnceAnOldCopyHasTakenAFilesPlace(boolean keepsInode, @TempDir Path elsewhere)
      throws IOException {
    try (FileDirectory directory = FileDirectory.open(path)) {
      Path log = path.resolve("log");
      directory.create("log");
      directory.write("log", 0, ByteBuffer.wrap(new byte[] {1}));
      Path copy = Files.copy(log, elsewhere.resolve("log"));
      directory.write("log", 1, ByteBuffer.wrap(new byte[] {2}));
      assertThat(directory.freeBytes()).isPositive();
      directory.write("log", 1, ByteBuffer.wrap(new byte[] {3})); // Its own change is no loss.
      assertThat(directory.freeBytes()).isPositive();

      if (keepsInode) {
        Files.write(log, Files.readAllBytes(copy));
      } else {
        Files.move(copy, log, StandardCopyOption.REPLACE_EXISTING);
      }
      directory.write("log", 2, ByteBuffer.wrap(new byte[] {4}));

      assertThatThrownBy(directory::freeBytes).hasMessageContaining("overwritten");
      assertThatThrownBy(() -> directory.force("log")).hasMessageContaining("overwritten");
    }
  }

  @Test
  void whatRootRecoversInAServersDirectoryBelongsToThatServer() throws IOException {
    assumeTrue(
        Files.getAttribute(path, "unix:uid").equals(0) || System.getenv("CI") != null,
        "Only root can give files away");
    int server = 4321;
    Files.setAttribute(path, "unix:uid", server);

    try (FileDirectory directory = FileDirectory.open(path)) {
      DataDirectory.createHeap(directory, 1);
      DataDirectory.restartFromSurvivor(directory, 2);
    }

    assertThat(Files.getAttribute(path.resolve("identity"), "unix:uid")).isEqualTo(server);
    assertThat(Files.getAttribute(path.resolve("lock"), "unix:uid")).isEqualTo(server);
  }

  @Test
  void aDirectoryHasOneUserAtATime() throws IOException {
    FileDisk first = FileDisk.open(path, owner::add);
    assertThatThrownBy(() -> FileDirectory.open(path.resolve("."))).hasMessageContaining("in use");

    first.close();

    assertThatThrownBy(() -> first.directory().force("a")).isInstanceOf(IOException.class);
    FileDirectory.open(path).close();
  }

  @Test
  void aLaneKeepsItsOrderAndWaitsForNoOther() throws Exception {
    Semaphore gate = new Semaphore(0);
    try (FileDisk disk = FileDisk.open(path, owner::add)) {
      Disk.Task<String> slow =
          directory -> {
            gate.acquireUninterruptibly();
            return "slow";
          };
      disk.submit(Lane.SNAPSHOTS, slow, results::add, results::add);
      disk.submit(Lane.SNAPSHOTS, directory -> "behind it", results::add, results::add);
      disk.submit(Lane.LOG, directory -> "log", results::add, results::add);

      runCallback();
      gate.release();
      runCallback();
      runCallback();

      assertThat(results).containsExactly("log", "slow", "behind it");
    }
  }

  @Test
  void failuresAndBugsBothReachTheOwner() throws Exception {
    try (FileDisk disk = FileDisk.open(path, owner::add)) {
      IOException failure = new IOException("broken");
      disk.submit(
          Lane.LOG,
          directory -> {
            throw failure;
          },
          unused -> {},
          results::add);
      disk.submit(Lane.LOG, directory -> List.of().get(0), results::add, results::add);

      runCallback();

      assertThat(results).containsExactly(failure);
      assertThatThrownBy(this::runCallback).isInstanceOf(IndexOutOfBoundsException.class);
    }
  }

  @Test
  void newFilesAndThoseOfAnOlderHeapArePrivate() throws IOException {
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    Path old = Files.createFile(path.resolve("old"));
    Files.setPosixFilePermissions(old, PosixFilePermissions.fromString("rw-r--r--"));
    try (FileDirectory directory = FileDirectory.open(path)) {
      directory.force("old");
      directory.create("new");
    }
    assertThat(Files.getPosixFilePermissions(path))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (String file : List.of("old", "new", "lock")) {
      assertThat(Files.getPosixFilePermissions(path.resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  private void runCallback() throws InterruptedException {
    Objects.requireNonNull(owner.poll(60, TimeUnit.SECONDS)).run();
  }
}
