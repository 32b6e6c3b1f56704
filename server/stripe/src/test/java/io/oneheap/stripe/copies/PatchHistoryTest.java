package io.oneheap.stripe.copies;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.Changes;
import io.oneheap.protocol.Output;
import io.oneheap.protocol.Patches;
import io.oneheap.protocol.Values;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PatchHistoryTest {
  /** The shorter history forgets the versions that it has marked. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1000})
  void aPatchLeadsFromTheVersionThatIsNamedToTheLatest(int maxBytes) {
    PatchHistory history = new PatchHistory(3);
    for (long latest = 6; latest < 1000; latest += 3) {
      Output steps = new Output();
      Changes.set(steps, 0);
      Values.write(steps, latest);
      Changes.end(steps);
      history.add(latest, steps.toInput(), false, maxBytes);

      assertThat(history.since(latest - 3)).isNotNull();
      for (long version = 3; version < latest; version += 3) {
        PatchHistory.Patch patch = history.since(version);
        if (patch != null) {
          assertThat(patch.fromStamp()).isEqualTo(version);
          assertThat(Patches.skipThrough(patch.changes(), version, Long.MAX_VALUE))
              .isEqualTo(latest);
        }
      }
    }
  }
}
