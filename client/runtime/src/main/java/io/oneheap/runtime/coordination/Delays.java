package io.oneheap.runtime.coordination;

import io.oneheap.HeapException;
import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.NanoTimeWatch;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.monitors.Waiters;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.MethodInsnNode;

/** What a queue asks of the elements of a {@code DelayQueue}. */
final class Delays {
  /** The descriptor of a method that returns a number, a duration or the like, or of a supplier. */
  private static final Pattern TIME =
      Pattern.compile(".*\\)([IJD]|Ljava/lang/Long;|Ljava/time/\\w+;)|\\(\\)Ljava/lang/Object;");

  private static final Set<String> WALL_CLOCKS = Set.of("currentTimeMillis", "now");

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** This also finds a call in a branch that the element does not take yet. */
  private static final ClassValue<Boolean> CALL_NANO_TIME =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return OwnCode.of(type)
              .stepsFrom(method -> method.name.equals("getDelay"))
              .anyMatch(
                  step ->
                      step instanceof MethodInsnNode call
                          && call.name.equals("nanoTime")
                          && call.owner.equals("java/lang/System"));
        }
      };

  /**
   * A clock that adds the time elapsed to the date of its start agrees with other nodes' clocks.
   */
  private static final ClassValue<Boolean> START_FROM_WALL_CLOCK =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> clock) {
          return OwnCode.of(clock)
              .stepsFrom(method -> method.name.startsWith("<"))
              .anyMatch(
                  step -> step instanceof MethodInsnNode call && WALL_CLOCKS.contains(call.name));
        }
      };

  private Delays() {}

  /** Returns how long it is until a queue's head, if it has one, may be taken. */
  static long nanosUntil(@Nullable Object head) {
    return head == null ? Waiters.FOREVER : ((Delayed) head).getDelay(TimeUnit.NANOSECONDS);
  }

  /** Asks an element for its delay, to see which clock it really reads. */
  static void requireCommonClock(Object element) {
    boolean[] isOwnClock = {CALL_NANO_TIME.get(element.getClass())};
    NanoTimeWatch.during(() -> tryDelay(element), () -> isOwnClock[0] |= readsUptime(element));
    if (isOwnClock[0]) {
      throw new UnshareableException(
          element.getClass().getName()
              + ".getDelay calls System.nanoTime, which differs between nodes, so a shared"
              + " DelayQueue cannot hold it. Call System.currentTimeMillis.");
    }
  }

  @SuppressWarnings("EmptyCatch")
  private static void tryDelay(Object element) {
    try {
      nanosUntil(element);
    } catch (HeapException e) {
      throw e;
    } catch (RuntimeException notReady) {
      // The JDK's queue does not ask this early, so the element need not have an answer yet.
    }
  }

  /** Tells whether the reading that is about to be taken can become the delay, as it is. */
  private static boolean readsUptime(Object element) {
    List<StackFrame> calls =
        STACK.walk(
            frames ->
                frames
                    .dropWhile(frame -> frame.getDeclaringClass() != NanoTimeWatch.class)
                    .skip(1)
                    .takeWhile(frame -> frame.getDeclaringClass() != Delays.class)
                    .toList());
    // A call that logs or counts returns no time.
    return calls.stream().allMatch(frame -> TIME.matcher(frame.getDescriptor()).matches())
        && calls.stream()
            .map(StackFrame::getDeclaringClass)
            .noneMatch(type -> !type.isInstance(element) && START_FROM_WALL_CLOCK.get(type));
  }
}
