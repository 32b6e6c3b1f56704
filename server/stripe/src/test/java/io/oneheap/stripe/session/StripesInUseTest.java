package io.oneheap.stripe.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Body;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Output;
import io.oneheap.store.ObjectStore;
import io.oneheap.store.memory.CommonLocks;
import io.oneheap.store.memory.StoredVersion;
import io.oneheap.store.snapshot.ObjectSnapshot;
import io.oneheap.stripe.commit.SavedState;
import io.oneheap.stripe.log.Records;
import io.oneheap.stripe.metrics.Counters;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class StripesInUseTest {
  private static final long OWN = 0b10;

  private final SavedState unjoined =
      new SavedState(new ObjectStore(ByteBuffer::allocate), id -> true, new Counters());

  @Test
  void aGuessCountsAgainstAnEmptyStripe_butNotAgainstARestoredOne() {
    assertThat(StripesInUse.isEmptied(unjoined, Records.EVERY_STRIPE, OWN)).isTrue();

    Output body = new Output();
    Body.writeHeader(body, Body.VALUES, 0);
    StoredVersion version = new StoredVersion(1, 1, 0, body.toInput());
    Output chunk = ObjectSnapshot.beginChunk(new Output());
    unjoined
        .store()
        .restore(ObjectSnapshot.add(chunk, Ids.of(1, 1), version, CommonLocks.UNCHANGED).toInput());

    assertThat(StripesInUse.isEmptied(unjoined, Records.EVERY_STRIPE, OWN)).isFalse();
    assertThat(StripesInUse.isEmptied(unjoined, OWN, OWN)).isTrue();
  }
}
