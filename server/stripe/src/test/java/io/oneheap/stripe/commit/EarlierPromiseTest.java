package io.oneheap.stripe.commit;

import static io.oneheap.stripe.core.Edits.edits;
import static io.oneheap.stripe.core.Edits.id;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Premises;
import io.oneheap.replication.base.StateMachine;
import io.oneheap.store.ObjectStore;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.metrics.Counters;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A batch with an old base on a doubted object follows a promise. The active of 61f5d626
 * acknowledged it, so that release's log must replay to a saved batch.
 */
class EarlierPromiseTest {
  private static final int DOUBTED = (int) Ids.WELL_KNOWN_SERIALS;
  private static final int LIVE = 1;
  private static final long CREATED = 10;
  private static final long CHANGED = 11;

  /** Format 3, a promise, cycle 5 and moment 0. */
  private static final byte[] EARLIER_PROMISE = {3, 11, 5, 0};

  private SavedState state = empty();

  EarlierPromiseTest() {
    apply(out -> Records.join(out, 7, "maker"));
    apply(out -> Records.join(out, 8, "returned"));
    Input both = edits().create(DOUBTED, 0).create(LIVE, 0).build();
    apply(
        out -> Records.batch(out, new Records.Batch(7, 1, 0, Premises.NONE, CREATED, false, both)));
    apply(out -> Records.doubt(out, true, new long[] {id(DOUBTED)}));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underAnEarlierReleasesPromiseItIsSaved(boolean throughSnapshot) {
    state.apply(new Input(EARLIER_PROMISE), null);
    if (throughSnapshot) {
      restart();
    }

    assertThat(stampAfterTheBatch()).isEqualTo(CHANGED);
  }

  @Test
  void onceThatPromiseHasLapsedItIsRefused() {
    state.apply(new Input(EARLIER_PROMISE), null);
    state.apply(new Input(new byte[] {3, 11, 0, 0}), null);

    assertThat(stampAfterTheBatch()).isEqualTo(CREATED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void underThisReleasesPromiseItIsRefused(boolean throughSnapshot) {
    apply(out -> Records.promise(out, 5, 0));
    if (throughSnapshot) {
      restart();
    }

    assertThat(stampAfterTheBatch()).isEqualTo(CREATED);
  }

  private long stampAfterTheBatch() {
    var base = new Premises.Base(id(DOUBTED), CREATED - 1, Premises.Scope.WHOLE, 0);
    Premises premises = new Premises(List.of(), List.of(base));
    Input changes = edits().set(id(DOUBTED), 1).set(id(LIVE), 1).build();
    apply(out -> Records.batch(out, new Records.Batch(8, 1, 0, premises, CHANGED, false, changes)));
    return state.store().stamp(id(LIVE));
  }

  private void restart() {
    SavedState copy = empty();
    StateMachine.Snapshot snapshot = state.snapshot();
    for (byte[] chunk = snapshot.nextChunk(); chunk != null; chunk = snapshot.nextChunk()) {
      copy.restore(new Input(chunk));
    }
    snapshot.close();
    state = copy;
  }

  private void apply(Consumer<Output> record) {
    Output out = new Output();
    record.accept(out);
    state.apply(out.toInput(), null);
  }

  private static SavedState empty() {
    return new SavedState(
        new ObjectStore(ByteBuffer::allocate), id -> id != Ids.ROOTS, new Counters());
  }
}
