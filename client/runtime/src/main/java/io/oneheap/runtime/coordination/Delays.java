package io.oneheap.runtime.coordination;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.monitors.Waiters;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.MethodInsnNode;

/** What a queue asks of the elements of a {@code DelayQueue}. */
final class Delays {
  private static final ClassValue<Boolean> USE_NANO_TIME =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return OwnCode.of(type)
              .stepsFrom(method -> method.name.equals("getDelay"))
              .anyMatch(
                  step -> step instanceof MethodInsnNode call && call.name.equals("nanoTime"));
        }
      };

  private Delays() {}

  /** Returns how long it is until a queue's head, if it has one, may be taken. */
  static long nanosUntil(@Nullable Object head) {
    return head == null ? Waiters.FOREVER : ((Delayed) head).getDelay(TimeUnit.NANOSECONDS);
  }

  static void requireCommonClock(Object element) {
    if (USE_NANO_TIME.get(element.getClass())) {
      throw new UnshareableException(
          element.getClass().getName()
              + ".getDelay calls System.nanoTime, which differs between nodes, so a shared"
              + " DelayQueue cannot hold it. Call System.currentTimeMillis.");
    }
  }
}
