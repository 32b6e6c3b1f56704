package io.oneheap.replication.archive;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.replication.block.Block;
import io.oneheap.replication.block.Point;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads an archive as it was when it was opened. It keeps the files open, so a running follower may
 * delete them meanwhile.
 */
public final class Archive implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  /** A stretch of time, all of which can be restored. */
  public record Span(Instant from, Instant to) {}

  private final Path directory;
  private final Map<ArchiveFile, FileChannel> files = new LinkedHashMap<>();
  private Head head;

  private Archive(Path directory) throws IOException {
    this.directory = directory;
    this.head = Head.read(directory);
  }

  public static Archive open(Path directory) throws IOException {
    Archive archive = new Archive(directory);
    try {
      archive.openFiles();
      return archive;
    } catch (IOException e) {
      archive.close();
      throw e;
    }
  }

  /** A follower deletes a chapter's files only after the head has ceased to name it. */
  private void openFiles() throws IOException {
    while (true) {
      for (ArchiveFile file : ArchiveFile.list(directory)) {
        try {
          files.put(file, FileChannel.open(file.in(directory)));
        } catch (NoSuchFileException e) {
          // It has just been deleted.
        }
      }
      Head now = Head.read(directory);
      if (now.firstChapter() == head.firstChapter()) {
        return;
      }
      close();
      head = now;
    }
  }

  public Path directory() {
    return directory;
  }

  public long bytes() throws IOException {
    long bytes = 0;
    for (FileChannel file : files.values()) {
      bytes += file.size();
    }
    return bytes;
  }

  public Moment latest() throws IOException {
    requireMoment();
    return readChapter(head.lastChapter(), moment -> {});
  }

  /** Returns the last moment up to a time. Damage to other times does not stand in its way. */
  public Moment at(Instant time) throws IOException {
    requireMoment();
    TimeSearch search = new TimeSearch(time);
    ArchiveException damage = null;
    for (long chapter = head.firstChapter(); chapter <= head.lastChapter(); chapter++) {
      try {
        readChapter(chapter, search::consider);
      } catch (ArchiveException e) {
        damage = e;
      }
    }
    Moment found = search.found();
    if (found != null) {
      return found;
    } else if (damage != null) {
      throw damage;
    }
    throw new ArchiveException(
        "%s is outside the times that %s holds. %s.".formatted(time, directory, search.nearest()));
  }

  /** Checks every byte that any moment needs, and returns the times that can be restored. */
  public List<Span> verify(BackupFile.Gauge gauge) throws IOException {
    requireMoment();
    ArrayDeque<Span> spans = new ArrayDeque<>();
    Map<ArchiveFile, Moment.Stripe> furthest = new LinkedHashMap<>();
    for (long chapter = head.firstChapter(); chapter <= head.lastChapter(); chapter++) {
      Moment last = readChapter(chapter, moment -> extend(spans, moment.time()));
      last.stripes().forEach(stripe -> furthest.put(stripe.snapshotFile(), stripe));
    }
    LongConsumer progress = progress(furthest.values(), gauge);
    for (Moment.Stripe stripe : furthest.values()) {
      read(stripe, chunk -> {}, block -> {}, progress);
    }
    return List.copyOf(spans);
  }

  private static void extend(ArrayDeque<Span> spans, Instant time) {
    boolean goesOn = !spans.isEmpty() && TimeSearch.covers(spans.getLast().to(), time);
    spans.add(new Span(goesOn ? spans.removeLast().from() : time, time));
  }

  /** Returns what shows the progress of a {@link #read} of each of these stripes. */
  public LongConsumer progress(Collection<Moment.Stripe> stripes, BackupFile.Gauge gauge)
      throws IOException {
    long bytes = 0;
    for (Moment.Stripe stripe : stripes) {
      bytes += channel(stripe.snapshotFile()).size() + stripe.end().position() - stripe.snapshot();
    }
    long totalBytes = bytes;
    AtomicLong doneBytes = new AtomicLong();
    return more -> gauge.show(doneBytes.addAndGet(more), totalBytes);
  }

  /** Checks and passes on the chunks of a stripe's snapshot, and then the log that follows it. */
  public void read(
      Moment.Stripe stripe, Consumer<Input> chunks, Consumer<Block> log, LongConsumer progress)
      throws IOException {
    ArchiveFile file = stripe.snapshotFile();
    AtomicLong shownBytes = new AtomicLong();
    Backup snapshot =
        BackupFile.read(
            file.in(directory),
            channel(file),
            (done, total) -> progress.accept(done - shownBytes.getAndSet(done)),
            (index, chunk) -> {
              chunks.accept(chunk);
              return true;
            });
    Backup.Part part = snapshot.stripes().get(0);
    if (part.position() != stripe.snapshot()) {
      throw ArchiveException.damaged(file.in(directory), 0);
    }
    long end = stripe.end().position();
    for (Point at = new Point(part.view(), part.position()); at.position() < end; ) {
      ArchiveFile next = logFile(stripe.id(), at.position());
      at = readLog(next, at, end, log.andThen(block -> progress.accept(block.length())));
    }
  }

  private ArchiveFile logFile(long stripe, long position) throws IOException {
    ArchiveFile found = null;
    for (ArchiveFile file : files.keySet()) {
      boolean isOwn = file.kind() == ArchiveFile.Kind.LOG && file.stripe() == stripe;
      found = isOwn && file.number() <= position ? file : found;
    }
    if (found == null || found.number() + channel(found).size() <= position) {
      throw new ArchiveException(
          "%s is damaged: the file log-%016x-* with position %016x is missing or cut off."
              .formatted(directory, stripe, position));
    }
    return found;
  }

  private Point readLog(ArchiveFile file, Point from, long end, Consumer<Block> to)
      throws IOException {
    InputStream in = stream(file, from.position() - file.number());
    long limit = Math.min(end, file.number() + channel(file).size());
    Point at = from;
    while (at.position() < limit) {
      Block block = blockAfter(at, in);
      if (block == null) {
        throw ArchiveException.damaged(file.in(directory), at.position() - file.number());
      }
      to.accept(block);
      at = new Point(block.view(), block.end());
    }
    return at;
  }

  private static @Nullable Block blockAfter(Point point, InputStream in) throws IOException {
    try {
      Block block = Block.read(in, point.position());
      return block.continues(point) ? block : null;
    } catch (MalformedException e) {
      return null;
    }
  }

  /** Passes on each of a chapter's moments, and returns the last. */
  Moment readChapter(long number, Consumer<Moment> to) throws IOException {
    ArchiveFile file = ArchiveFile.chapter(number);
    InputStream in = stream(file, 0);
    long bytes = head.bytesOf(number).orElse(channel(file).size());
    for (long offset = 0; ; ) {
      Moment moment = Moment.read(in);
      if (moment == null) {
        throw ArchiveException.damaged(file.in(directory), offset);
      }
      to.accept(moment);
      offset += Moment.bytes(moment.stripes().size());
      if (offset >= bytes) {
        return moment;
      }
    }
  }

  private void requireMoment() throws ArchiveException {
    if (head.isEmpty()) {
      throw new ArchiveException(
          directory + " holds nothing yet: its follower has not finished its first copy.");
    }
  }

  private InputStream stream(ArchiveFile file, long offset) throws IOException {
    return new BufferedInputStream(
        Channels.newInputStream(channel(file).position(offset)), BUFFER_BYTES);
  }

  private FileChannel channel(ArchiveFile file) throws ArchiveException {
    FileChannel channel = files.get(file);
    if (channel == null) {
      throw new ArchiveException(file.in(directory) + " is missing, so the archive is damaged.");
    }
    return channel;
  }

  @Override
  public void close() throws IOException {
    for (FileChannel file : files.values()) {
      file.close();
    }
    files.clear();
  }
}
