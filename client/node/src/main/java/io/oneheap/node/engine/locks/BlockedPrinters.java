package io.oneheap.node.engine.locks;

import io.oneheap.node.object.Lock;
import io.oneheap.node.object.LockTables;
import io.oneheap.node.object.OutputTurn;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Strand;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Ends a deadlock that only an {@link OutputTurn} makes. A printer bars its section's locks even
 * during a line from outside them, and a thread that holds that line's stream may need one.
 */
final class BlockedPrinters {
  /** These call an argument's {@code toString} under the lock of their output. */
  private static final Pattern FORMATS_UNDER_LOCK =
      Pattern.compile(
          "java\\.io\\.Print(Stream|Writer)\\.format|java\\.lang\\.Throwable\\.printStackTrace"
              + "|.*Handler\\.publish|.*Appender.*\\.doAppend");

  /** After this, any thread may pass: the stream's holder may be waiting for it in any way. */
  private static final long PATIENT_TICKS = 1_000_000_000 / Ticks.NANOS;

  private final LockTables tables;
  private final Consumer<Lock> advance;
  private Map<OutputTurn, Integer> ticksBlocked = Map.of();

  BlockedPrinters(LockTables tables, Consumer<Lock> advance) {
    this.tables = tables;
    this.advance = advance;
  }

  void tick(Occupants occupants) {
    Map<OutputTurn, Integer> blocked = new HashMap<>();
    for (ArrayDeque<Waiter> line : tables.printers.values()) {
      OutputTurn turn = line.element().outputTurn;
      if (turn != null && turn.isBlocked()) {
        blocked.put(turn, ticksBlocked.getOrDefault(turn, 0) + 1);
      }
    }
    int longest = blocked.isEmpty() ? 0 : Collections.max(blocked.values());
    if (longest > 1) {
      occupants.all().forEach(strand -> letPass(strand, longest > PATIENT_TICKS));
    }
    ticksBlocked = blocked;
  }

  private void letPass(Strand strand, boolean isOverdue) {
    Lock lock = strand.waiter.awaited == null ? null : strand.waiter.awaited.lock;
    if (lock != null && lock.isBarredTo(strand.waiter) && (isOverdue || mayHoldUpStream(strand))) {
      lock.putAheadOfPrinters(strand.waiter);
      advance.accept(lock);
    }
  }

  private static boolean mayHoldUpStream(Strand strand) {
    Thread thread = strand.thread;
    return strand.holds.count() > 0
        || strand.reads.early.locks.monitors() > 0
        || (thread != null
            && Arrays.stream(thread.getStackTrace())
                .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                .anyMatch(FORMATS_UNDER_LOCK.asMatchPredicate()));
  }
}
