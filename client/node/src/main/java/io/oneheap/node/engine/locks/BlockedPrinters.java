package io.oneheap.node.engine.locks;

import io.oneheap.node.object.Lock;
import io.oneheap.node.object.LockTables;
import io.oneheap.node.object.OutputTurn;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Strand;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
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
          "java\\.io\\.Print(Stream|Writer)\\.format|.*Handler\\.publish|.*Appender.*\\.doAppend");

  private final LockTables tables;
  private final Consumer<Lock> advance;
  private Set<OutputTurn> blockedAtLastTick = Set.of();

  BlockedPrinters(LockTables tables, Consumer<Lock> advance) {
    this.tables = tables;
    this.advance = advance;
  }

  void tick(Occupants occupants) {
    Set<OutputTurn> blocked = new HashSet<>();
    for (ArrayDeque<Waiter> line : tables.printers.values()) {
      OutputTurn turn = line.element().outputTurn;
      if (turn != null && turn.isBlocked()) {
        blocked.add(turn);
      }
    }
    if (!Collections.disjoint(blocked, blockedAtLastTick)) {
      occupants.all().forEach(this::letPassIfPrinting);
    }
    blockedAtLastTick = blocked;
  }

  private void letPassIfPrinting(Strand strand) {
    Lock lock = strand.waiter.awaited == null ? null : strand.waiter.awaited.lock;
    if (lock != null && lock.isBarredTo(strand.waiter) && mayHoldStream(strand)) {
      lock.putAheadOfPrinters(strand.waiter);
      advance.accept(lock);
    }
  }

  private static boolean mayHoldStream(Strand strand) {
    Thread thread = strand.thread;
    return strand.reads.early.locks.monitors() > 0
        || (thread != null
            && Arrays.stream(thread.getStackTrace())
                .map(frame -> frame.getClassName() + "." + frame.getMethodName())
                .anyMatch(FORMATS_UNDER_LOCK.asMatchPredicate()));
  }
}
