package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;

/**
 * The values for which a task's run has been refused, because others had changed them. Its next try
 * keeps their writers out from its first read of each, for about as long as it will need.
 */
public final class BusyValues {
  /** A run that needs longer would hold up those writers too much. */
  private static final long MAX_NEEDED_NANOS = 2_500_000_000L;

  private static final long SPARE_NANOS = 250_000_000;

  private static final class Value {
    boolean isRead;
    long readAtNanos;
    long neededNanos;
  }

  private final Map<Handle, Value> byLock = new LinkedHashMap<>(0);
  private long beganNanos;

  public void beginTry(long nowNanos) {
    beganNanos = nowNanos;
    byLock.values().forEach(value -> value.isRead = false);
  }

  public void refused(Handle lock, long nowNanos) {
    Value value = byLock.computeIfAbsent(lock, any -> new Value());
    value.neededNanos = nowNanos - (value.isRead ? value.readAtNanos : beganNanos);
  }

  /** Precedes a read under some locks. {@code reserve} is told for how many nanoseconds. */
  public void beforeRead(LongPredicate isUnder, ObjLongConsumer<Handle> reserve) {
    byLock.forEach(
        (lock, value) -> {
          if (!value.isRead && isUnder.test(lock.id())) {
            value.isRead = true;
            if (value.neededNanos <= MAX_NEEDED_NANOS) {
              reserve.accept(lock, 2 * value.neededNanos + SPARE_NANOS);
            }
            value.readAtNanos = System.nanoTime();
          }
        });
  }
}
