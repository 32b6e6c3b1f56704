package io.oneheap.spring.session;

import io.oneheap.spring.session.ImportResult.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;

/** Counts what an import has done, and logs its progress. Thread-safe. */
final class ImportTally {
  private static final Log LOG = LogFactory.getLog(ImportResult.class);
  private static final long LINE_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MOST_LISTED = 1000;
  private static final int MOST_LOGGED = 10;

  private final List<Refusal> refusals = new ArrayList<>();
  private long imported;
  private long known;
  private long gone;
  private long refused;
  private long lineNanos = System.nanoTime();
  private long importedAtLine;

  synchronized void add(int newlyImported, int newlyKnown, int newlyGone) {
    imported += newlyImported;
    known += newlyKnown;
    gone += newlyGone;
    logIfDue();
  }

  synchronized void refuse(Refusal refusal) {
    if (++refused <= MOST_LISTED) {
      refusals.add(refusal);
    }
    if (refused <= MOST_LOGGED) {
      LOG.warn("The import has left out " + refusal);
    }
  }

  private void logIfDue() {
    long nanos = System.nanoTime() - lineNanos;
    if (nanos >= LINE_GAP_NANOS) {
      long rate = TimeUnit.SECONDS.toNanos(imported - importedAtLine) / nanos;
      LOG.info("Importing web sessions, %d a second: %s".formatted(rate, result()));
      lineNanos += nanos;
      importedAtLine = imported;
    }
  }

  synchronized ImportResult result() {
    return new ImportResult(imported, known, gone, refused, List.copyOf(refusals));
  }
}
