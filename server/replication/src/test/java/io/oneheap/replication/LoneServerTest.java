package io.oneheap.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Bytes;
import io.oneheap.replication.block.FileNames;
import io.oneheap.replication.block.Preamble;
import io.oneheap.replication.disk.FileDirectory;
import io.oneheap.replication.storage.DataDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files, as one server with no other copy meets them. */
class LoneServerTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @TempDir Path path;

  @Test
  void recordsOfEverySizeSurviveRestartsAndSnapshots() throws IOException {
    ReplicaFixture.createHeap(path);
    List<byte[]> saved = new ArrayList<>();
    for (int start = 0; start < 3; start++) {
      try (ReplicaFixture rig =
          ReplicaFixture.alone(path, ReplicaFixture.SMALL.withSnapshotAfterBytes(2000)).settle()) {
        assertThat(rig.records).containsExactlyElementsOf(saved);
        for (int bytes : new int[] {0, 1, 127, 128, 129, 256, 257, 5000}) {
          saved.add(record(bytes));
          rig.save(saved.get(saved.size() - 1));
        }
        assertThat(rig.replica.status().snapshot()).isPositive();
      }
    }
  }

  @Test
  void theLargestRecordIsSavedAndALargerOneIsRefused() throws IOException {
    ReplicaFixture.createHeap(path);
    byte[] largest = record(Replica.RECORD_BYTES);
    ReplicaSettings settings = ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(1L << 30);
    try (ReplicaFixture rig = ReplicaFixture.alone(path, settings).settle()) {
      assertThatThrownBy(() -> rig.save(new byte[Replica.RECORD_BYTES + 1]))
          .hasMessageContaining("at most");
      rig.save(largest);
    }

    try (ReplicaFixture rig = ReplicaFixture.alone(path, settings).settle()) {
      assertThat(rig.records).hasSize(1);
      assertThat(Arrays.mismatch(rig.records.get(0), largest)).isEqualTo(-1);
    }
  }

  @Test
  void aBlockGathersRecordsWhileTheDiskIsBusyButNotWhileItIsStuck() throws IOException {
    ReplicaFixture.createHeap(path);
    try (ReplicaFixture rig = ReplicaFixture.alone(path, ReplicaSettings.DEFAULTS).settle()) {
      rig.replica.append(new Input(record(10)));
      rig.passAfter(0);
      rig.passAfter(300_000); // So long does a write take here.
      rig.settle();

      long first = rig.replica.append(new Input(record(10)));
      rig.passAfter(0);
      long sealed = rig.replica.status().end();
      assertThat(sealed).isGreaterThan(first);
      long last = 0;
      for (int pass = 0; pass < 5; pass++) {
        last = rig.replica.append(new Input(record(10)));
        rig.passAfter(50_000);
      }
      assertThat(rig.replica.status().end()).isEqualTo(sealed);

      rig.passAfter(1_000_000);
      assertThat(rig.replica.status().end()).isGreaterThan(last);
      assertThat(rig.settle().records).hasSize(7);
    }
  }

  @Test
  void aNewHeapTakesLittleRoom() throws IOException {
    ReplicaFixture.createHeap(path);
    try (ReplicaFixture rig = ReplicaFixture.alone(path, ReplicaSettings.DEFAULTS).settle()) {
      long bytes = rig.directory().list().values().stream().mapToLong(size -> size).sum();

      assertThat(rig.replica.isActive()).isTrue();
      assertThat(bytes).isLessThan(3 << 20);
    }
  }

  @Test
  void anEmptyDirectoryIsNotAHeapAndAHeapIsNotCreatedTwice() throws IOException {
    assertThatThrownBy(() -> ReplicaFixture.alone(path, ReplicaFixture.SMALL))
        .hasMessageContaining("holds no heap");
    ReplicaFixture.createHeap(path);

    assertThatThrownBy(() -> ReplicaFixture.createHeap(path)).hasMessageContaining("already holds");
  }

  @Test
  void aDirectoryKeepsTheSizeOfItsStripe() throws IOException {
    fill(path, ReplicaFixture.SMALL, 1);

    assertThatThrownBy(() -> new ReplicaFixture(path, 3, ReplicaFixture.SMALL))
        .hasMessageContaining("stripe of 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"identity", "snapshot"})
  void aNewerFormatIsRefusedByName(String prefix) throws IOException {
    fill(path, ReplicaFixture.SMALL.withSnapshotAfterBytes(500), 10);
    Path file =
        files(path).stream().filter(f -> name(f).startsWith(prefix)).findAny().orElseThrow();
    byte[] preamble = Preamble.bytes();
    preamble[Long.BYTES]++;
    Files.write(file, ByteBuffer.wrap(Files.readAllBytes(file)).put(Bytes.seal(preamble)).array());

    assertThatThrownBy(() -> ReplicaFixture.alone(path, ReplicaFixture.SMALL))
        .hasMessageContainingAll(prefix, "disk format 2", "newer server");
  }

  @Test
  void damageWithinTheLogStopsTheServerUntilAnOperatorAcceptsTheLoss() throws IOException {
    List<byte[]> saved = fill(path, ReplicaFixture.SMALL, 10);
    Path first = path.resolve(FileNames.segment(0));
    byte[] bytes = Files.readAllBytes(first);
    bytes[bytes.length - 1] ^= 1;
    Files.write(first, bytes);
    assertThatThrownBy(() -> ReplicaFixture.alone(path, ReplicaFixture.SMALL))
        .hasMessageContaining("is damaged at");

    try (FileDirectory directory = FileDirectory.open(path)) {
      assertThat(DataDirectory.restartFromSurvivor(directory, 7).report())
          .contains("log was damaged", "at least");
    }

    for (int start = 0; start < 2; start++) {
      try (ReplicaFixture rig = ReplicaFixture.alone(path, ReplicaFixture.SMALL).settle()) {
        assertThat(rig.replica.heap()).isEqualTo(7);
        assertThat(rig.records).containsExactlyElementsOf(saved.subList(0, 1));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void missingLogFilesStopTheServer(int kept) throws IOException {
    fill(path, ReplicaFixture.SMALL, 10);
    List<Path> logs = files(path).stream().filter(f -> FileNames.isSegment(name(f))).toList();
    for (Path file : logs.subList(kept, logs.size())) {
      Files.delete(file);
    }

    assertThatThrownBy(() -> ReplicaFixture.alone(path, ReplicaFixture.SMALL))
        .hasMessageContaining("files are missing");
  }

  @Test
  void aDirectoryWithNoNotesOpensUnlessItsLogIsGone() throws IOException {
    Path whole = path.resolve("whole");
    Path emptied = path.resolve("emptied");
    for (Path directory : List.of(whole, emptied)) {
      fill(directory, ReplicaFixture.SMALL, 3);
      dropNotes(directory);
    }
    for (Path file : files(emptied)) {
      if (FileNames.isSegment(name(file))) {
        Files.delete(file);
      }
    }

    try (ReplicaFixture rig = ReplicaFixture.alone(whole, ReplicaFixture.SMALL).settle()) {
      assertThat(rig.records).hasSize(3);
    }
    assertThatThrownBy(() -> ReplicaFixture.alone(emptied, ReplicaFixture.SMALL))
        .hasMessageContaining("files are missing");
  }

  @Test
  void aDirectoryWithNoNotesThatLacksItsLastFilesOpensOnlyIfTheyWereUnused() throws IOException {
    Path original = path.resolve("original");
    List<byte[]> saved = fill(original, ReplicaFixture.SMALL, 40);
    dropNotes(original);
    List<Path> logs = files(original).stream().filter(f -> FileNames.isSegment(name(f))).toList();
    int refused = 0;
    for (int kept = 1; kept <= logs.size(); kept++) {
      Path copy = Files.createDirectory(path.resolve("copy" + kept));
      Files.copy(original.resolve("identity"), copy.resolve("identity"));
      for (Path log : logs.subList(0, kept)) {
        Files.copy(log, copy.resolve(name(log)));
      }
      try (ReplicaFixture rig = ReplicaFixture.alone(copy, ReplicaFixture.SMALL).settle()) {
        assertThat(rig.records).containsExactlyElementsOf(saved);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("files are missing");
        refused++;
      }
    }
    assertThat(refused).isBetween(2, logs.size() - 1);
  }

  @Test
  void aDirectoryWithNoNotesOpensIfAFullDiskKeptItFromMakingItsNextFile() throws IOException {
    fill(path, ReplicaFixture.SMALL, 0);
    dropNotes(path);
    List<Path> logs = files(path).stream().filter(f -> FileNames.isSegment(name(f))).toList();
    byte[] first = Files.readAllBytes(logs.get(0));
    for (Path log : logs) {
      Files.delete(log);
    }
    Files.write(logs.get(0), Arrays.copyOf(first, Block.claimedLength(first, 0, 0)));
    Files.createFile(path.resolve(FileNames.SEGMENT_DRAFT));

    try (ReplicaFixture rig = ReplicaFixture.alone(path, ReplicaFixture.SMALL).settle()) {
      assertThat(rig.records).isEmpty();
    }
  }

  /** Leaves the identity as an earlier release wrote it. */
  private static void dropNotes(Path directory) throws IOException {
    byte[] identity = Files.readAllBytes(directory.resolve("identity"));
    Arrays.fill(identity, 46, 4096, (byte) 0);
    Files.write(directory.resolve("identity"), Arrays.copyOf(identity, 4096 + 46));
  }

  /** Only the log's last block may go unnoticed, since damage there looks like a torn write. */
  @Test
  void mutatedFilesGiveTheSavedRecordsOrAnError() throws IOException {
    Path original = path.resolve("original");
    List<byte[]> saved = fill(original, ReplicaFixture.SMALL.withSnapshotAfterBytes(1500), 20);
    int refused = 0;
    for (int round = 0; round < 200; round++) {
      Path copy = Files.createDirectory(path.resolve("copy" + round));
      for (Path file : files(original)) {
        Files.copy(file, copy.resolve(name(file)));
      }
      Path victim = files(copy).get(random.nextInt(files(copy).size()));
      byte[] bytes = Files.readAllBytes(victim);
      bytes[random.nextInt(bytes.length)] ^= (byte) random.nextInt(1, 256);
      Files.write(victim, random.nextInt(4) == 0 ? Arrays.copyOf(bytes, bytes.length / 2) : bytes);

      try (ReplicaFixture rig = ReplicaFixture.alone(copy, ReplicaFixture.SMALL)) {
        List<byte[]> found = rig.settle().records;
        assertThat(found).hasSizeGreaterThanOrEqualTo(saved.size() - 1);
        assertThat(found).containsExactlyElementsOf(saved.subList(0, found.size()));
      } catch (IOException | UncheckedIOException e) {
        assertThat(e).hasMessageContaining("a lone server has no");
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private List<byte[]> fill(Path directory, ReplicaSettings settings, int count)
      throws IOException {
    ReplicaFixture.createHeap(directory);
    try (ReplicaFixture rig = ReplicaFixture.alone(directory, settings).settle()) {
      IntStream.range(0, count).forEach(i -> rig.save(record(100)));
      return rig.records;
    }
  }

  private byte[] record(int bytes) {
    byte[] record = new byte[bytes];
    random.nextBytes(record);
    return record;
  }

  private static List<Path> files(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !name(file).equals("lock")).sorted().toList();
    }
  }

  private static String name(Path file) {
    return file.getFileName().toString();
  }
}
