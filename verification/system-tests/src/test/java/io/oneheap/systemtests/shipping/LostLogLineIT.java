package io.oneheap.systemtests.shipping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.Pending;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.shipping.LoggingIT.Till;
import java.io.BufferedOutputStream;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.logging.Logger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Nodes fail just before they print a block's line, if they have left that block by then. */
class LostLogLineIT {
  /** No section goes to a holder for a minute after it was slow. */
  private static final Duration LIMIT = Duration.ofSeconds(90);

  /** On a node, what a line waits for that is printed after its block. */
  private static final Semaphore LATE_LINES = new Semaphore(0);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private TestNode holder;

  enum Fault {
    NONE,
    WAITS,
    DIES,
    DIES_AFTERWARDS
  }

  static final class Clerk {
    private final Logger log = Logger.getLogger("clerk");

    void sell(Till till) {
      synchronized (till) {
        System.out.println("ticket " + till.sold);
        log.info("sold " + till.sold++);
      }
    }
  }

  /** They share a test, since the last caller's line shows that the holder is done with both. */
  @Test
  void eachSavedSaleHasItsLineOnce_thoughOneCallerPausesAndAnotherDies(@TempDir Path directory) {
    String log = directory.resolve("sales").toString();
    holder = nodeThatPrintsTo(log, Fault.NONE);
    holder.run(heap -> printClerksLines());
    TestNode paused = nodeThatPrintsTo(log, Fault.WAITS);
    TestNode doomed = nodeThatPrintsTo(log, Fault.DIES);

    pauseBeforeItsLine(paused);
    assertEachLineOnceAfterTheDeathOf(doomed, log);
  }

  @Test
  @ExpectedToFail(value = "saved-section-loses-log-line", withExceptions = AssertionError.class)
  void soItHasIfACallerDiesJustAfterPrinting(@TempDir Path directory) {
    String log = directory.resolve("sales").toString();
    holder = nodeThatPrintsTo(log, Fault.NONE);
    holder.run(heap -> printClerksLines());
    assertEachLineOnceAfterTheDeathOf(nodeThatPrintsTo(log, Fault.DIES_AFTERWARDS), log);
  }

  private void assertEachLineOnceAfterTheDeathOf(TestNode doomed, String log) {
    require(
        () -> {
          fetchLock();
          return catchThrowable(() -> doomed.run(LostLogLineIT::sell)) != null;
        });

    int sold = holder.call(heap -> LoggingIT.soldTickets(till(heap)));
    require(() -> linesOf(log).stream().anyMatch(line -> line.contains("sold " + (sold - 1))));
    assertThat(linesOf(log).stream().filter(line -> line.startsWith("ticket")))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, sold).mapToObj(number -> "ticket " + number).toList());
  }

  private void pauseBeforeItsLine(TestNode caller) {
    Pending<Void> sales = caller.start(LostLogLineIT::sellUntilALineWasLate);
    require(
        () -> {
          fetchLock();
          return caller.call(heap -> LATE_LINES.hasQueuedThreads());
        });
    holder.run(LostLogLineIT::sell); // The lock does not wait for the line.

    caller.run(heap -> heap.root("beacon", Till::new).fetchLock());
    caller.process().freeze();
    try {
      holder.run(heap -> heap.root("beacon", Till::new).fetchLock()); // The caller has expired.
    } finally {
      caller.process().thaw();
    }
    caller.run(heap -> LATE_LINES.release(Integer.MAX_VALUE));
    sales.get();
  }

  private static void sellUntilALineWasLate(Heap heap) {
    Await.within(
        LIMIT,
        () -> {
          sell(heap);
          return LATE_LINES.availablePermits() > 0;
        });
  }

  private void fetchLock() {
    for (int use = 0; use < 3; use++) {
      holder.run(heap -> till(heap).fetchLock());
    }
  }

  private static void require(BooleanSupplier condition) {
    assertThat(Await.within(LIMIT, condition)).isTrue();
  }

  private static Till till(Heap heap) {
    return heap.root("till", Till::new);
  }

  private static void sell(Heap heap) {
    new Clerk().sell(till(heap));
  }

  private static List<String> linesOf(String log) {
    try {
      return Files.readAllLines(Path.of(log));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The holder lacks a caller's clerk, and logs that one's calls under the name of the field. */
  private static void printClerksLines() {
    Logger.getLogger("")
        .getHandlers()[0]
        .setFilter(
            line -> {
              if (line.getLoggerName().endsWith("Clerk.log")) {
                System.out.println(line.getMessage());
              }
              return true;
            });
  }

  private TestNode nodeThatPrintsTo(String log, Fault fault) {
    TestNode node = cluster.node();
    node.run(heap -> printTo(log, till(heap), fault));
    return node;
  }

  private static void printTo(String log, Till till, Fault fault) throws IOException {
    OutputStream faulty =
        new FilterOutputStream(new FileOutputStream(log, true)) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (fault == Fault.DIES && !Thread.holdsLock(till)) {
              Runtime.getRuntime().halt(1);
            } else if (fault == Fault.WAITS && !Thread.holdsLock(till)) {
              LATE_LINES.acquireUninterruptibly();
            }
            out.write(bytes, offset, length);
            if (fault == Fault.DIES_AFTERWARDS && !Thread.holdsLock(till)) {
              Runtime.getRuntime().halt(1);
            }
          }
        };
    System.setOut(new PrintStream(new BufferedOutputStream(faulty), true, UTF_8));
  }
}
