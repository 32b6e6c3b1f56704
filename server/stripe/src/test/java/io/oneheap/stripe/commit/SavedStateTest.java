package io.oneheap.stripe.commit;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Part;
import io.oneheap.protocol.Participant;
import io.oneheap.protocol.Premises;
import io.oneheap.protocol.message.CheckIn;
import io.oneheap.protocol.message.Progress;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeId;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Grace;
import io.oneheap.stripe.log.PartId;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.metrics.Counters;
import io.oneheap.stripe.settings.KnownStripes;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SavedStateTest {
  private final SavedState state = empty();

  private static SavedState empty() {
    return new SavedState(new ObjectStore(ByteBuffer::allocate), id -> true, new Counters());
  }

  private static void apply(SavedState to, Consumer<Output> record) {
    Output out = new Output();
    record.accept(out);
    to.apply(out.toInput(), null);
  }

  private static void joinAndExpire(SavedState on, long incarnation) {
    apply(on, out -> Records.join(out, incarnation, "a node with a long name"));
    apply(on, out -> Records.expiry(out, incarnation));
  }

  private static SavedState restored(StateMachine.Snapshot snapshot) {
    SavedState copy = empty();
    for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
      copy.restore(new Input(chunk));
    }
    snapshot.close();
    return copy;
  }

  @Test
  void aSnapshotShowsNothingThatWasAppliedAfterItBegan() {
    apply(state, out -> Records.join(out, 7, "n"));
    apply(state, out -> Records.tokenEra(out, 3));
    apply(state, out -> Records.grace(out, new Grace(5, 2, true)));
    apply(state, out -> Records.ceiling(out, 40));
    var first = new Records.Batch(7, 1, 0, Premises.NONE, 10, false, edits().create(1, 0).build());
    apply(state, out -> Records.batch(out, first));

    StateMachine.Snapshot snapshot = state.snapshot();
    var second =
        new Records.Batch(7, 2, 1, Premises.NONE, 11, false, edits().set(id(1), 1).build());
    apply(state, out -> Records.batch(out, second));
    apply(state, out -> Records.expiry(out, 7));
    assertThat(snapshot.keptBytes()).isPositive();

    SavedState copy = restored(snapshot);
    assertThat(copy.lastStamp()).isEqualTo(10);
    assertThat(copy.tokenEra()).isEqualTo(3);
    assertThat(copy.grace()).isEqualTo(new Grace(5, 2, true));
    assertThat(copy.stampBound()).isEqualTo(40);
    assertThat(copy.store().stamp(id(1))).isEqualTo(10);
    assertThat(copy.roster().live(7).lastBatch()).isEqualTo(1);
  }

  @Test
  void anOldCopyThatCountsToTheEraWhichANodeSawDoesNotIncludeIt() {
    long number = LostNumbers.eraAfter(0, 1_800_000_000, 1_800_000_000, 0);
    Instant first = Instant.parse("2027-02-01T00:00:00Z");
    long lost = Eras.name(number, first);
    long reopened = Eras.name(number, first.plusSeconds(60));
    apply(state, out -> Records.tokenEra(out, reopened));

    assertThat(state.tokenEra()).isEqualTo(number);
    assertThat(state.includes(new CheckIn(1, 7, false, 1, 0, 0, reopened, "n"))).isTrue();
    assertThat(state.includes(new CheckIn(1, 7, false, 1, 0, 0, lost, "n"))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSnapshotKeepsWhichStripesWereRemoved_fromLevelTwoOn(int level) {
    apply(state, out -> Records.level(out, level));
    long added = StripeId.added(7, 1);
    StripeList both =
        StripeList.founding(42, new Topology(List.of(List.of(new Address("server", 1)))))
            .adding(added, List.of(new Address("server", 2)));
    apply(state, out -> Records.stripes(out, both));
    apply(state, out -> Records.stripes(out, both.withoutLast()));

    KnownStripes known = restored(state.snapshot()).knownStripes();
    assertThat(known.wasRemoved(added)).isEqualTo(level == 2);
    assertThat(known.wasRemoved(42)).isFalse();
  }

  @Test
  void aSnapshotKeepsWhichCallsAreAnsweredConfirmedAndForgotten() {
    apply(state, out -> Records.join(out, 7, "n"));
    apply(state, out -> SavedAnswers.confirm(out, 7, 3, new long[] {1, 2}));
    apply(state, out -> SavedAnswers.decline(out, 7, 1));
    apply(state, out -> SavedAnswers.forget(out, 8));

    SavedState copy = restored(state.snapshot());
    apply(copy, out -> SavedAnswers.decline(out, 7, 2));
    apply(copy, out -> SavedAnswers.decline(out, 7, 3));
    List<Long> answered = new ArrayList<>();
    copy.answers().forEachOf(7, (caller, number, parcel) -> answered.add(number));
    assertThat(answered).containsExactlyInAnyOrder(1L, 2L);
    assertThat(copy.answers().hasForgotten(8)).isTrue();
  }

  @Test
  void theOldestExpiryIsForgottenFirstAlsoAfterARestore() {
    for (long incarnation = Roster.EXPIRED_KEPT; incarnation > 0; incarnation--) {
      joinAndExpire(state, incarnation);
    }
    SavedState copy = restored(state.snapshot());
    joinAndExpire(copy, 0);

    assertThat(copy.roster().hasExpired(Roster.EXPIRED_KEPT)).isFalse();
    assertThat(copy.roster().hasExpired(Roster.EXPIRED_KEPT - 1)).isTrue();
  }

  @Test
  void aCommitIsKeptBeyondItsWritersResultsUntilARecordForgetsIt() {
    PartId id = new PartId(-7, 1);
    var participants = List.of(new Participant(0, -7, 1), new Participant(1, 8, 1));
    Part part = new Part(participants, List.of(), List.of(), 0);
    var batch = new Records.Batch(-7, 1, 0, Premises.NONE, 10, false, edits().create(1).build());
    apply(state, out -> Records.join(out, -7, "n"));
    apply(state, out -> Records.part(out, batch, part, false));
    List<Object> found = new ArrayList<>();
    restored(state.snapshot()).parts().undecided().forEach(kept -> found.addAll(kept.ids));
    apply(state, out -> Records.outcome(out, id, 11));
    apply(state, out -> Records.expiry(out, -7));
    state.parts().forEachAbandoned((abandoned, same) -> found.add(abandoned));
    assertThat(found).containsExactly(id(1));

    for (long incarnation = Roster.EXPIRED_KEPT; incarnation > 0; incarnation--) {
      joinAndExpire(state, incarnation);
    }
    state.parts().forEachAbandoned((abandoned, same) -> found.add(abandoned));
    assertThat(found).containsExactly(id(1), id);
    assertThat(state.parts().outcome(id)).isEqualTo(11);
    apply(state, out -> Records.forgetCommit(out, id));
    assertThat(state.parts().outcome(id)).isEqualTo(Part.ABORTED);
  }

  @Test
  void theStripesInUseAreKeptUntilARecovery() {
    apply(state, out -> Records.inUse(out, 0b110));
    SavedState copy = restored(state.snapshot());
    assertThat(copy.seenStripes().inUse()).isEqualTo(0b110);

    apply(copy, out -> Records.recovered(out, StripeId.of(42, 0, 3), 1, 0));

    assertThat(copy.seenStripes().inUse()).isZero();
  }

  @Test
  void anotherStripesProgressIsKeptUntilARecovery() {
    apply(state, out -> Records.seen(out, 2, new Progress(7, 9)));
    SavedState copy = restored(state.snapshot());
    assertThat(copy.seenStripes().progressOf(2)).isEqualTo(new Progress(7, 9));

    apply(copy, out -> Records.recovered(out, StripeId.of(42, 0, 3), 1, 0));

    assertThat(copy.seenStripes().progressOf(2)).isEqualTo(Progress.NONE);
  }

  @ParameterizedTest
  @CsvSource({"3, -1", "4, 0"})
  void aNodeOfFormat3IsTakenToHaveUsedEveryStripe(byte format, long inUse) {
    Output join = new Output();
    Records.join(join, 99, "early");
    join.array()[0] = format;
    state.apply(join.toInput(), null);
    assertThat(state.seenStripes().inUse()).isEqualTo(inUse);

    Output roster = new Output().writeByte(format).writeByte(SnapshotChunks.ROSTER);
    state.roster().write(() -> roster);
    state.reset();
    state.restore(roster.toInput());
    assertThat(state.seenStripes().inUse()).isEqualTo(inUse);
  }

  /** A cell of 64 bytes held a body of 32 in format 4. One of 96 holds 40 in format 5. */
  @ParameterizedTest
  @CsvSource({"4, 24, true", "4, 32, false", "4, 40, true", "5, 32, true", "5, 40, false"})
  void aFullStoreGivesTheVerdictOfTheReleaseThatLoggedTheBatch(
      byte format, int bodyBytes, boolean oneMoreByteFits) {
    apply(state, out -> Records.join(out, 7, "n"));
    Input empty = edits().create(1, "").create(2, "").build();
    apply(state, out -> Records.batch(out, batch(1, false, empty)));
    String text = "x".repeat(bodyBytes - state.store().read(id(1)).body().remaining());
    Input filled = edits().set(id(1), text).set(id(2), text).build();
    apply(state, out -> Records.batch(out, batch(2, false, filled)));
    assertThat(state.store().read(id(1)).body().remaining()).isEqualTo(bodyBytes);

    var participants = List.of(new Participant(0, 7, 4), new Participant(1, 8, 1));
    Part part = new Part(participants, List.of(), List.of(), 0);
    Output whole = new Output();
    Records.batch(whole, batch(3, true, edits().set(id(1), text + "x").build()));
    Output split = new Output();
    Records.part(split, batch(4, true, edits().set(id(2), text + "x").build()), part, false);
    for (Output record : List.of(whole, split)) {
      record.array()[0] = format;
      state.apply(record.toInput(), null);
    }

    assertThat(state.store().stamp(id(1))).isEqualTo(oneMoreByteFits ? 3 : 2);
    assertThat(state.parts().undecided()).hasSize(oneMoreByteFits ? 1 : 0);
  }

  private static Records.Batch batch(long number, boolean storeFull, Input changes) {
    return new Records.Batch(7, number, number - 1, Premises.NONE, number, storeFull, changes);
  }

  @Test
  void theClocksAndRecordsOfVersionOneAreRead() {
    state.restore(new Input(new byte[] {1, 0, 10, 3}));
    state.apply(new Input(new byte[] {1, 4, 5}), null);

    assertThat(state.lastStamp()).isEqualTo(10);
    assertThat(state.tokenEra()).isEqualTo(5);
    assertThat(state.grace()).isEqualTo(new Grace(0));
  }

  @Test
  void aRecordOfAnotherVersionStopsTheServer() {
    assertThatThrownBy(() -> state.apply(new Input(new byte[] {6, 0}), null))
        .hasMessageContaining("format version 6");
  }

  @Test
  void everyChunkOfASnapshotNamesFormat5SoThatAnOlderServerRefusesIt() {
    var snapshot = state.snapshot();
    List<Byte> formats = new ArrayList<>();
    for (byte[] chunk; (chunk = snapshot.nextChunk()) != null; ) {
      formats.add(chunk[0]);
    }
    assertThat(formats).containsOnly((byte) 5);
  }
}
