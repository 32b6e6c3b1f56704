package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Want;
import io.oneheap.replication.base.ReplicaSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Readers of the past hold up nobody else, however many they are and however far back they read.
 */
class PastWorkTest {
  private final TestStripe stripe = new TestStripe(1, 60 << 20, ReplicaSettings.DEFAULTS);
  private final TestNode writer = stripe.node();
  private final TestNode reader = stripe.node();

  @Test
  void aReadOfAHotObjectLetsLaterRequestsPass() {
    writer.save(edits().create(1, 0).create(2, "other"));
    long moment = writer.through;
    count(2_000);

    reader.say(
        s -> {
          s.fetchAt(1, moment, new long[] {id(1)});
          s.fetch(List.of(new Want(id(2), Want.NO_COPY)));
        });
    reader.hears("copy #2 [other]", "at 1:", "copy #1 [0]");
  }

  @Test
  void aScanOfABusyMapLetsLaterRequestsPass_andEndsWithoutATick() {
    writer.save(edits().create(2, "other").set(bucket(1), ref(9), 1, "a"));
    long moment = writer.through;
    Edits fill = edits();
    for (int key = 10; key < 50_010; key++) {
      fill.set(bucket(key), ref(9), key, key);
    }
    writer.save(fill);

    reader.say(
        s -> {
          s.scanAt(1, moment, 1, id(9), 0, 0);
          s.fetch(List.of(new Want(id(2), Want.NO_COPY)));
        });
    reader.hears("copy #2 [other]", "page [] of 1, more");
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 40_000})
  void aSnapshotCountsAMapInSlices_whileItChanges(int entries) {
    Edits fill = edits().create(1, "x".repeat(16 << 20));
    Edits thin = edits().empty(id(1)); // It replaces more than the past has room for.
    for (int key = 10; key < 10 + entries; key++) {
      fill.set(bucket(key), ref(9), key, key);
    }
    for (int key = 10; key < 10 + entries; key += entries / 2_000) {
      thin.empty(bucket(key));
    }
    writer.save(fill);
    reader.say(s -> s.openMoment(1));
    reader.hears("opened 1");
    long moment = reader.through;
    writer.save(thin);

    reader.say(
        s -> {
          s.scanAt(1, moment, 1, id(9), 0, 0);
          Edits more = edits().set(bucket(5), ref(9), 5, "first");
          more.set(bucket(10), ref(9), 10, "back").set(bucket(90_000), ref(9), 0, "last");
          s.batch(++reader.lastBatch, 0, Premises.NONE, more.build());
        });
    reader.hears("saved 1", "page [] of " + entries + ", more");
  }

  /** Reading a change makes garbage, so that counts the work without timing it. */
  @Test
  void callersOfOneObjectShareTheWayBack() {
    writer.save(edits().create(1, 0));
    List<Long> moments = new ArrayList<>();
    List<String> answers = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      moments.add(writer.through);
      answers.add("copy #1 [" + i + "]");
      writer.save(edits().set(id(1), i + 1));
    }
    count(5_000);

    long alone = JavaHeapTest.bytesAllocatedBy(() -> fetchAt(moments.subList(0, 1)));
    reader.heard();
    long together = JavaHeapTest.bytesAllocatedBy(() -> fetchAt(moments));
    assertThat(reader.heard()).containsAll(answers);
    assertThat(together).isLessThan(30 * alone);
  }

  @Test
  void aLongReadFindsItsMomentLostIfThePastHasMovedOn() {
    writer.save(edits().create(1, 0).create(2, "x".repeat(16 << 20)));
    long moment = writer.through;
    count(2_000);
    writer.save(edits().empty(id(2)));

    fetchAt(List.of(moment));
    reader.hears("lost 1");
  }

  @Test
  void shortSnapshotsLeaveALongOneItsVersions() {
    writer.save(edits().create(1, "at first").create(2, "x".repeat(1 << 20)));
    reader.say(s -> s.openMoment(1));
    long report = reader.through;
    for (int i = 0; i < 200; i++) {
      reader.say(s -> s.openMoment(2));
      writer.save(edits().set(id(1), i).set(id(2), String.valueOf(i % 10).repeat(1 << 20)));
      reader.say(s -> s.closeMoment(2));
    }
    reader.heard();

    fetchAt(List.of(report));
    reader.hears("at 1:", "copy #1 [at first]");
  }

  @Test
  void aSnapshotCostsNoMoreBesideThousands() {
    long few = JavaHeapTest.bytesAllocatedBy(this::takeSnapshots);
    reader.say(s -> LongStream.range(1_000, 21_000).forEach(s::openMoment));
    reader.heard();

    assertThat(JavaHeapTest.bytesAllocatedBy(this::takeSnapshots)).isLessThan(3 * few);
  }

  private void takeSnapshots() {
    reader.say(s -> LongStream.range(1, 500).forEach(s::openMoment));
    reader.say(s -> LongStream.range(1, 500).forEach(s::closeMoment));
  }

  private void count(int times) {
    for (int i = 0; i < times; i++) {
      writer.save(edits().set(id(1), -i));
    }
  }

  private void fetchAt(List<Long> moments) {
    reader.say(s -> moments.forEach(stamp -> s.fetchAt(1, stamp, new long[] {id(1)})));
  }
}
