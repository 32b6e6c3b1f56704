package io.oneheap.stripe.core;

import static io.oneheap.stripe.core.Edits.edits;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.Values;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.CommonLocks;
import io.oneheap.stripe.backup.LostTokens;
import io.oneheap.stripe.backup.Restriping;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.settings.GarbageSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup of two stripes, taken while batches over both are at every stage. */
class RestripingTest {
  private final TestHeap heap =
      new TestHeap(2, 1, 1_000_000, ReplicaSettings.DEFAULTS, GarbageSettings.DEFAULTS);
  private final TestNode first = heap.stripe(0).node();
  private final TestNode second = heap.stripe(1).node();
  private List<SavedState> restored = List.of();

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aBatchIsRestoredWholeIfEveryStripeHadVotedAndOtherwiseNotAtAll(int stripes)
      throws IOException {
    heap.holdLinks(true);
    for (int partition = 0; partition < 10; partition++) {
      (partition % 2 == 0 ? first : second).save(edits().set(bucket(partition), "old"));
    }
    TestAttempt voted = attempt().prepare(0, change(0)).prepare(1, change(1));
    TestAttempt halfTold = attempt().prepare(0, change(2)).prepare(1, change(3));
    halfTold.decide(halfTold.stamp);
    attempt().prepare(0, edits().empty(bucket(4))).prepare(1, change(11));
    attempt().prepare(0, change(6)).prepare(1, change(7)).decide(0);
    attempt().prepare(0, change(8).set(bucket(10), "new"));

    restore(stripes);

    assertThat(Stream.of(0, 1, 2, 3, 11).map(this::valueIn)).containsOnly("new");
    assertThat(Stream.of(5, 6, 7, 8, 9).map(this::valueIn)).containsOnly("old");
    assertThat(Stream.of(4, 10).map(this::stampIn)).containsOnly(0L);
    assertThat(Stream.of(0, 1).map(this::stampIn)).containsOnly(voted.stamp);
    assertThat(Stream.of(2, 3).map(this::stampIn)).containsOnly(halfTold.stamp);
    assertThat(restored.stream().mapToLong(state -> state.store().objects()).sum()).isEqualTo(10);
    for (SavedState state : restored) {
      assertThat(state.lastStamp()).isGreaterThanOrEqualTo(stampIn(11));
      assertThat(state.tokenEra()).isPositive();
      assertThat(state.parts().undecided()).isEmpty();
      assertThat(state.roster().live()).isEmpty();
    }
  }

  @Test
  void anObjectTakesItsHashAndItsLocksAlong() throws IOException {
    long id = Ids.of(1, 2);
    Output body = new Output();
    Body.writeHeader(body, Body.VALUES, 0);
    Output changes = new Output();
    Changes.begin(changes, id);
    Changes.create(changes, 1, 42, body.toInput());
    Changes.splice(changes, 0, 0, 1);
    Changes.end(changes);
    Premises locked = new Premises(List.of(), List.of(), List.of(Ids.named(7), id), List.of());
    first.say(s -> s.batch(1, 0, locked, changes.toInput()));
    first.hears("saved 1");

    restore(3);

    ObjectStore store = restored.get(Topology.stripeOf(id, 3)).store();
    assertThat(store.read(id).hash()).isEqualTo(42);
    assertThat(store.locks(id)).isEqualTo(new CommonLocks(0, Ids.named(7), 0));
  }

  private TestAttempt attempt() {
    return new TestAttempt(first, second);
  }

  private static long bucket(int partition) {
    return Ids.bucket(Ids.of(1, partition));
  }

  private static Edits change(int partition) {
    return edits().set(bucket(partition), "new");
  }

  private void restore(int stripes) throws IOException {
    Path file = TestBackup.write(heap, folder);
    restored =
        Stream.generate(
                () ->
                    new SavedState(
                        new ObjectStore(ByteBuffer::allocate), id -> true, new Counters()))
            .limit(stripes)
            .toList();
    Restriping.restore(
        file,
        (done, total) -> {},
        Instant.EPOCH,
        LostTokens.UNKNOWN,
        restored.stream().<Consumer<Input>>map(state -> state::restore).toList());
  }

  private ObjectStore owner(int partition) {
    return restored.get(Topology.stripeOf(bucket(partition), restored.size())).store();
  }

  private long stampIn(int partition) {
    return owner(partition).stamp(bucket(partition));
  }

  private Object valueIn(int partition) {
    Input body = owner(partition).read(bucket(partition)).body();
    Body.readWidth(body);
    Body.readLength(body);
    return Values.read(body);
  }
}
