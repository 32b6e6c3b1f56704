package io.oneheap.stripe.core;

import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Ref;
import io.oneheap.protocol.Want;
import io.oneheap.stripe.copies.Neighbours;
import io.oneheap.stripe.copies.Pages;
import io.oneheap.stripe.member.NodeStream;
import io.oneheap.stripe.member.Outboxes;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CopiesTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode writer = stripe.node();
  private final TestNode reader = stripe.node();

  @Test
  void aReaderIsInvalidatedOnceAndNotBeforeTheNextTick() {
    writer.save(edits().create(1, 0));
    reader.fetch(id(1), NO_COPY);
    reader.hears("copy #1 [0]");

    writer.save(edits().set(id(1), 1));
    writer.save(edits().set(id(1), 2));
    reader.hearsNothing();
    stripe.pass(5);
    reader.hears("invalidate #1");
    writer.hearsNothing();
  }

  @Test
  void theCreatorOfAnObjectFollowsItAndItsOwnBatchesDoNotEndThat() {
    writer.save(edits().create(1, 0));
    writer.save(edits().set(id(1), 1));
    reader.save(edits().set(id(1), 2));
    stripe.pass(5);
    writer.hears("invalidate #1");
  }

  @Test
  void aCurrentVersionIsConfirmedAndFollowed() {
    writer.save(edits().create(1, 0));
    reader.fetch(id(1), writer.highestStamp);
    writer.save(edits().set(id(1), 1));
    stripe.pass(5);
    reader.hears("unchanged #1", "invalidate #1");
  }

  @Test
  void aGrantBringsOnlyWhatIsNotFollowed() {
    writer.save(edits().create(1, "a").create(2, "b"));
    reader.fetch(id(1), NO_COPY);
    reader.acquire(1, READ, new Want(id(1), NO_COPY), new Want(id(2), NO_COPY));
    reader.hears("copy #1 [a]", "copy #2 [b]", "grant #1 READ");
  }

  @Test
  void aDropIsAnsweredWithOneInvalidationOfEachCopyThatWasFollowed() {
    writer.save(edits().create(1, 0));
    writer.say(s -> s.drop(new long[] {id(1), id(2)}));
    reader.save(edits().set(id(1), 1));
    stripe.pass(5);
    writer.hears("invalidate #1");
  }

  @Test
  void aNewConnectionFollowsNothing() {
    writer.save(edits().create(1, 0));
    writer.checkIn(s -> {});
    reader.save(edits().set(id(1), 1));
    stripe.pass(5);
    writer.hears("welcome 1");
  }

  @Test
  void aColdSessionBehindABucketArrivesInOneFrameWithoutItsMap() {
    Edits session = edits().create(99, "the map").set(bucket(1), ref(99), "key", ref(1));
    session.create(1, IntStream.rangeClosed(2, 13).mapToObj(Edits::ref).toArray());
    IntStream.rangeClosed(2, 13).forEach(part -> session.create(part, ref(1), "x".repeat(850)));
    writer.save(session);

    int framesBefore = reader.frames;
    reader.say(s -> s.acquire(bucket(1), READ, List.of(new Want(bucket(1), NO_COPY))));
    List<String> heard = reader.heard();
    assertThat(reader.frames).isEqualTo(framesBefore + 1);
    assertThat(heard).hasSize(15).doesNotHaveDuplicates().noneMatch(l -> l.startsWith("copy #99"));
    assertThat(heard.get(13)).startsWith("copy bucket1");
    assertThat(heard.get(14)).isEqualTo("grant bucket1 READ");
  }

  @Test
  void neighboursLeaveOutWhatIsLargeAbsentOrFollowed() {
    String large = "x".repeat(Neighbours.MAX_OBJECT_BYTES);
    String padding = "x".repeat(200);
    writer.save(
        edits()
            .create(1, ref(2), ref(3), ref(4), ref(5), padding)
            .create(2, large)
            .create(4, "followed")
            .create(5, "new"));
    reader.fetch(id(4), NO_COPY);
    reader.fetch(id(1), NO_COPY);
    reader.hears("copy #4 [followed]", "copy #5 [new]", "copy #1");
  }

  @Test
  void neighboursAreBoundedInNumberAndInBytes() {
    Edits chains = edits();
    IntStream.range(1, 199).forEach(link -> chains.create(link, ref(link + 1)));
    IntStream.range(200, 300)
        .forEach(link -> chains.create(link, ref(link + 1), "x".repeat(8_000)));
    writer.save(chains);

    reader.fetch(id(1), NO_COPY);
    assertThat(reader.heard()).hasSize(Neighbours.MAX_OBJECTS + 1);
    reader.fetch(id(200), NO_COPY);
    assertThat(reader.heard()).hasSize(Neighbours.MAX_BYTES / 8_000 + 1);
  }

  @Test
  void fewNeighboursComeFromOtherPartitions() {
    Edits chain = edits().create(1, new Ref(Ids.of(2, 1)));
    IntStream.range(2, 99)
        .forEach(link -> chain.createWithId(Ids.of(link, 1), new Ref(Ids.of(link + 1, 1))));
    writer.save(chain);

    reader.fetch(id(1), NO_COPY);
    assertThat(reader.heard()).hasSize(Neighbours.MAX_UNRELATED + 1);
  }

  @Test
  void aScanPagesThroughAMapAndCopiesWhatIsNotFollowed() {
    Edits entries = edits();
    IntStream.rangeClosed(1, 3).forEach(k -> entries.set(bucket(k), ref(9), k, "x".repeat(200)));
    writer.save(entries);
    reader.fetch(bucket(1), NO_COPY);

    reader.say(s -> s.scan(1, id(9), 0, 0));
    reader.say(s -> s.scan(2, id(9), 0, 2));
    reader.say(s -> s.scan(3, id(9), bucket(2), 1));
    reader.hears(
        "copy bucket1",
        "page [] of 3, more",
        "copy bucket2",
        "page [bucket1, bucket2] of 3, more",
        "copy bucket3",
        "page [bucket3] of 3");
  }

  @Test
  void aPageOfLargeBucketsIsCutShort() {
    String large = "x".repeat(Pages.PAGE_BYTES);
    writer.save(edits().set(bucket(1), ref(9), 1, large).set(bucket(2), ref(9), 2, large));
    reader.say(s -> s.scan(1, id(9), 0, 100));
    reader.hears("copy bucket1", "page [bucket1] of 2, more");
  }

  @Test
  void aNodeThatAsksForMoreThanTheBoundIsServedAsItReadsAndStillRenews() {
    writer.save(edits().create(1, "x".repeat(1 << 20)));
    int copies = (int) (2 * Outboxes.MAX_QUEUED_BYTES >> 20);
    reader.pipe.farEnd.hold(true);
    for (int i = 0; i < copies; i++) {
      reader.fetch(id(1), NO_COPY);
    }
    reader.acquire(2, WRITE);
    writer.acquire(2, WRITE);
    reader.say(s -> s.renew(7));
    assertThat(reader.pipe.farEnd.queuedBytes()).isLessThan(Outboxes.ROOM_BYTES + (2 << 20));

    reader.pipe.farEnd.hold(false);
    stripe.settle();
    assertThat(reader.renewals).containsExactly(7L);
    assertThat(reader.heard()).hasSize(copies + 2).endsWith("grant #2 WRITE", "recall #2 NONE");
  }

  @Test
  void aNodeThatAsksAndNeverReadsIsDisconnectedAndDelaysNobody() {
    writer.save(edits().create(1, "x".repeat(1 << 20)));
    reader.pipe.farEnd.hold(true);
    List<Want> wants = Stream.generate(() -> new Want(id(1), NO_COPY)).limit(4096).toList();
    for (int i = 0; i < NodeStream.MAX_BACKLOG / wants.size() + 2; i++) {
      reader.say(s -> s.fetch(wants));
    }
    assertThat(reader.pipe.isClosed()).isTrue();
    writer.save(edits().set(id(1), "on"));
  }
}
