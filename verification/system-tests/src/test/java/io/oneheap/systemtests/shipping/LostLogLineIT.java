package io.oneheap.systemtests.shipping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.oneheap.Heap;
import io.oneheap.cluster.Await;
import io.oneheap.junit.TestNode;
import io.oneheap.systemtests.harness.TestCluster;
import io.oneheap.systemtests.shipping.LoggingIT.Till;
import java.io.FileOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node dies just before it prints a block's line, if it has left that block by then. */
class LostLogLineIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  @ExpectedToFail(value = "saved-section-loses-log-line", withExceptions = AssertionError.class)
  void eachSavedSaleHasItsLine(@TempDir Path directory) throws IOException {
    TestNode holder = cluster.node();
    TestNode caller = cluster.node();
    String log = directory.resolve("sales").toString();
    caller.run(heap -> printTo(log, till(heap)));
    Await.within(
        Duration.ofSeconds(90), // No section goes to a holder for a minute after it was slow.
        () -> {
          for (int use = 0; use < 3; use++) {
            holder.run(heap -> till(heap).fetchLock());
          }
          return catchThrowable(() -> caller.run(heap -> sell(till(heap)))) != null;
        });

    int sold = holder.call(heap -> LoggingIT.soldTickets(till(heap)));
    assertThat(Files.readAllLines(Path.of(log))).hasSize(sold);
  }

  private static Till till(Heap heap) {
    return heap.root("till", Till::new);
  }

  private static void sell(Till till) {
    synchronized (till) {
      System.out.println("ticket " + till.sold);
      till.sold++;
    }
  }

  private static void printTo(String log, Till till) throws IOException {
    OutputStream dying =
        new FilterOutputStream(new FileOutputStream(log)) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (!Thread.holdsLock(till)) {
              Runtime.getRuntime().halt(1);
            }
            out.write(bytes, offset, length);
          }
        };
    System.setOut(new PrintStream(dying, true, UTF_8));
  }
}
