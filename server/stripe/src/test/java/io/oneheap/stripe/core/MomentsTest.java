package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Want;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.stripe.moments.OpenSnapshots;
import io.oneheap.stripe.settings.GarbageSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MomentsTest {
  private static final int PAST_BYTES = 2 << 20;

  private final TestStripe stripe = new TestStripe(3, 4L * PAST_BYTES, ReplicaSettings.DEFAULTS);
  private final TestNode writer = stripe.node();
  private final TestNode reader = stripe.node();

  @Test
  void eachMomentHasItsOwnVersionEvenAfterAFailover() {
    writer.save(edits().create(1, "a"));
    long first = open();
    writer.save(edits().set(id(1), "b"));
    writer.save(edits().set(id(1), "longer"));
    long second = open();
    writer.save(edits().set(id(1), "d"));
    stripe.failOver();
    reader.checkIn(s -> {});
    reader.heard();

    fetchAt(first);
    reader.hears("at 1:", "copy #1 [a]");
    fetchAt(second);
    reader.hears("at 1:", "copy #1 [longer]");
  }

  @Test
  void aFollowerLearnsTheStampOfEachInvalidation() {
    writer.save(edits().create(1, "a"));
    reader.fetch(id(1), Want.NO_COPY);
    assertThat(reader.through).isEqualTo(writer.through);

    writer.save(edits().set(id(1), "b"));
    stripe.pass(50);
    assertThat(reader.through).isEqualTo(writer.through);
  }

  @Test
  void aScanFindsEntriesThatWereRemovedSinceAndCountsNoneThatWereAdded() {
    writer.save(edits().set(bucket(1), ref(9), 1, "a").set(bucket(3), ref(9), 3, "c"));
    long moment = open();
    writer.save(edits().empty(bucket(1)).set(bucket(4), ref(9), 4, "d"));
    writer.save(edits().set(bucket(5), ref(9), 5, "e").set(bucket(2), ref(8), 2, "other map"));

    reader.say(s -> s.scanAt(1, moment, 1, id(9), 0, 0));
    reader.say(s -> s.scanAt(1, moment, 2, id(9), 0, 2));
    assertThat(reader.heard())
        .filteredOn(line -> line.startsWith("page"))
        .containsExactly("page [] of 2, more", "page [bucket1, bucket3] of 2, more");
  }

  @Test
  void eachSnapshotKeepsItsOwnVersionUntilItIsClosedHoweverOftenThatChanges() {
    writer.save(edits().create(1, "a"));
    long first = open(1);
    writer.save(edits().set(id(1), "b"));
    writer.save(edits().set(id(1), "c"));
    long second = open(2);
    overrunThePast();

    fetchAt(first);
    reader.hears("at 1:", "copy #1 [a]");
    reader.say(s -> s.closeMoment(1));
    fetchAt(first);
    reader.hears("lost 1");
    fetchAt(second);
    reader.hears("at 1:", "copy #1 [c]");
  }

  @Test
  void aSnapshotOfSeveralStripesKeepsTheVersionOfTheStampThatItIsGivenLater() {
    TestStripe first =
        new TestHeap(2, 1, 4L * PAST_BYTES, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS)
            .stripe(0);
    TestNode node = first.node();
    node.save(edits().create(1, "at the opening"));
    node.say(s -> s.openMoment(1));
    node.hears("opened 1");
    node.save(edits().set(id(1), "at the stamp"));
    long stamp = node.through;
    node.save(edits().set(id(1), "before it is told"));
    node.say(s -> s.fixMoment(1, stamp));
    for (int i = 0; i < 10; i++) {
      node.save(edits().set(id(1), String.valueOf(i).repeat(PAST_BYTES / 8)));
    }

    node.say(s -> s.fetchAt(1, stamp, new long[] {id(1)}));
    node.hears("at 1:", "copy #1 [at the stamp]");
    node.say(s -> s.closeMoment(1));
    node.say(s -> s.fetchAt(1, stamp, new long[] {id(1)}));
    node.hears("lost 1");
  }

  @Test
  void aSnapshotEndsWithItsConnection() {
    writer.save(edits().create(1, "a"));
    long moment = open();
    reader.checkIn(s -> {});
    overrunThePast();
    reader.heard();

    fetchAt(moment);
    reader.hears("lost 1");
  }

  @Test
  void aSnapshotScansAMapWhenThePastNoLongerReachesIt() {
    writer.save(edits().create(1, "a"));
    writer.save(edits().set(bucket(1), ref(9), 1, "a").set(bucket(3), ref(9), 3, "c"));
    long moment = open();
    writer.save(edits().empty(bucket(1)).set(bucket(4), ref(9), 4, "d"));
    writer.save(edits().set(bucket(5), ref(9), 5, "e").set(bucket(2), ref(8), 2, "other map"));
    overrunThePast();

    reader.say(s -> s.scanAt(1, moment, 1, id(9), 0, 0));
    reader.say(s -> s.scanAt(1, moment, 2, id(9), 0, 2));
    assertThat(reader.heard())
        .filteredOn(line -> line.startsWith("page"))
        .containsExactly("page [] of 2, more", "page [bucket1, bucket3] of 0, more");
  }

  @Test
  void theOldestSnapshotIsLostWhenTheOpenOnesNeedTooMuch() {
    TestStripe roomy = new TestStripe(1, 60 << 20, ReplicaSettings.DEFAULTS);
    TestNode node = roomy.node();
    String large = "x".repeat(16 << 20);
    node.publish(edits().create(1, large));
    roomy.pass(1_000);
    node.hears("saved 1");
    long[] stamps = new long[(int) (OpenSnapshots.MAX_BYTES / large.length())];
    for (int i = 0; i < stamps.length; i++) {
      long moment = i + 1;
      node.say(s -> s.openMoment(moment));
      node.hears("opened " + moment);
      stamps[i] = node.through;
      node.save(edits().prepend(1, 1));
    }
    node.save(edits().empty(id(1))); // It replaces more than the past has room for.

    node.say(s -> s.fetchAt(1, stamps[0], new long[] {id(1)}));
    node.hears("lost 1");
    node.say(s -> s.fetchAt(2, stamps[1], new long[] {id(1)}));
    node.hears("at 2:", "copy #1");
  }

  @Test
  void theOldestMomentIsLostWhenTooMuchHasChanged() {
    writer.save(edits().create(1, "a"));
    long oldest = writer.through;
    overrunThePast();
    long recent = writer.through;
    writer.save(edits().set(id(1), "z"));

    fetchAt(oldest);
    reader.hears("lost 1");
    fetchAt(recent);
    reader.hears("at 1:", "copy #1");
  }

  /** Reading a change makes garbage, so that counts the work without timing it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPageDoesNotReadEveryChangeSinceItsMoment(boolean isPastOverrun) {
    TestNode node = new TestStripe(1, 60 << 20, ReplicaSettings.DEFAULTS).node();
    Edits fill = edits().create(1, "x".repeat(16 << 20)).set(bucket(1), ref(8), 1, "stays");
    Edits purge = edits();
    for (int key = 10; key < 50_010; key++) {
      fill.set(bucket(key), ref(9), key, key);
      purge.empty(bucket(key));
    }
    node.save(fill);
    node.say(s -> s.openMoment(1));
    node.hears("opened 1");
    long moment = node.through;
    node.save(isPastOverrun ? purge.empty(id(1)) : purge);
    node.say(s -> s.scanAt(1, moment, 1, id(9), 0, 0));
    node.hears("page [] of 50000, more");
    node.save(edits().set(bucket(2), ref(9), 2, "new"));

    long bytes =
        JavaHeapTest.bytesAllocatedBy(
            () -> {
              node.say(s -> s.scanAt(1, moment, 2, id(9), bucket(20), 2));
              node.say(s -> s.scanAt(1, moment, 3, id(8), 0, 0));
              node.say(s -> s.scanAt(1, moment, 4, id(8), 0, 2));
            });

    assertThat(bytes).isLessThan(2 << 20);
    assertThat(node.heard())
        .filteredOn(line -> line.startsWith("page"))
        .containsExactly(
            "page [bucket21, bucket22] of " + (isPastOverrun ? 0 : 50_000) + ", more",
            "page [] of 1, more",
            "page [bucket1] of " + (isPastOverrun ? 0 : 1));
  }

  private void overrunThePast() {
    for (int i = 0; i < 10; i++) {
      writer.save(edits().set(id(1), String.valueOf(i).repeat(PAST_BYTES / 8)));
    }
  }

  private long open() {
    return open(1);
  }

  private long open(long moment) {
    reader.say(s -> s.openMoment(moment));
    reader.hears("opened " + moment);
    return reader.through;
  }

  private void fetchAt(long stamp) {
    reader.say(s -> s.fetchAt(1, stamp, new long[] {id(1)}));
  }
}
