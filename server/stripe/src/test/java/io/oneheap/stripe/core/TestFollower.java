package io.oneheap.stripe.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.operator.Reply.Reach;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.archive.ArchiveWriter;
import io.oneheap.replication.archive.Moment;
import io.oneheap.replication.archive.MomentFinder;
import io.oneheap.replication.backup.Backup;
import io.oneheap.replication.backup.BackupFile;
import io.oneheap.replication.backup.LogExport.Piece;
import io.oneheap.replication.block.Point;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;

/** Follows a heap into an archive, a moment at a time. */
final class TestFollower implements AutoCloseable {
  final ArchiveWriter archive;

  Duration clockError = Duration.ZERO;

  private final TestHeap heap;
  private final Queue<Runnable> beforeAnswers = new ArrayDeque<>();
  private final MomentFinder finder;

  TestFollower(TestHeap heap, Path directory, long maxBytes) throws IOException {
    this.heap = heap;
    this.archive = ArchiveWriter.open(directory, maxBytes);
    this.finder =
        new MomentFinder(
            this::askActives, () -> Instant.EPOCH.plusNanos(heap.nowNanos).plus(clockError));
    if (archive.latest().isEmpty()) {
      startAfresh();
    }
  }

  void startAfresh() throws IOException {
    for (Reach reach : askActives(0)) {
      archive.startAt(reach.status().heap(), new Point(reach.status().view(), reach.position()));
    }
    copySnapshots();
  }

  void copySnapshots() throws IOException {
    for (TestStripe stripe : heap.stripes) {
      long id = stripe.status().heap();
      new TestOperator(stripe, stripe.active())
          .ask(Request.copyLog(id, archive.follower(), position(id), position(id)));
      Path draft = archive.beginSnapshot(id);
      byte[] bytes = TestBackup.of(List.of(stripe));
      archive.reserve(id, bytes.length);
      Backup backup =
          BackupFile.read(Files.write(draft, bytes), (done, total) -> {}, (index, chunk) -> true);
      archive.finishSnapshot(id, backup.stripes().get(0).position());
    }
  }

  /** Runs the events in turn, one before each stripe's answer in each round. */
  Optional<MomentFinder.Rounds> find(Runnable... events) {
    beforeAnswers.addAll(List.of(events));
    return finder.find();
  }

  Moment add(Runnable... events) throws IOException {
    MomentFinder.Rounds rounds = find(events).or(this::find).orElseThrow();
    copyLogs(rounds);
    assertThat(archive.add(rounds)).isTrue();
    return archive.latest().orElseThrow();
  }

  void copyLogs(MomentFinder.Rounds rounds) throws IOException {
    for (TestStripe stripe : heap.stripes) {
      long id = stripe.status().heap();
      long end = rounds.end(stripe.status().stripe()).position();
      TestOperator operator = new TestOperator(stripe, stripe.active());
      while (position(id) < end) {
        Input answer = operator.ask(Request.copyLog(id, archive.follower(), position(id), end));
        Piece piece = Piece.read(answer, position(id));
        assertThat(piece.isGone()).as("the log is gone").isFalse();
        assertThat(archive.append(id, piece.blocks())).isTrue();
      }
    }
  }

  private long position(long id) {
    return archive.end(id).orElseThrow().position();
  }

  private List<Reach> askActives(long stamp) {
    List<Reach> answers = new ArrayList<>();
    for (TestStripe stripe : heap.stripes) {
      Optional.ofNullable(beforeAnswers.poll()).ifPresent(Runnable::run);
      answers.add(
          new TestOperator(stripe, stripe.active()).ask(Request.reach(stamp, Progress.NONE)));
    }
    return answers;
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
