package io.oneheap.cli;

import io.oneheap.admin.client.Aside;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Reply.Reach;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.replication.archive.Archive;
import io.oneheap.replication.archive.ArchiveException;
import io.oneheap.replication.archive.ArchiveWriter;
import io.oneheap.replication.archive.Moment;
import io.oneheap.replication.archive.MomentFinder;
import io.oneheap.replication.archive.MomentFinder.Rounds;
import io.oneheap.replication.backup.LogExport.Piece;
import io.oneheap.replication.block.Point;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an archive up with a running heap: it finds a moment, copies the logs that far, and adds
 * the moment. After a server's failure, which is a {@link ClusterException}, it asks the heap for
 * its stripes again and goes on. An {@link IOException} is the archive's, and ends it.
 */
final class Follower {
  private static final Duration MOMENT_EVERY = Duration.ofMillis(200);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final Duration LEAST_PATIENCE = Duration.ofMillis(500);
  private static final Duration LONGEST_RETRY_PAUSE = Duration.ofMillis(500);

  /** With a new archive, a heap that has not answered for this long is taken for a mistake. */
  private static final Duration FIRST_ANSWER_LIMIT = Duration.ofSeconds(5);

  /** One that has answered may be in a failover, or on a slow machine, and gets longer. */
  private static final Duration FIRST_MOMENT_LIMIT = Duration.ofMinutes(1);

  /** Hears how the follower fares. */
  interface Listener {
    void added(Moment moment);

    void interrupted(String why);

    void remark(String line);
  }

  private final ArchiveWriter archive;
  private final Listener listener;
  private final RunningHeap heap;
  private final SnapshotCopies snapshots;
  private final List<StripeFeed> feeds = new ArrayList<>();

  /** By id, how far each stripe had got where the copy of its log ends, or soon will. */
  private final Map<Long, Progress> copied = new HashMap<>();

  private long progressNanos = System.nanoTime();
  private int connections;
  private boolean hasHeapAnswered;

  /** The archive's lack of room, until the copy has begun again. */
  private ArchiveException.@Nullable Full full;

  /** Whether there has been a move or a new moment since it last began. */
  private boolean mayFitAgain;

  Follower(ArchiveWriter archive, RunningHeap heap, Listener listener) {
    this.archive = archive;
    this.heap = heap;
    this.listener = listener;
    this.snapshots = new SnapshotCopies(archive, heap, listener::remark);
    archive
        .latest()
        .ifPresent(last -> last.stripes().forEach(one -> copied.put(one.id(), one.progress())));
  }

  /** Returns only by throwing. */
  void run() throws IOException {
    for (String damage : archive.damage()) {
      listener.remark("Warning: " + damage + " Some older times cannot be restored.");
    }
    CompletableFuture<Boolean> check = Aside.run(this::checkLatestMoment);
    MomentFinder finder = null;
    while (true) {
      if (check.isDone()) {
        SnapshotCopies.result(check);
      }
      try {
        finder = finder == null ? connect() : finder;
        if (full != null) {
          awaitRoom(full);
        }
        addMoment(finder);
      } catch (ArchiveException.Full e) {
        full = e;
        finder = null;
      } catch (ClusterException e) {
        Duration limit = hasHeapAnswered ? FIRST_MOMENT_LIMIT : FIRST_ANSWER_LIMIT;
        if (copied.isEmpty() && sinceProgress().compareTo(limit) > 0) {
          throw e;
        }
        listener.interrupted(String.valueOf(e.getMessage()));
        finder = null;
        Await.sleep(Collections.min(List.of(patience().dividedBy(5), LONGEST_RETRY_PAUSE)));
      }
    }
  }

  /** During a move two stripes hold the same data, so snapshots are smaller once it has ended. */
  private void awaitRoom(ArchiveException.Full lack) throws IOException {
    while (askAll(feeds, StripeFeed::holdings).stream().anyMatch(one -> !one.delay().isEmpty())) {
      mayFitAgain = true;
      listener.interrupted(
          "A move does not fit within --max-size, so there is no new moment until it ends.");
      Await.sleep(MOMENT_EVERY);
    }
    if (!mayFitAgain) {
      throw lack;
    }
    snapshots.awaitAll();
  }

  /** New moments rest on the same files, so they would be no good if those are damaged. */
  private boolean checkLatestMoment() {
    if (archive.latest().isEmpty()) {
      return true;
    }
    try (Archive files = Archive.open(archive.path())) {
      for (Moment.Stripe stripe : files.latest().stripes()) {
        files.read(stripe, chunk -> {}, block -> {}, bytes -> {});
      }
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(
          new ArchiveException(e.getMessage() + " Follow the heap into a new directory."));
    }
  }

  private MomentFinder connect() throws IOException {
    for (StripeFeed feed : feeds) {
      feed.close();
    }
    feeds.clear();
    // A new JVM's first handshakes are slow.
    RunningHeap surveyed = connections == 0 ? heap.survey() : heap.survey(patience());
    hasHeapAnswered |= !surveyed.servers(0).isEmpty();
    List<Server> actives = surveyed.actives();
    long id = actives.get(0).status().heap();
    long archived = archive.latest().map(Moment::heap).orElse(id);
    if (archived != id) {
      throw new ArchiveException(
          "%s is the archive of another heap: of %016x, not of %016x. Name a new directory."
              .formatted(archive.path(), archived, id));
    }
    Topology topology = actives.get(0).status().topology();
    heap.alsoAsk(topology.servers(0));
    List<Long> positions = actives.stream().map(one -> one.status().log().savedPosition()).toList();
    // In turn, since the last may be at fault.
    List<Server> sources = heap.sources(actives, positions, connections);
    for (int i = 0; i < actives.size(); i++) {
      feeds.add(
          new StripeFeed(heap, actives.get(i), sources.get(i), archive.follower(), this::patience));
    }
    connections++;
    return new MomentFinder(stamp -> askActives(stamp, topology), InstantSource.system());
  }

  private List<Reach> askActives(long stamp, Topology topology) {
    List<Reach> answers =
        askAll(feeds, feed -> feed.reach(stamp, copied.getOrDefault(feed.id, Progress.NONE)));
    StripeList now = answers.get(0).status().stripes();
    if (!now.topology().equals(topology) || !now.ids().equals(stripeIds())) {
      throw new ClusterException("The heap's servers have changed.");
    } else if (answers.stream().anyMatch(answer -> answer.status().lacksData())) {
      throw new ClusterException("A stripe " + ServerStatus.LACKS_DATA);
    }
    return answers;
  }

  private void addMoment(MomentFinder finder) throws IOException {
    long begunNanos = System.nanoTime();
    Rounds rounds = finder.find().orElse(null);
    if (rounds == null) {
      return;
    }
    Map<StripeFeed, Point> ends = new LinkedHashMap<>();
    for (int index = 0; index < feeds.size(); index++) {
      requireAllCopied(rounds.third().get(index));
      ends.put(feeds.get(index), rounds.end(index));
    }
    startLogs(ends);
    askAll(feeds, feed -> feed.keepLog(position(feed)));
    copyLogs(ends);
    progressNanos = System.nanoTime();
    if (archive.add(rounds)) {
      mayFitAgain = true;
      listener.added(archive.latest().orElseThrow());
    }
    snapshots.advance(stripeIds());
    LockSupport.parkNanos(begunNanos + MOMENT_EVERY.toNanos() - System.nanoTime());
  }

  /** To go on would in time push out of the archive what the heap has lost. */
  private void requireAllCopied(Reach stripe) throws ArchiveException {
    long id = stripe.status().heap();
    if (!stripe.includesCopied()
        || stripe.position() < archive.end(id).orElse(Point.ORIGIN).position()) {
      throw new ArchiveException(
          ("Stripe %s lacks data that %s has, so it runs on older directories. Restore the heap"
                  + " from that archive, or follow it into a new directory.")
              .formatted(stripe.status().stripe(), archive.path()));
    }
    copied.put(id, stripe.progress());
  }

  /** Begins the log of each new stripe, and skips what the archive has no room for. */
  private void startLogs(Map<StripeFeed, Point> ends) throws IOException {
    long dueBytes = 0;
    for (Map.Entry<StripeFeed, Point> end : ends.entrySet()) {
      if (archive.end(end.getKey().id).isEmpty()) {
        archive.startAt(end.getKey().id, end.getValue());
      }
      dueBytes += end.getValue().position() - position(end.getKey());
    }
    boolean fits =
        snapshots.areUnderWay()
            ? archive.hasRoomBesideSnapshots(dueBytes)
            : archive.hasRoomForLog(dueBytes);
    if (!fits || full != null) {
      mayFitAgain &= full == null;
      full = null;
      listener.interrupted("The log does not fit within --max-size, so the heap is copied again.");
      for (Map.Entry<StripeFeed, Point> end : ends.entrySet()) {
        archive.startAt(end.getKey().id, end.getValue());
      }
    }
  }

  private void copyLogs(Map<StripeFeed, Point> ends) throws IOException {
    Function<StripeFeed, Point> end = feed -> Objects.requireNonNull(ends.get(feed));
    List<StripeFeed> behind = new ArrayList<>(feeds);
    long deadlineNanos = System.nanoTime() + patience().toNanos();
    long checkNanos = deadlineNanos;
    while (true) {
      behind.removeIf(feed -> position(feed) >= end.apply(feed).position());
      if (behind.isEmpty()) {
        return;
      }
      List<Piece> pieces =
          askAll(behind, feed -> feed.log(position(feed), end.apply(feed).position()));
      for (int i = 0; i < pieces.size(); i++) {
        take(behind.get(i), pieces.get(i), end.apply(behind.get(i)));
      }
      if (pieces.stream().anyMatch(piece -> piece.isGone() || !piece.blocks().isEmpty())) {
        deadlineNanos = System.nanoTime() + patience().toNanos();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw behind.get(0).stalled();
      } else {
        Await.sleep(POLL);
      }
      if (System.nanoTime() - checkNanos > 0) {
        behind.forEach(feed -> feed.requireSourceAt(end.apply(feed).position()));
        checkNanos = System.nanoTime() + patience().toNanos();
      }
    }
  }

  private void take(StripeFeed feed, Piece piece, Point end) throws IOException {
    if (piece.isGone() || !archive.append(feed.id, piece.blocks())) {
      listener.interrupted(
          "The servers no longer have all the log of stripe %s, so it is copied again."
              .formatted(StripeId.stripe(feed.id)));
      archive.startAt(feed.id, end);
    }
  }

  private List<Long> stripeIds() {
    return feeds.stream().map(feed -> feed.id).toList();
  }

  private long position(StripeFeed feed) {
    return archive.end(feed.id).orElseThrow().position();
  }

  private static <T> List<T> askAll(List<StripeFeed> some, Function<StripeFeed, Supplier<T>> ask) {
    List<Supplier<T>> sent = some.stream().map(ask).toList();
    return sent.stream().map(Supplier::get).toList();
  }

  /** It starts short, to leave a silent server soon, and grows until a slow link gets through. */
  private Duration patience() {
    Duration grown = Collections.max(List.of(LEAST_PATIENCE, sinceProgress().dividedBy(2)));
    return Collections.min(List.of(grown, OperatorLink.ORDER_LIMIT));
  }

  private Duration sinceProgress() {
    return Duration.ofNanos(System.nanoTime() - progressNanos);
  }
}
