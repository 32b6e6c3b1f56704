package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Want;
import io.oneheap.replication.base.ReplicaSettings;
import org.junit.jupiter.api.Test;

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
  void theOldestMomentIsLostWhenTooMuchHasChanged() {
    writer.save(edits().create(1, "a"));
    long oldest = open();
    for (int i = 0; i < 10; i++) {
      writer.save(edits().set(id(1), String.valueOf(i).repeat(PAST_BYTES / 8)));
    }
    long recent = open();
    writer.save(edits().set(id(1), "z"));

    fetchAt(oldest);
    reader.hears("lost 1");
    fetchAt(recent);
    reader.hears("at 1:", "copy #1");
  }

  private long open() {
    reader.say(s -> s.openMoment(1));
    reader.hears("opened 1");
    return reader.through;
  }

  private void fetchAt(long stamp) {
    reader.say(s -> s.fetchAt(1, stamp, new long[] {id(1)}));
  }
}
