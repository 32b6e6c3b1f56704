package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * Opens a directory that the first release wrote: a snapshot, and a log with every kind of record.
 * Those files must never be written again by later code.
 */
class FirstReleaseTest {
  private static final int MAP = (int) Ids.WELL_KNOWN_SERIALS;

  private final TestStripe stripe = EarlierRelease.open("first-release");
  private final TestNode live = EarlierRelease.returning(stripe);
  private final TestNode leftBeforeTheSnapshot = EarlierRelease.returning(stripe);
  private final TestNode leftAfterIt = EarlierRelease.returning(stripe);

  FirstReleaseTest() throws IOException {}

  @Test
  void everyObjectIsAsItWas() {
    assertThat(stripe.status().contents().objects()).isEqualTo(6);
    TestNode reader = stripe.node();
    for (long id : new long[] {id(MAP + 1), id(2), id(MAP + 2)}) {
      reader.fetch(id, 0);
    }
    reader.say(s -> s.scan(1, id(MAP), 0, 10));
    reader.hears(
        "copy #262145 [still in the snapshot, 1, 2.5, true]",
        "copy #2 [in the log, 7]",
        "copy #262146 []",
        "copy bucket1 [" + Edits.ref(MAP) + ", key, value]",
        "copy bucket2 [" + Edits.ref(MAP) + ", other, " + Edits.ref(2) + "]",
        "page [bucket1, bucket2] of 2");
  }

  @Test
  void everyNodeLearnsWhatBecameOfItsBatchesAlsoAfterMoreIsWritten() {
    live.checkIn(s -> {});
    live.hears("refused 67 COLLECTED", "welcome 67");
    live.lastBatch = 67;
    live.save(edits().set(bucket(1), Edits.ref(MAP), "key", "newer"));
    assertThat(live.highestStamp).isGreaterThan(68);

    stripe.failOver();
    leftBeforeTheSnapshot.checkIn(s -> {});
    leftBeforeTheSnapshot.hears("expired 1");
    leftAfterIt.checkIn(s -> {});
    leftAfterIt.hears("expired 0");
    TestNode reader = stripe.node();
    reader.fetch(bucket(1), 0);
    reader.hears("copy bucket1 [" + Edits.ref(MAP) + ", key, newer]");
  }
}
