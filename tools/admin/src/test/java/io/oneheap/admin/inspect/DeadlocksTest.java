package io.oneheap.admin.inspect;

import static io.oneheap.protocol.Mode.READ;
import static io.oneheap.protocol.Mode.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.admin.inspect.Deadlocks.Claim;
import io.oneheap.protocol.Mode;
import io.oneheap.protocol.NodeReport.Occupant;
import io.oneheap.protocol.NodeReport.Use;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeadlocksTest {
  private static final long SPREAD = 10;
  private static final Nodes.Node NODE = new Nodes.Node("1", "node", null, true, 0, 0, null);

  private final List<Claim> claims = new ArrayList<>();

  @Test
  void eachCycleIsReportedOnceWithoutThoseWhoOnlyWaitForIt() {
    thread("bystander", waits(1, WRITE, 50));
    thread("a", holds(1, WRITE), waits(2, WRITE, 50));
    thread("b", holds(2, WRITE), waits(1, WRITE, 50));
    thread("c", holds(3, READ), waits(4, READ, 50));
    thread("d", holds(4, WRITE), waits(3, WRITE, 50));
    assertThat(cycles()).containsExactly(List.of("a", "b"), List.of("c", "d"));
  }

  @Test
  void aWaitYoungerThanTheReportsSpreadProvesNothing() {
    thread("a", holds(1, WRITE), waits(2, WRITE, 50));
    thread("b", holds(2, WRITE), waits(1, WRITE, SPREAD));
    assertThat(cycles()).isEmpty();
  }

  @Test
  void readersBlockEachOtherOnlyThroughAWriterThatQueuedFirst() {
    thread("a", holds(1, READ), waits(2, WRITE, 50));
    thread("b", holds(2, WRITE), waits(1, READ, 50));
    thread("late writer", waits(1, WRITE, 20));
    assertThat(cycles()).isEmpty();
    thread("early writer", waits(1, WRITE, 90));
    assertThat(cycles()).containsExactly(List.of("a", "b", "early writer"));
  }

  @Test
  void aCycleMayBeLongerThanAStackIsDeep() {
    int length = 50_000;
    for (int i = 0; i < length; i++) {
      thread("t" + i, holds(i, WRITE), waits((i + 1) % length, WRITE, 50));
    }
    assertThat(cycles().get(0)).hasSize(length);
  }

  private void thread(String name, Use... uses) {
    Occupant thread = new Occupant(claims.size(), name, "WAITING", List.of(uses), List.of());
    thread.uses().forEach(use -> claims.add(new Claim(NODE, thread, use)));
  }

  private static Use holds(long lock, Mode mode) {
    return new Use(lock, mode, true, 100, null);
  }

  private static Use waits(long lock, Mode mode, long age) {
    return new Use(lock, mode, false, age, null);
  }

  private List<List<String>> cycles() {
    return Deadlocks.among(claims, SPREAD).stream()
        .map(cycle -> cycle.stream().map(wait -> wait.thread().name()).toList())
        .toList();
  }
}
