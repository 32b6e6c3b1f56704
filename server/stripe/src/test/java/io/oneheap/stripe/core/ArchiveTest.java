package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.BucketLayout;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.operator.Request;
import io.oneheap.replication.archive.Archive;
import io.oneheap.replication.archive.Moment;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.backup.LostTokens;
import io.oneheap.stripe.backup.Replay;
import io.oneheap.stripe.backup.Restriping;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup that follows two stripes: its moments, its bound and its files. */
class ArchiveTest {
  private static final Runnable NOTHING = () -> {};
  private static final String LONG_TEXT = "x".repeat(1000);

  private final TestHeap heap =
      new TestHeap(
          2,
          1,
          1 << 24,
          ReplicaSettings.DEFAULTS.withSnapshotAfterBytes(1 << 16),
          new GarbageSettings(4096, 2_000_000_000L, 0, 0, 0));
  private final TestNode first = heap.stripe(0).node();
  private final TestNode second = heap.stripe(1).node();

  @TempDir Path directory;
  @TempDir Path scratch;
  private TestFollower follower;

  @BeforeEach
  void follow() throws IOException {
    save(0, "old");
    save(1, "old");
    follower = new TestFollower(heap, directory, 0);
    follower.add();
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
  }

  @Test
  void aMomentNeverHasAWriteWithoutAnEarlierOneOnAnotherStripe() throws IOException {
    for (int answer = 0; answer < 6; answer++) {
      String text = "before answer " + answer;
      Runnable[] events = Collections.nCopies(answer + 1, NOTHING).toArray(Runnable[]::new);
      events[answer] =
          () -> {
            save(0, text);
            save(1, text);
          };
      List<Object> values = values(follower.add(events));

      assertThat(values.get(0)).isEqualTo(values.get(1));
      assertThat(values(follower.add())).containsOnly(text);
    }
  }

  @Test
  void aBatchOverBothStripesIsInAMomentExactlyIfBothVotesAre() throws IOException {
    heap.holdLinks(true);
    TestAttempt batch = new TestAttempt(first, second).prepare(0, change(0, "new"));
    second.say(to -> to.seen(batch.stamp));
    Runnable finish = () -> batch.prepare(1, change(1, "new")).decide(batch.stamp);

    assertThat(values(follower.add(NOTHING, NOTHING, finish))).containsOnly("old");
    assertThat(values(follower.add())).containsOnly("new");
  }

  @Test
  void aCommitThatOneStripeForgetsBeforeItsCutIsWhole() throws IOException {
    heap.holdLinks(true);
    TestAttempt batch =
        new TestAttempt(first, second).prepare(0, change(0, "new")).prepare(1, change(1, "new"));
    batch.decide(batch.stamp);
    Runnable decideLateAndForget =
        () -> {
          second.say(to -> to.seen(batch.stamp));
          save(3, "after the cut");
          batch.tell(1, batch.stamp);
          first.say(to -> to.done(first.lastBatch, first.lastBatch));
        };

    Moment moment = follower.add(NOTHING, NOTHING, decideLateAndForget);

    assertThat(heap.stripe(0).active().core.vitals().parts().commitsKept()).isZero();
    assertThat(values(moment)).containsOnly("new");
  }

  @Test
  void noMomentLiesNearAVerdictOnGarbage() {
    first.save(edits().create((int) Ids.WELL_KNOWN_SERIALS, "garbage"));
    Runnable collect =
        () -> heap.await(() -> heap.stripe(0).status().counters().freedObjects() > 0);

    assertThat(follower.find(NOTHING, NOTHING, collect)).isEmpty();
    assertThat(follower.find()).isPresent();
  }

  @Test
  void aRestoredHeapSkipsTheIdsThatMayHaveBeenGivenOutSince() throws IOException {
    ObjectStore store = restore(follower.add());

    for (int stripe = 0; stripe < 2; stripe++) {
      assertThat((Long) slot(store, Ids.bucket(Ids.counter(stripe)), BucketLayout.VALUE))
          .isBetween(Ids.firstSerial(stripe) + (1L << 36), Ids.firstSerial(stripe + 1));
    }
  }

  @Test
  void aServerKeepsItsLogForAFollowerThroughItsSnapshots() throws IOException {
    for (int round = 0; round < 5; round++) {
      write(100);
      heap.stripe(0).pass(200);
    }
    save(0, "last");

    assertThat(values(follower.add())).containsExactly("last", "old");
  }

  @Test
  void aStripeStampsNothingMoreUpToAMomentEvenAfterAFailover() {
    long stamp = first.highestStamp + 1_000_000;
    new TestOperator(heap.stripe(0), heap.stripe(0).active())
        .ask(Request.reach(stamp, Progress.NONE));
    heap.stripe(0).failOver();
    heap.stripe(0).pass(3000); // It first waits to hear from the other stripe.

    TestNode later = heap.stripe(0).node();
    later.save(change(0, "new"));

    assertThat(later.highestStamp).isGreaterThan(stamp);
  }

  @Test
  void anActiveSaysIfItLacksWhatWasCopied() {
    TestOperator operator = new TestOperator(heap.stripe(0), heap.stripe(0).active());
    Progress now = operator.ask(Request.reach(0, Progress.NONE)).progress();
    Progress further = new Progress(now.era(), now.stamp() + 1);

    assertThat(operator.ask(Request.reach(0, now)).includesCopied()).isTrue();
    assertThat(operator.ask(Request.reach(0, further)).includesCopied()).isFalse();
  }

  @Test
  void aTimeGivesTheLastMomentUpToItUnlessThatIsFarOff() throws IOException {
    Moment earliest = follower.archive.latest().orElseThrow();
    heap.stripe(0).pass(500);
    save(0, "early");
    Moment early = follower.add();
    heap.stripe(0).pass(5000);
    save(0, "late");
    follower.startAfresh();
    Moment late = follower.add();

    try (Archive archive = Archive.open(directory)) {
      assertThat(archive.at(early.time().minusMillis(1))).isEqualTo(earliest);
      assertThat(values(archive.at(early.time()))).contains("early");
      assertThat(values(archive.at(late.time()))).contains("late");
      assertThatThrownBy(() -> archive.at(earliest.time().minusMillis(1)))
          .hasMessageContaining("earliest is " + earliest.time());
      assertThatThrownBy(() -> archive.at(late.time().minusMillis(1)))
          .hasMessageContaining(early.time() + " and " + late.time());
      assertThatThrownBy(() -> archive.at(late.time().plusMillis(1)))
          .hasMessageContaining("latest is " + late.time());
    }
    assertThat(verify()).hasSize(2);
  }

  @Test
  void theOldestMomentsMakeRoomButNotUnderARestore() throws IOException {
    long maxBytes = 100_000;
    restart(maxBytes);
    try (Archive beingRestored = Archive.open(directory)) {
      for (int round = 0; round < 60; round++) {
        write(5);
        follower.add();
        if (follower.archive.wantsSnapshots()) {
          follower.copySnapshots();
        }
        try (Archive now = Archive.open(directory)) {
          assertThat(now.bytes()).isLessThanOrEqualTo(maxBytes);
        }
      }
      Instant oldest = beingRestored.verify((done, total) -> {}).get(0).from();

      assertThat(verify()).singleElement().matches(span -> span.from().isAfter(oldest));
      assertThat(follower.archive.bytes()).isGreaterThan(maxBytes / 2);
    }
  }

  @Test
  void momentsAreFoundAndListedAfterTheClockWasAhead() throws IOException {
    follower.clockError = Duration.ofDays(1);
    follower.add();
    follower.clockError = Duration.ofMinutes(1);
    Moment corrected = follower.add();
    heap.stripe(0).pass(500);
    follower.add();

    try (Archive archive = Archive.open(directory)) {
      assertThat(archive.at(corrected.time().plusMillis(1))).isEqualTo(corrected);
    }
    assertThat(verify()).hasSize(3).noneMatch(span -> span.to().isBefore(span.from()));
  }

  @Test
  void aGapInTheLogLeavesTheBudgetAsItWas() throws IOException {
    var before = follower.archive.budget();

    for (Moment.Stripe stripe : follower.archive.latest().orElseThrow().stripes()) {
      follower.archive.startAt(stripe.id(), stripe.end());
    }

    assertThat(follower.archive.budget()).isEqualTo(before);
  }

  @Test
  void aBacklogDuringACopyMustLeaveRoomForAnotherCopy() throws IOException {
    restart(1_000_000);

    assertThat(follower.archive.hasRoomBesideSnapshots(300_000)).isTrue();
    assertThat(follower.archive.hasRoomBesideSnapshots(700_000)).isFalse();
  }

  @Test
  void aBoundThatIsTooSmallDropsNothing() throws IOException {
    follower.copySnapshots();
    follower.add();
    List<Archive.Span> before = verify();

    assertThatThrownBy(() -> restart(100)).hasMessageContaining("larger --max-size");

    restart(0);
    assertThat(verify()).isEqualTo(before);
  }

  @Test
  void whatAKilledFollowerLeftUnfinishedIsIgnoredAndThenDropped() throws IOException {
    List<Archive.Span> before = verify();
    save(0, "new");
    follower.copySnapshots();
    follower.copyLogs(follower.find().orElseThrow());
    for (Path file : files()) {
      if (file.getFileName().toString().matches("(log|chapter)-.*")) {
        Files.write(file, new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
      }
    }

    assertThat(verify()).isEqualTo(before);
    restart(0);
    assertThat(values(follower.add())).containsExactly("new", "old");
  }

  @Test
  void damageToAnyFileIsReported() throws IOException {
    save(0, "new");
    follower.add();

    assertThat(files()).hasSize(6);
    for (Path file : files()) {
      byte[] sound = Files.readAllBytes(file);
      byte[] changed = sound.clone();
      changed[changed.length - 5]++;
      for (byte[] bytes : List.of(changed, Arrays.copyOf(sound, sound.length / 2))) {
        Files.write(file, bytes);
        assertThatThrownBy(this::verify).hasMessageFindingMatch("damaged|cut off");
      }
      Files.delete(file);
      assertThatThrownBy(this::verify).hasMessageFindingMatch("missing|not an archive");
      Files.write(file, sound);
    }
    assertThat(verify()).hasSize(1);
  }

  @Test
  void anOlderChapterThatIsCutBetweenTwoMomentsIsReported() throws IOException {
    Path chapter = directory.resolve("chapter-%016x".formatted(1));
    int oneMoment = (int) Files.size(chapter);
    for (int later = 0; later < 2; later++) {
      save(0, "new " + later);
      follower.add();
      follower.copySnapshots();
      follower.add();
      restart(0);
    }
    assertThat(directory.resolve("chapter-%016x".formatted(3))).exists();
    assertThat(verify()).hasSize(1);

    Files.write(chapter, Arrays.copyOf(Files.readAllBytes(chapter), oneMoment));

    assertThatThrownBy(this::verify).hasMessageContaining(chapter.toString());
  }

  @Test
  void aHeadWithoutTheLengthsOfChaptersIsReadAndContinued() throws IOException {
    save(0, "new");
    follower.copySnapshots();
    follower.add();
    follower.close();
    Path head = directory.resolve("head");
    byte[] whole = Files.readAllBytes(head);
    Files.write(head, Arrays.copyOf(whole, whole.length - Long.BYTES - Integer.BYTES));
    assertThat(verify()).hasSize(1);

    follower = new TestFollower(heap, directory, 0);
    save(0, "newer");
    follower.copySnapshots();

    assertThat(values(follower.add())).containsExactly("newer", "old");
    assertThat(verify()).hasSize(1);
  }

  private void restart(long maxBytes) throws IOException {
    follower.close();
    follower = new TestFollower(heap, directory, maxBytes);
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> !file.endsWith("follower.lock")).toList();
    }
  }

  private List<Archive.Span> verify() throws IOException {
    try (Archive archive = Archive.open(directory)) {
      return archive.verify((done, total) -> {});
    }
  }

  private void write(int kilobytes) {
    IntStream.range(0, kilobytes).forEach(i -> save(0, LONG_TEXT + i));
  }

  private void save(int partition, String text) {
    TestNode node = partition % 2 == 0 ? first : second;
    node.say(to -> to.seen(Math.max(first.highestStamp, second.highestStamp))); // Its floor.
    node.save(change(partition, text));
  }

  private static Edits change(int partition, String text) {
    return edits().set(bucket(partition), text);
  }

  private static long bucket(int partition) {
    return Ids.bucket(Ids.of(1, partition));
  }

  /** Returns what one bucket of each stripe holds at a moment. */
  private List<Object> values(Moment moment) throws IOException {
    ObjectStore store = restore(moment);
    return List.of(slot(store, bucket(0), 0), slot(store, bucket(1), 0));
  }

  private static Object slot(ObjectStore store, long id, int slot) {
    Input body = store.read(id).body();
    Body.readWidth(body);
    Body.readLength(body);
    IntStream.range(0, slot).forEach(skipped -> Values.read(body));
    return Values.read(body);
  }

  private ObjectStore restore(Moment moment) throws IOException {
    Path file = Files.createTempFile(scratch, "backup", null);
    try (Archive archive = Archive.open(directory);
        FileChannel out = FileChannel.open(file, StandardOpenOption.WRITE)) {
      Replay.write(archive, moment, ByteBuffer::allocate, out, (done, total) -> {});
    }
    var state = new SavedState(new ObjectStore(ByteBuffer::allocate), id -> true, new Counters());
    Restriping.restore(
        file, (done, total) -> {}, Instant.EPOCH, LostTokens.UNKNOWN, List.of(state::restore));
    return state.store();
  }
}
