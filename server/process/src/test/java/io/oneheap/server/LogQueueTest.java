package io.oneheap.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogQueueTest {
  @Test
  @Timeout(60)
  void aStuckLogLosesOnlyWhatOverflowsAndSaysHowMuch() {
    Semaphore entered = new Semaphore(0);
    Semaphore reader = new Semaphore(0);
    ByteArrayOutputStream pipe =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            entered.release();
            reader.acquireUninterruptibly();
            super.write(bytes, offset, length);
          }
        };
    LogQueue queue = new LogQueue(new PrintStream(pipe, false, UTF_8), 10);
    PrintStream log = new PrintStream(queue, false, UTF_8);
    log.print("first\n");
    entered.acquireUninterruptibly();

    log.print("kept\n");
    log.print("too long\n");
    log.print("no\n");
    queue.awaitWritten(Duration.ofMillis(10));
    assertThat(queue.warnings()).singleElement().asString().contains("lost 2 lines");

    reader.release(100);
    queue.awaitWritten(Duration.ofMinutes(1));
    log.print("last\n");
    queue.awaitWritten(Duration.ofMinutes(1));
    assertThat(pipe.toString(UTF_8).lines())
        .containsExactly(
            "first", "kept", "2 lines are missing here, since the log was not being read", "last");
    assertThat(queue.warnings()).isEmpty();
  }
}
