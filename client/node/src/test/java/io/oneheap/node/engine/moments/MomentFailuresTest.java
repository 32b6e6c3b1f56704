package io.oneheap.node.engine.moments;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.HeapException;
import io.oneheap.PartlySavedException;
import io.oneheap.node.section.Failures;
import org.junit.jupiter.api.Test;

/** Tasks and watches are repeated by a failure's cause, whatever the block had set off or saved. */
class MomentFailuresTest {
  @Test
  void anOutageStaysAFault() {
    assertThat(Failures.isFault(partlySaved(Failures.unavailable("No server.").get()))).isTrue();
    assertThat(Failures.isFault(partlySaved(Failures.EXPIRED.get()))).isTrue();
  }

  @Test
  void aLostMomentDoesNotBecomeOne() {
    HeapException lost = partlySaved(MomentFailures.lost());

    assertThat(Failures.isFault(lost)).isFalse();
    assertThat(MomentFailures.isTooOld(lost)).isFalse();
  }

  @Test
  void aCallThatWasTooLongStaysSo() {
    HeapException tooOld = partlySaved(MomentFailures.tooOld(30));

    assertThat(Failures.isFault(tooOld)).isFalse();
    assertThat(MomentFailures.isTooOld(tooOld)).isTrue();
  }

  private static HeapException partlySaved(HeapException cause) {
    HeapException told = Failures.afterPartOfCall(cause);
    assertThat(told).isInstanceOf(PartlySavedException.class);
    return told;
  }
}
