package io.oneheap.replication.archive;

import io.oneheap.protocol.Invariants;
import io.oneheap.replication.archive.ArchiveFile.Kind;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.disk.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds snapshots, logs and moments to an archive, and drops its oldest chapters to stay within the
 * {@link Budget}. Stripes are named by their ids. Any thread may call it.
 */
public final class ArchiveWriter implements Closeable {
  private static final long NONE = -1;

  /** The stretch of a stripe's log that is being copied, which has no gap. */
  private static final class Run {
    final long start;
    Point end;

    /** The position of its latest snapshot. The log's copy may not have got there yet. */
    long snapshot = NONE;

    /** That of the snapshot which moments start from. */
    long base = NONE;

    /** The stripe's size when it was last known, which may have been in an earlier run. */
    long snapshotBytes;

    @Nullable ArchiveFile file;

    Run(long start, Point end, long snapshotBytes) {
      this.snapshotBytes = snapshotBytes;
      this.start = start;
      this.end = end;
    }
  }

  private final ArchiveDirectory directory;
  private final Chapters chapters;
  private final Map<Long, Run> runs = new HashMap<>();
  private Head head;

  private ArchiveWriter(ArchiveDirectory directory) throws IOException {
    this.directory = directory;
    if (!Files.exists(directory.path.resolve(Head.FILE))) {
      directory.commit(Head.empty(new SecureRandom().nextLong()));
    }
    this.head = Head.read(directory.path);
    this.chapters = new Chapters(directory.path, head);
    for (Moment.Stripe stripe : latest().map(Moment::stripes).orElse(List.of())) {
      Run run = new Run(stripe.snapshot(), stripe.end(), directory.bytes(stripe.snapshotFile()));
      run.snapshot = stripe.snapshot();
      run.base = stripe.snapshot();
      runs.put(stripe.id(), run);
    }
    dropUncommitted(file -> true);
    sweep();
  }

  /** Opens an archive, or makes one. With a bound of 0, it keeps the one that it has. */
  public static ArchiveWriter open(Path path, long maxBytes) throws IOException {
    ArchiveDirectory directory = new ArchiveDirectory(path);
    try {
      ArchiveWriter writer = new ArchiveWriter(directory);
      if (maxBytes != 0) {
        writer.head = writer.head.withMaxBytes(maxBytes);
        writer.requireRoom(writer.budget().heapBytes());
      }
      return writer;
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  public Path path() {
    return directory.path;
  }

  public synchronized long follower() {
    return head.follower();
  }

  public synchronized Optional<Moment> latest() {
    return chapters.latest();
  }

  /** Says what was wrong with each older chapter that could not be read at the start. */
  public synchronized List<String> damage() {
    return chapters.damage();
  }

  public synchronized long bytes() {
    return directory.bytesOf(file -> true);
  }

  public synchronized Budget budget() {
    long heapBytes = runs.values().stream().mapToLong(run -> run.snapshotBytes).sum();
    long peakBytes =
        chapters
            .lastMoments()
            .mapToLong(moment -> moment.snapshotFiles().stream().mapToLong(directory::bytes).sum())
            .max()
            .orElse(0);
    return new Budget(head.maxBytes(), heapBytes, peakBytes);
  }

  /** Returns where the copy of a stripe's log ends, unless none is being made. */
  public synchronized Optional<Point> end(long stripe) {
    return Optional.ofNullable(runs.get(stripe)).map(run -> run.end);
  }

  /** Begins to copy a stripe's log from a point. There is no new moment until it has a snapshot. */
  public synchronized void startAt(long stripe, Point point) throws IOException {
    dropUncommitted(file -> file.stripe() == stripe && file.kind() != Kind.DRAFT);
    long snapshotBytes = runs.containsKey(stripe) ? run(stripe).snapshotBytes : 0;
    runs.put(stripe, new Run(point.position(), point, snapshotBytes));
  }

  /** Returns false, and adds nothing, unless the blocks continue the stripe's log. */
  public synchronized boolean append(long stripe, List<Block> blocks) throws IOException {
    Run run = run(stripe);
    Point end = run.end;
    for (Block block : blocks) {
      if (!block.continues(end)) {
        return false;
      }
      end = new Point(block.view(), block.end());
    }
    if (!blocks.isEmpty()) {
      makeRoom(end.position() - run.end.position());
      if (run.file == null || directory.bytes(run.file) >= budget().logFileBytes() / runs.size()) {
        run.file = new ArchiveFile(Kind.LOG, stripe, run.end.position());
      }
      directory.append(run.file, Block.join(blocks));
      run.end = end;
    }
    return true;
  }

  public synchronized boolean hasSnapshot(long stripe) {
    return run(stripe).snapshot != NONE;
  }

  /** Returns whether so much has been added since the snapshots that it is time for new ones. */
  public synchronized boolean wantsSnapshots() {
    return bytesSinceSnapshots() > budget().renewalBytes();
  }

  /** Returns whether so much more log would leave room for the next snapshots. */
  public synchronized boolean hasRoomForLog(long bytes) {
    return bytesSinceSnapshots() + bytes <= budget().longestLogBytes();
  }

  /**
   * The same while those snapshots are being copied. The log may then fill the archive bit by bit,
   * but a backlog may take only half of what is left, since they may have to be copied again.
   */
  public synchronized boolean hasRoomBesideSnapshots(long bytes) {
    Budget budget = budget();
    long keptBytes = directory.bytesOf(keptForLastChapter());
    long leftBytes = budget.limitBytes() - keptBytes - budget.heapBytes();
    return bytes <= Math.max(budget.logFileBytes(), leftBytes / 2);
  }

  private long bytesSinceSnapshots() {
    return directory.bytes(ArchiveFile.chapter(head.lastChapter())) * (isRenewed() ? 0 : 1)
        + runs.values().stream()
            .mapToLong(run -> Math.max(0, run.end.position() - Math.max(run.start, run.snapshot)))
            .sum();
  }

  /** Returns whether a new chapter is about to begin. */
  private boolean isRenewed() {
    return runs.values().stream().anyMatch(run -> run.snapshot != run.base);
  }

  /** Returns an empty file for a backup of one stripe. {@link #reserve} comes before writing. */
  public synchronized Path beginSnapshot(long stripe) throws IOException {
    directory.truncate(draft(stripe), 0);
    return PrivateFiles.create(draft(stripe).in(directory.path));
  }

  public synchronized void reserve(long stripe, long bytes) throws IOException {
    if (runs.containsKey(stripe)) {
      run(stripe).snapshotBytes = bytes;
    }
    makeRoom(bytes);
    directory.reserve(draft(stripe), bytes);
  }

  /** Takes that file, forced and verified, unless the log's copy has since skipped past it. */
  public synchronized void finishSnapshot(long stripe, long position) throws IOException {
    Run run = runs.get(stripe);
    if (run != null && position >= run.start && position > run.snapshot) {
      directory.rename(draft(stripe), new ArchiveFile(Kind.SNAPSHOT, stripe, position));
      run.snapshot = position;
    } else {
      abandonSnapshot(stripe);
    }
  }

  public synchronized void abandonSnapshot(long stripe) throws IOException {
    directory.truncate(draft(stripe), 0);
  }

  /** Adds a moment whose logs have been copied. Returns false if a stripe lacks a snapshot. */
  public synchronized boolean add(MomentFinder.Rounds rounds) throws IOException {
    List<Long> ids = rounds.third().stream().map(one -> one.status().heap()).toList();
    runs.keySet().retainAll(ids);
    List<Moment.Stripe> stripes = new ArrayList<>();
    for (int index = 0; index < ids.size(); index++) {
      Run run = run(ids.get(index));
      Invariants.check(run.end.equals(rounds.end(index)), "a moment's logs are copied");
      run.base = run.snapshot <= rounds.first().get(index).position() ? run.snapshot : run.base;
      if (run.base == NONE) {
        return false;
      }
      stripes.add(rounds.stripe(index, run.base));
    }
    Moment moment = new Moment(rounds.begun(), rounds.time(), rounds.stamp(), stripes);
    ArchiveFile chapter = ArchiveFile.chapter(chapters.placeFor(moment));
    makeRoom(Moment.bytes(stripes.size()));
    directory.append(chapter, ByteBuffer.wrap(moment.encode()));
    commit(head.endingAt(chapter.number(), directory.bytes(chapter)));
    chapters.add(moment);
    for (ArchiveFile file : directory.files().stream().filter(keptForLastChapter()).toList()) {
      directory.requireWhole(file);
    }
    return true;
  }

  private void makeRoom(long bytes) throws IOException {
    while (bytes() + bytes > budget().limitBytes()) {
      requireRoom(bytes);
      if (head.firstChapter() >= head.lastChapter()) {
        sweep();
        return;
      }
      commit(head.withoutFirstChapter());
      chapters.dropBefore(head.firstChapter());
      sweep();
    }
  }

  /** Throws, before anything is dropped, if dropping all the older chapters would not do. */
  private void requireRoom(long bytes) throws ArchiveException {
    long neededBytes = directory.bytesOf(neededFrom(head.lastChapter())) + bytes;
    if (head.maxBytes() != 0 && neededBytes > head.maxBytes()) {
      throw new ArchiveException.Full(
          String.format(
              Locale.ROOT,
              "%s needs at least %,d bytes to go on, and may take %,d. Give a larger --max-size,"
                  + " such as four times the size of a backup.",
              directory.path,
              neededBytes,
              head.maxBytes()));
    }
  }

  private Predicate<ArchiveFile> keptForLastChapter() {
    return neededFrom(head.lastChapter()).and(file -> file.kind() != Kind.DRAFT);
  }

  private Predicate<ArchiveFile> neededFrom(long chapter) {
    Map<Long, Long> starts = chapters.starts(chapter);
    runs.forEach((stripe, run) -> starts.putIfAbsent(stripe, run.start));
    return file -> {
      long start =
          chapters.areKnownFrom(chapter) ? starts.getOrDefault(file.stripe(), Long.MAX_VALUE) : 0;
      return switch (file.kind()) {
        case CHAPTER -> file.number() >= chapter;
        case SNAPSHOT -> file.number() >= start;
        case DRAFT -> true;
        case LOG -> file.number() + directory.bytes(file) >= start;
      };
    };
  }

  private void sweep() throws IOException {
    Predicate<ArchiveFile> isNeeded = neededFrom(head.firstChapter());
    for (ArchiveFile file : directory.files()) {
      if (!isNeeded.test(file)) {
        directory.truncate(file, 0);
      }
    }
  }

  /** Drops what has been added to some files since the last moment that needs them. */
  private void dropUncommitted(Predicate<ArchiveFile> which) throws IOException {
    Map<Long, Moment.Stripe> ends = chapters.ends();
    for (ArchiveFile file : directory.files()) {
      if (which.test(file)) {
        directory.truncate(file, committedBytes(file, ends.get(file.stripe())));
      }
    }
  }

  private long committedBytes(ArchiveFile file, Moment.@Nullable Stripe last) {
    long all = Long.MAX_VALUE;
    long ifNotOlder = file.number() == head.lastChapter() ? head.lastBytes() : 0;
    return switch (file.kind()) {
      case CHAPTER -> file.number() < head.lastChapter() ? all : ifNotOlder;
      case SNAPSHOT -> last != null && file.number() <= last.snapshot() ? all : 0;
      case DRAFT -> 0;
      case LOG -> last == null ? 0 : last.end().position() - file.number();
    };
  }

  private void commit(Head next) throws IOException {
    directory.commit(next);
    head = next;
  }

  private Run run(long stripe) {
    return Objects.requireNonNull(runs.get(stripe));
  }

  private static ArchiveFile draft(long stripe) {
    return new ArchiveFile(Kind.DRAFT, stripe, 0);
  }

  @Override
  public synchronized void close() throws IOException {
    directory.close();
  }
}
