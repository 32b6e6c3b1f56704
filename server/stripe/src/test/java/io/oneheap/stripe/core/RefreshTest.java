package io.oneheap.stripe.core;

import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.stripe.copies.PatchHistories;
import io.oneheap.stripe.copies.PatchHistory;
import io.oneheap.stripe.member.Outboxes;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How an outdated copy is brought up to date: by a patch, by a push, or whole. */
class RefreshTest {
  private static final String MEDIUM = "x".repeat(PatchHistories.LARGE_BYTES / 2);
  private static final String LARGE = "x".repeat(8 * PatchHistories.LARGE_BYTES);

  private final TestStripe stripe = new TestStripe(1);
  private final TestNode writer = stripe.node();
  private final TestNode reader = stripe.node();

  @Test
  void aLargeObjectIsPatchedFromAnyRecentVersion() {
    long first = share(LARGE);
    long second = change(1);
    change(2);
    change(3);

    reader.fetch(id(1), first);
    reader.fetch(id(1), second);
    reader.hears("invalidate #1", "patch #1 [0=1, 0=2, 0=3]", "patch #1 [0=2, 0=3]");
    change(4);
    stripe.pass(5);
    reader.hears("invalidate #1");
  }

  @Test
  void aVersionFromBeforeTheHistoryGetsTheWholeObject() {
    writer.save(edits().create(1, 0, LARGE));
    long first = writer.highestStamp;
    change(1); // It outdates nothing, so it is not recorded.
    reader.fetch(id(1), NO_COPY);
    change(2);

    reader.fetch(id(1), first);
    reader.hears("copy #1", "invalidate #1", "copy #1");
  }

  @Test
  void aHistoryForgetsItsOlderHalfRatherThanRivalItsObject() {
    long first = share(LARGE);
    IntStream.range(0, LARGE.length() / 8).forEach(this::change);
    long recent = change(-1);
    change(-2);

    reader.fetch(id(1), first);
    reader.fetch(id(1), recent);
    reader.hears("invalidate #1", "copy #1", "patch #1 [0=-2]");
  }

  @Test
  void aChangeThatRivalsItsObjectEndsTheHistory() {
    long first = share(LARGE);
    change(1);
    writer.save(edits().set(id(1), 2, LARGE + "y"));
    change(3);

    reader.fetch(id(1), first);
    reader.hears("invalidate #1", "copy #1");
  }

  @Test
  void manySplicesGetTheWholeObject() {
    long first = share(LARGE);
    writer.save(edits().prepend(1, 1));
    long second = writer.highestStamp;
    IntStream.range(0, PatchHistory.MAX_SPLICES)
        .forEach(each -> writer.save(edits().prepend(1, 1)));

    reader.fetch(id(1), first);
    reader.hears("invalidate #1", "copy #1");
    reader.fetch(id(1), second);
    assertThat(reader.heard()).singleElement().asString().startsWith("patch #1 [splice, splice");
  }

  @Test
  void aSmallObjectIsPatchedOnlyOverChangesThatOutdatedACopy() {
    long first = share(MEDIUM);
    long second = change(1);
    reader.fetch(id(1), first);
    reader.hears("invalidate #1", "patch #1 [0=1]");

    change(2);
    change(3);
    reader.fetch(id(1), second);
    reader.hears("invalidate #1", "copy #1");
  }

  @Test
  void aCreationThatIsCarriedAgainIsNoPartOfAPatch() {
    long first = share(LARGE);
    writer.save(edits().create(2, "other").createAndSet(1, "again", 1));

    reader.fetch(id(1), first);
    reader.hears("invalidate #1", "patch #1 [0=1]");
  }

  @Test
  void anAwaitedInvalidationDoesNotWaitForTheTick() {
    long first = share("tiny");
    reader.say(s -> s.await(id(1)));
    change(1);
    reader.hears("invalidate #1");

    reader.fetch(id(1), first);
    reader.hears("copy #1 [1, tiny]");
    change(2);
    reader.hearsNothing();
    reader.say(s -> s.await(id(1)));
    reader.hears("invalidate #1");
  }

  @Test
  void aSubscriberGetsAsManyChangesAsItAskedFor() {
    share("tiny");
    reader.say(s -> s.subscribe(id(1), 2));
    IntStream.rangeClosed(1, 4).forEach(this::change);
    reader.hearsNothing();

    stripe.pass(5);
    reader.hears(
        "invalidate #1",
        "copy #1 [1, tiny]",
        "invalidate #1",
        "copy #1 [2, tiny]",
        "invalidate #1");
  }

  @Test
  void aPushComesAfterEveryInvalidationOfItsBatch() {
    share(LARGE);
    writer.save(edits().create(2, 0));
    reader.fetch(id(2), writer.highestStamp);
    reader.say(s -> s.subscribe(id(1), 1));
    writer.save(edits().set(id(1), 1).set(id(2), 1));

    stripe.pass(5);
    reader.hears("unchanged #2", "invalidate #1", "invalidate #2", "patch #1 [0=1]");
  }

  @Test
  void aDropEndsASubscription() {
    long first = share("tiny");
    reader.say(s -> s.subscribe(id(1), 2));
    reader.say(s -> s.drop(new long[] {id(1)}));
    reader.fetch(id(1), first);
    change(1);

    stripe.pass(5);
    reader.hears("invalidate #1", "unchanged #1", "invalidate #1");
  }

  @Test
  void aSubscriberThatDoesNotReadIsOnlyInvalidated() {
    share("tiny");
    writer.save(edits().create(2, "x".repeat((int) Outboxes.ROOM_BYTES)));
    reader.say(s -> s.subscribe(id(1), 2));
    reader.pipe.farEnd.hold(true);
    reader.fetch(id(2), NO_COPY);
    change(1);
    change(2);

    reader.pipe.farEnd.hold(false);
    stripe.pass(5);
    reader.hears("copy #2", "invalidate #1");
  }

  /** Makes an object that the reader follows, and returns its stamp. */
  private long share(String padding) {
    writer.save(edits().create(1, 0, padding));
    reader.fetch(id(1), writer.highestStamp);
    reader.hears("unchanged #1");
    return writer.highestStamp;
  }

  private long change(int value) {
    writer.save(edits().set(id(1), value));
    return writer.highestStamp;
  }
}
