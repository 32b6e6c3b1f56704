package io.oneheap.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.ThisRelease;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.ServerStatus;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  private final WarmUp warmUp = new WarmUp(this::status, 5);
  private long nowNanos = System.nanoTime();
  private String role = "mirror";
  private long batches;

  @Test
  void aMirrorStartsOnlyOnceItIsBusyAndInStep() throws InterruptedException {
    passASecond("mirror", 100);
    passASecond("recovering", 50_000);
    assertThat(warmUp.thread().getState()).isEqualTo(Thread.State.NEW);

    passASecond("mirror", 50_000);
    warmUp.thread().join();
    assertThat(warmUp.thread().getState()).isEqualTo(Thread.State.TERMINATED);
    passASecond("mirror", 50_000); // A second start would throw.
  }

  @Test
  void aServerThatHasBeenABusyActiveNeedsNone() {
    passASecond("active", 50_000);
    passASecond("mirror", 50_000);

    assertThat(warmUp.thread().getState()).isEqualTo(Thread.State.NEW);
  }

  @Test
  void onlyTheScratchStripesLinesAreKeptOutOfTheLog() throws InterruptedException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    PrintStream[] log = new PrintStream[1];
    Thread scratch = new Thread(() -> log[0].println("scratch"));
    log[0] = new WarmUp.OthersOnly(new PrintStream(bytes, true, UTF_8), scratch);

    scratch.start();
    scratch.join();
    log[0].println("real");

    assertThat(bytes.toString(UTF_8)).isEqualToIgnoringNewLines("real");
  }

  private void passASecond(String newRole, long applied) {
    role = newRole;
    batches += applied;
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    warmUp.check(nowNanos);
  }

  private ServerStatus status() {
    return new ServerStatus(
        role,
        ThisRelease.RELEASE,
        1,
        1,
        0,
        1,
        1,
        0,
        0,
        StripeList.founding(1, Topology.parse("a:1")),
        new ServerStatus.Log(0, 0, ""),
        new ServerStatus.Contents(0, 0, 0, 0, 0),
        new ServerStatus.Counters(batches, 0, 0, 0, 0, 0, 0, 0, 0),
        false,
        List.of());
  }
}
