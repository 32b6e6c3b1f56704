package io.oneheap.runtime.monitors;

import io.oneheap.Delegated;
import io.oneheap.node.api.Node;
import io.oneheap.node.engine.locks.HotLocks;
import io.oneheap.node.object.DetachedLog;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.jvm.Packages;
import io.oneheap.runtime.sharing.HeldMonitors;
import java.lang.StackWalker.StackFrame;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Tells the user which plain lock keeps moving between nodes, where it is taken, and why. */
public final class HotLockAdvice {
  private static final System.Logger LOG = System.getLogger(Delegated.class.getName());
  private static final String NOWHERE = "an unknown place";
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** For each place in the program, why the section there was last sent back. */
  private static final Map<String, String> CAUSES = new ConcurrentHashMap<>();

  private HotLockAdvice() {}

  /**
   * Notes why the current thread's section stays in place. The call that is later found to move the
   * lock may make no offer, as when the lock is here at the time.
   *
   * @param cause follows the word "it"
   */
  public static void sentBack(String cause) {
    caller().ifPresent(frame -> CAUSES.put(describe(frame), cause));
  }

  /** The current thread is about to take such a lock. */
  public static void give(Node node, Object locked) {
    Optional<StackFrame> caller = caller();
    String site = caller.map(HotLockAdvice::describe).orElse(NOWHERE);
    String cause = CAUSES.get(site);
    report(
        node,
        locked,
        site,
        cause != null ? cause : whyNotOffered(node.strand(), caller.orElse(null)),
        "It would stay put if that section used only shared objects and values, or were a synchronized method of the locked object, marked @io.oneheap.Delegated.");
  }

  /** Does {@link #give} for the monitor of a service or a value. */
  static void giveForNamed(Node node, Object locked) {
    report(
        node,
        locked,
        caller().map(HotLockAdvice::describe).orElse(NOWHERE),
        "locks a service or a value",
        "Lock the shared data instead, or read it before the block. A bean that need not keep out other nodes can be listed in oneheap.beans.local-monitors.");
  }

  private static void report(
      Node node, Object locked, String site, @Nullable String cause, String remedy) {
    String lock = node.hotLocks().found(locked.getClass().getName() + HotLocks.AT + site, cause);
    if (lock != null) {
      DetachedLog.log(
          LOG,
          System.Logger.Level.INFO,
          "The lock of a " + lock + " keeps moving between nodes. " + remedy);
    }
  }

  private static @Nullable String whyNotOffered(Strand strand, @Nullable StackFrame caller) {
    if (strand.isAtomic()) {
      return "runs inside atomically";
    } else if (HeldMonitors.current().any()) {
      return "runs inside a synchronized block on an unshared object";
    } else if (strand.isTask() || strand.isParent()) {
      return "runs in a task, or in a section that has handed one over";
    }
    return caller == null || mayHaveTwin(caller)
        ? null
        : "is outside the named packages, or has a shape that is not shipped";
  }

  /** An atomic's calls come from the JDK's code, and need no twin. */
  private static boolean mayHaveTwin(StackFrame frame) {
    try {
      return frame.getDeclaringClass().getClassLoader() == null
          || Arrays.stream(frame.getDeclaringClass().getDeclaredMethods())
              .anyMatch(
                  method ->
                      method.isSynthetic()
                          && method.getName().startsWith("oneheap$")
                          && method.getName().contains("$" + frame.getMethodName() + "$"));
    } catch (LinkageError e) { // A method names a class that is absent.
      return true;
    }
  }

  private static Optional<StackFrame> caller() {
    return STACK.walk(frames -> frames.dropWhile(HotLockAdvice::isOwn).findFirst());
  }

  private static boolean isOwn(StackFrame frame) {
    String name = frame.getClassName();
    return name.startsWith(Packages.RUNTIME_PREFIX)
        || name.startsWith("io.oneheap.node.")
        || frame.getMethodName().startsWith("oneheap$get$");
  }

  /** A synchronized method takes its lock before its first line. */
  private static String describe(StackFrame frame) {
    String line = frame.getLineNumber() < 0 ? "" : ":" + frame.getLineNumber();
    return frame.getClassName() + "." + frame.getMethodName() + line;
  }
}
