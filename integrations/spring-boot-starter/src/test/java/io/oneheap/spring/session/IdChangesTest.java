package io.oneheap.spring.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.springframework.context.support.GenericApplicationContext;

class IdChangesTest {
  /** Spring Boot's web server serves through a pause. */
  @Test
  void idsMayChangeUntilTheContextStops_alsoWhileItIsPaused() {
    IdChanges changes = new IdChanges(Duration.ZERO);
    try (var context = new GenericApplicationContext()) {
      context.registerBean(IdChanges.class, () -> changes);
      context.refresh();
      context.pause();
      assertThat(changes.begin()).isTrue();
    }
    assertThat(changes.begin()).isFalse();
  }
}
