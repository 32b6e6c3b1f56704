package com.larkspur.bench;

import com.larkspur.SeatMap;
import java.io.OutputStream;
import java.util.concurrent.atomic.LongAdder;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;

/** The section of the workload {@code hot}, with what real programs add to theirs. */
public final class AwkwardSections {
  private static final Logger LOG = Logger.getLogger(AwkwardSections.class.getName());
  private static final LongAdder TOGGLED_HERE = new LongAdder();

  static { // Each line is formatted, and then dropped.
    LOG.setUseParentHandlers(false);
    LOG.addHandler(new StreamHandler(OutputStream.nullOutputStream(), new SimpleFormatter()));
  }

  private AwkwardSections() {}

  public static void toggleAndLog(SeatMap seatMap, int number) {
    synchronized (seatMap) {
      seatMap.toggleBlocked(number);
      LOG.log(Level.INFO, "Toggled {0}, leaving {1}", new Object[] {number, seatMap.freeCount()});
    }
  }

  /** It changes a static of its node, so it cannot be shipped. */
  public static void toggleInPlace(SeatMap seatMap, int number) {
    synchronized (seatMap) {
      seatMap.toggleBlocked(number);
      TOGGLED_HERE.increment();
    }
  }
}
