package io.oneheap.server;

import static io.oneheap.server.Edits.bucket;
import static io.oneheap.server.Edits.edits;
import static io.oneheap.server.Edits.id;
import static io.oneheap.server.Edits.ref;

import org.junit.jupiter.api.Test;

class MomentsTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode writer = stripe.node();
  private final TestNode reader = stripe.node();

  @Test
  void eachMomentKeepsItsOwnVersionUntilItIsClosed() {
    writer.save(edits().create(1, "a"));
    open(1);
    writer.save(edits().set(id(1), "b"));
    writer.save(edits().set(id(1), "c"));
    open(2);
    writer.save(edits().set(id(1), "d"));

    fetchAt(1);
    reader.hears("at 1:", "copy #1 [a]");
    reader.say(s -> s.closeMoment(1));
    fetchAt(1);
    reader.hears("lost 1");
    fetchAt(2);
    reader.hears("at 2:", "copy #1 [c]");
  }

  @Test
  void aScanFindsEntriesThatWereRemovedSinceAndCountsNoneThatWereAdded() {
    writer.save(edits().set(bucket(1), ref(9), 1, "a").set(bucket(3), ref(9), 3, "c"));
    open(1);
    writer.save(edits().empty(bucket(1)).set(bucket(4), ref(9), 4, "d"));
    writer.save(edits().set(bucket(5), ref(9), 5, "e").set(bucket(2), ref(8), 2, "other map"));

    reader.say(s -> s.scanAt(1, 1, id(9), 0, 0));
    reader.say(s -> s.scanAt(1, 2, id(9), 0, 2));
    reader.hears("page [] of 2, more", "page [bucket1, bucket3] of 0, more");
  }

  @Test
  void theOldestMomentIsLostWhenTooMuchHasChanged() {
    String large = "x".repeat(16 << 20);
    writer.publish(edits().create(1, large));
    stripe.pass(1_000);
    writer.hears("saved 1");
    int moments = (int) (Moments.MAX_BYTES / large.length());
    for (int moment = 1; moment <= moments; moment++) {
      open(moment);
      writer.save(edits().prepend(1, 1));
    }
    fetchAt(1);
    reader.hears("lost 1");
    fetchAt(2);
    reader.hears("at 2:", "copy #1");
  }

  private void open(long moment) {
    reader.say(s -> s.openMoment(moment));
    reader.hears("opened " + moment);
  }

  private void fetchAt(long moment) {
    reader.say(s -> s.fetchAt(moment, new long[] {id(1)}));
  }
}
