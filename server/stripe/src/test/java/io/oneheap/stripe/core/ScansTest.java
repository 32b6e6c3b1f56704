package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;

import org.junit.jupiter.api.Test;

/** Until a record is saved after a request, an active cannot know that it has not been replaced. */
class ScansTest {
  private static final int MAP = 1;

  private final TestStripe stripe = new TestStripe(3);
  private final TestNode writer = stripe.node();
  private final TestNode reader = stripe.node();

  ScansTest() {
    writer.save(edits().create(MAP).set(bucket(2), ref(MAP), "key", "value"));
    stripe.holdDisks();
  }

  @Test
  void aSizeWaitsForAMirrorsWord() {
    reader.say(s -> s.scan(1, id(MAP), 0, 0));
    reader.hearsNothing();

    stripe.releaseDisks();

    reader.hears("page [] of 1, more");
  }

  @Test
  void aScanWhoseConnectionEndsMeanwhileFollowsNoCopy() {
    reader.say(s -> s.scan(1, id(MAP), 0, 10));
    reader.hangUp();
    stripe.releaseDisks();

    writer.save(edits().empty(bucket(2)));

    reader.hearsNothing();
  }
}
