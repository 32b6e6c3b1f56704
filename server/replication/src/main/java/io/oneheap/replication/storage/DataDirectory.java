package io.oneheap.replication.storage;

import io.oneheap.protocol.Input;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.BlockBuilder;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.block.RecordReader;
import io.oneheap.replication.disk.Directory;
import io.oneheap.replication.log.SegmentMap;
import io.oneheap.replication.log.SegmentMap.Segment;
import io.oneheap.replication.snapshot.SnapshotFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The explicit commands on a stopped server's directory. Their exceptions are fit to show. */
public final class DataDirectory {
  /** Stands for the log's end while a restart from a survivor is under way. No log reaches it. */
  private static final long CUT_SHORT = Long.MAX_VALUE;

  private DataDirectory() {}

  /** Returns whether the directory holds no heap, whole or damaged. */
  public static boolean isEmpty(Directory directory) throws IOException {
    return directory.list().keySet().stream()
        .noneMatch(name -> name.equals(Identity.FILE) || DirectoryContents.isData(name));
  }

  /** Creates an empty heap. Each server of the stripe takes the same id, which must not be 0. */
  public static void createHeap(Directory directory, long heap) throws IOException {
    if (heap == 0) {
      throw new IllegalArgumentException("A heap's id must not be 0.");
    }
    if (!isEmpty(directory)) {
      throw new IOException(
          directory + " already holds a server's files. Create a heap in an empty directory.");
    }
    Identity.first(heap, 0, DiskTrust.WHOLE, 0).create(directory);
  }

  /**
   * Makes this directory the only source of a heap with a new id, so that the old heap's servers
   * and nodes are refused. It may then run alone, or with two servers whose directories are empty.
   * If this is cut short, no server uses the directory until it is repeated.
   *
   * @param records what to add to the log, for the state machine to know of the loss
   */
  public static Survivor restartFromSurvivor(Directory directory, long newHeap, Input... records)
      throws IOException {
    DirectoryContents contents = requireFitToSurvive(directory);
    Identity old = contents.identity();
    if (newHeap == 0 || newHeap == old.heap()) {
      throw new IllegalArgumentException("The new id must differ from the old one, and from 0.");
    }
    Point end = contents.history().end();
    long view = Math.max(old.view(), end.view());
    // The old heap must never see the records, and the new one must not start without them.
    Identity.first(newHeap, view, DiskTrust.PARTIAL, CUT_SHORT).create(directory);
    contents.eraseBeyondEnd(directory);
    long newEnd = end.position();
    if (records.length > 0) {
      newEnd = append(directory, contents, ++view, records);
    }
    Identity.first(newHeap, view, DiskTrust.SOLE, newEnd).create(directory);
    long savedOnce = Math.max(contents.savedBeyond(), old.notes().log().saved());
    boolean wasCatchingUp =
        old.trust() == DiskTrust.PARTIAL && old.notes().log().filesEnd() != CUT_SHORT;
    return new Survivor(
        old.heap(),
        newHeap,
        end.view(),
        contents.saved(),
        end.position(),
        savedOnce,
        wasCatchingUp);
  }

  /** Adds a view that has only these records, and returns where the log then ends. */
  private static long append(
      Directory directory, DirectoryContents contents, long view, Input[] records)
      throws IOException {
    Point start = contents.history().end();
    List<Block> blocks = new ArrayList<>();
    BlockBuilder builder =
        new BlockBuilder(
            start, view, ReplicaSettings.DEFAULTS.blockBytes(), contents::saved, blocks::add);
    builder.addMarker();
    Stream.of(records).forEach(builder::add);
    builder.flush();
    List<Segment> files = new ArrayList<>(contents.segments().list());
    long filesEnd = contents.segments().end(start.position());
    if (filesEnd < builder.end()) {
      Segment more = new Segment(filesEnd, builder.end());
      directory.create(more.file());
      directory.forceNames();
      files.add(more);
    }
    new SegmentMap(files).writeAndForce(directory, start.position(), Block.join(blocks));
    return builder.end();
  }

  /** Returns what the directory holds, or says why a heap cannot restart from it. */
  public static DirectoryContents requireFitToSurvive(Directory directory) throws IOException {
    DirectoryContents contents = DirectoryContents.load(directory);
    if (contents.damage() != null) {
      throw unfit(directory, contents.damage());
    }
    if (contents.identity().heap() == 0) {
      throw unfit(directory, "it holds no heap");
    }
    read(directory, contents.snapshot(), sound -> {});
    return contents;
  }

  /** Returns whether a test holds for any chunk of a survivor's snapshot, or record of its log. */
  public static boolean holdsAny(
      Directory directory, DirectoryContents contents, Predicate<Input> test) throws IOException {
    boolean[] found = {false};
    Consumer<Input> look = record -> found[0] |= test.test(record);
    forEachRecord(directory, contents, look, look);
    return found[0];
  }

  /** Reports each chunk of a survivor's snapshot, and then each record of its log. */
  public static void forEachRecord(
      Directory directory,
      DirectoryContents contents,
      Consumer<Input> chunks,
      Consumer<Input> records)
      throws IOException {
    read(directory, contents.snapshot(), readerFor(chunks)::read);
    RecordReader reader = readerFor(records);
    long end = contents.history().end().position();
    for (long at = contents.snapshot().point().position(); at < end; ) {
      List<Block> blocks = contents.segments().readBlocks(directory, at, end, Block.MAX_BYTES);
      blocks.forEach(reader::read);
      at = blocks.get(blocks.size() - 1).end();
    }
  }

  private static RecordReader readerFor(Consumer<Input> to) {
    return new RecordReader(coming -> {}, (position, record) -> to.accept(record));
  }

  /** Returns the id of the stripe that the directory belongs to, or 0. */
  public static long stripeId(Directory directory) throws IOException {
    return Identity.read(directory, directory.list().getOrDefault(Identity.FILE, 0L)).heap();
  }

  private static void read(Directory directory, SnapshotFile snapshot, Consumer<Block> to)
      throws IOException {
    for (long at = 0; at < snapshot.bytes(); ) {
      List<Block> blocks = snapshot.readBlocks(directory, at, snapshot.bytes(), Block.MAX_BYTES);
      if (blocks.isEmpty()) {
        throw unfit(directory, "the file \"" + snapshot.name() + "\" is damaged");
      }
      blocks.forEach(to);
      at = blocks.get(blocks.size() - 1).end();
    }
  }

  private static IOException unfit(Directory directory, String reason) {
    return new IOException(
        directory + " cannot be the survivor: " + reason + ". Choose another server's directory.");
  }
}
