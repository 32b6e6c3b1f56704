package io.oneheap.admin.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SharedCheckTest {
  @Test
  @Timeout(60)
  void aCrowdSharesOneRun_thatBeganAfterItAsked() throws Exception {
    CompletableFuture<Boolean> firstAnswer = new CompletableFuture<>();
    AtomicInteger runs = new AtomicInteger();
    SharedCheck check = new SharedCheck(() -> runs.incrementAndGet() == 1 && firstAnswer.join());
    FutureTask<Boolean> first = ask(check, Thread.State.WAITING);
    List<FutureTask<Boolean>> crowd = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      crowd.add(ask(check, Thread.State.BLOCKED));
    }

    firstAnswer.complete(true);

    assertThat(first.get()).isTrue();
    for (FutureTask<Boolean> later : crowd) {
      assertThat(later.get()).isFalse();
    }
    assertThat(runs).hasValue(2);
  }

  private static FutureTask<Boolean> ask(SharedCheck check, Thread.State until)
      throws InterruptedException {
    FutureTask<Boolean> answer = new FutureTask<>(check::passes);
    Thread caller = new Thread(answer);
    caller.start();
    while (caller.getState() != until) {
      Thread.sleep(1);
    }
    return answer;
  }
}
