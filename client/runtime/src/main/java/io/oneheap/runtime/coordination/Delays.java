package io.oneheap.runtime.coordination;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.monitors.Waiters;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Delayed;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** What a queue asks of the elements of a {@code DelayQueue}. */
final class Delays {
  /** The end of the descriptor of a method that returns a number, a duration or the like. */
  private static final Pattern TIME =
      Pattern.compile("\\)([IJD]|Ljava/lang/Long;|Ljava/time/\\w+;)$");

  private static final Set<String> WALL_CLOCKS = Set.of("currentTimeMillis", "now");

  private static final ClassValue<Boolean> USE_NANO_TIME =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return callsNanoTime(type, method -> method.name.equals("getDelay"), new HashSet<>());
        }
      };

  private Delays() {}

  private static boolean callsNanoTime(
      Class<?> type, Predicate<MethodNode> isStart, Set<String> followed) {
    for (AbstractInsnNode step : OwnCode.of(type).stepsFrom(isStart).toList()) {
      if (step instanceof MethodInsnNode call
          && (call.name.equals("nanoTime") || helperCallsNanoTime(type, call, followed))) {
        return true;
      }
    }
    return false;
  }

  /** Follows a call that could return a time, so not one that logs, say. */
  private static boolean helperCallsNanoTime(
      Class<?> caller, MethodInsnNode call, Set<String> followed) {
    if (call.owner.startsWith("java/")
        || !TIME.matcher(call.desc).find()
        || !followed.add(call.owner + "." + call.name + call.desc)) {
      return false;
    }
    Class<?> helper;
    try {
      helper = Class.forName(call.owner.replace('/', '.'), false, caller.getClassLoader());
    } catch (ClassNotFoundException | LinkageError absent) {
      return false;
    }
    return !helper.isInterface()
        && !startsFromWallClock(helper)
        && callsNanoTime(
            helper,
            method -> method.name.equals(call.name) && method.desc.equals(call.desc),
            followed);
  }

  /**
   * A clock that adds the time elapsed to the date of its start agrees with other nodes' clocks.
   */
  private static boolean startsFromWallClock(Class<?> clock) {
    return OwnCode.of(clock)
        .stepsFrom(method -> method.name.startsWith("<"))
        .anyMatch(step -> step instanceof MethodInsnNode call && WALL_CLOCKS.contains(call.name));
  }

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
