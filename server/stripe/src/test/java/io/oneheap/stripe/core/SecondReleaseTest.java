package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.id;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/**
 * Opens a directory of data format 2, which 54028c1 wrote. Its snapshot has an answered call and an
 * expired node. Its log has more calls, and a batch that depends on a refused one. Those files must
 * never be written again by later code.
 */
class SecondReleaseTest {
  private static final long CALLER = 2;

  private final TestStripe stripe = EarlierRelease.open("second-release");
  private final TestNode holder = EarlierRelease.returning(stripe);
  private final TestNode caller = EarlierRelease.returning(stripe);
  private final TestNode expired = EarlierRelease.returning(stripe);

  SecondReleaseTest() throws IOException {}

  @Test
  void everyObjectIsAsItWas() {
    TestNode reader = stripe.node();
    for (int serial = 1; serial <= 3; serial++) {
      reader.fetch(id(serial), 0);
    }
    reader.hears("copy #1 [2]", "copy #2 [in the snapshot]", "copy #3 [in the log]");
  }

  @Test
  void everyNodeLearnsWhatBecameOfItsBatches() {
    holder.checkIn(s -> {});
    holder.hears(
        "refused 20 DEPENDS_ON_REFUSED",
        "refused 21 COLLECTED",
        "refused 22 DEPENDS_ON_REFUSED",
        "welcome 23");
    expired.checkIn(s -> {});
    expired.hears("expired 1");
  }

  @Test
  void everyCallKeepsItsAnswer() {
    caller.checkIn(s -> {});
    caller.heard();
    caller.say(s -> s.decline(CALLER, 1));
    caller.say(s -> s.decline(CALLER, 2));
    caller.say(s -> s.decline(CALLER, 3));
    caller.hears("answered 1 first", "answered 2 second", "declined 3");
  }
}
