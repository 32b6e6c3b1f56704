package io.oneheap.stripe.core;

import static io.oneheap.protocol.Want.NO_COPY;
import static io.oneheap.protocol.message.WatchMessages.ENTRIES;
import static io.oneheap.stripe.core.Edits.bucket;
import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static io.oneheap.stripe.core.Edits.ref;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a stripe tells the nodes that watch its objects and maps. */
class WatchersTest {
  private final TestStripe stripe = new TestStripe(1);
  private final TestNode writer = stripe.node();
  private final TestNode watcher = stripe.node();

  @BeforeEach
  void share() {
    writer.save(edits().create(1, 0).create(2, 0));
  }

  @Test
  void eachQuestionGetsOneAnswerBehindTheInvalidations() {
    long first = writer.highestStamp;
    watcher.fetch(id(2), NO_COPY);
    watcher.say(s -> s.watch(id(1), first));
    watcher.hears("copy #2 [0]");

    writer.save(edits().set(id(1), 1).set(id(2), 1));
    writer.save(edits().set(id(1), 2));
    watcher.hears("invalidate #2", "changed #1");

    watcher.say(s -> s.watch(id(1), first));
    watcher.hears("changed #1");
  }

  @Test
  void aMapsChangesAreRememberedBetweenQuestions() {
    watcher.say(s -> s.watch(id(1), ENTRIES));
    watcher.hears("changed #1");
    writer.save(edits().set(bucket(1), ref(1), "key", 1));
    watcher.hearsNothing();
    watcher.say(s -> s.watch(id(1), ENTRIES));
    watcher.hears("changed #1");

    watcher.say(s -> s.watch(id(1), ENTRIES));
    writer.save(edits().set(bucket(2), ref(2), "key", 1));
    watcher.hearsNothing();
    writer.save(edits().empty(bucket(1)));
    watcher.hears("changed #1");
  }

  @Test
  void aWatchThatHasEndedGetsNoAnswer() {
    watcher.say(s -> s.watch(id(1), writer.highestStamp));
    watcher.say(s -> s.unwatch(id(1)));
    writer.save(edits().set(id(1), 1));
    watcher.hearsNothing();
  }
}
