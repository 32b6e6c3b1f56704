package io.oneheap.runtime.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.node.section.Failures;
import io.oneheap.protocol.Refusal;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BlameTest {
  @Test
  void anOutageOrAFullStoreIsAFault_howeverItIsCopiedAndWrapped() {
    assertThat(
            Stream.of(
                Failures.unavailable("No server answers."),
                Failures.outcomeUnknown("No server answers."),
                Failures.EXPIRED,
                Failures.refused(Refusal.STORE_FULL),
                Failures.fullWhileAway(1)))
        .map(failure -> Blame.of(new IllegalStateException(Failures.like(failure.get()).get())))
        .containsOnly(Blame.FAULT);
  }

  @Test
  void whatMayRecurWithNoFaultIsCounted() {
    assertThat(
            Stream.of(Failures.refused(Refusal.CONFLICT), Failures.TOO_LARGE, Failures.COLLECTED))
        .map(failure -> Blame.of(failure.get()))
        .containsOnly(Blame.CHANCE);
  }

  @Test
  void aFailedInitializerIsTheTasks() {
    Throwable first = new ExceptionInInitializerError(new ArithmeticException());
    assertThat(Blame.of(new NoClassDefFoundError().initCause(first))).isEqualTo(Blame.TASK);
  }
}
