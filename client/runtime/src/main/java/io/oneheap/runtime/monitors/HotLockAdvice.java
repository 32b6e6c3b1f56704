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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the user which plain lock keeps moving between nodes, where it is taken, and why. */
public final class HotLockAdvice {
  private static final System.Logger LOG = System.getLogger(Delegated.class.getName());
  private static final String NOWHERE = "an unknown place";
  private static final String USE_NOTHING_LOCAL =
      "It would stay put if that section changed only shared objects and those that it makes, and used no local collection, lock or I/O. Do this node's own work before or after it.";
  private static final String OR_DELEGATE =
      " A synchronized method that takes no other lock can be marked @io.oneheap.Delegated instead.";
  private static final String LIST_THE_LOCK =
      "List this lock in the outermost call of atomically, whose body can then be shipped. So can a task whose final fields lead to the locked object.";

  /** How many frames may lie between a body's own method and {@code atomically}. */
  private static final int HELPERS = 8;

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
   * @param body the class of the body of {@code atomically}, if the section is one
   */
  public static void sentBack(String cause, @Nullable Class<?> body) {
    caller(body).ifPresent(frame -> CAUSES.put(describe(frame), cause));
    if (body != null && !body.isHidden()) { // A task's place is in its own class.
      CAUSES.put(body.getName(), cause);
    }
  }

  /** The current thread is about to take such a lock. */
  public static void give(Node node, Object locked) {
    Optional<StackFrame> caller = caller(null);
    String site = caller.map(HotLockAdvice::describe).orElse(NOWHERE);
    String cause = CAUSES.getOrDefault(site, whyNotOffered(node.strand()));
    if (cause == null && caller.isPresent() && !mayHaveTwin(caller.get())) {
      cause = "is outside the named packages, or has a shape that is not shipped";
    }
    String remedy = node.strand().isAtomic() ? LIST_THE_LOCK : USE_NOTHING_LOCAL + OR_DELEGATE;
    report(node, locked, site, cause, remedy);
  }

  /** Does {@link #give} for a lock that a call of {@code atomically} lists. */
  public static void giveForBody(Node node, Object locked, Class<?> body) {
    String site = caller(body).map(HotLockAdvice::describe).orElse(NOWHERE);
    String cause = CAUSES.getOrDefault(site, whyNotOffered(node.strand()));
    report(node, locked, site, cause, node.strand().isAtomic() ? LIST_THE_LOCK : USE_NOTHING_LOCAL);
  }

  /** Does {@link #give} for the monitor of a service or a value. */
  static void giveForNamed(Node node, Object locked) {
    report(
        node,
        locked,
        caller(null).map(HotLockAdvice::describe).orElse(NOWHERE),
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

  private static @Nullable String whyNotOffered(Strand strand) {
    if (strand.isAtomic()) {
      return STACK
          .walk(
              frames ->
                  frames
                      .flatMap(each -> Stream.ofNullable(CAUSES.get(each.getClassName())))
                      .findFirst())
          .orElse("runs inside a call of atomically, or an executor's task, that has other locks");
    } else if (HeldMonitors.current().any()) {
      return "runs inside a synchronized block on an unshared object";
    } else if (strand.isTask() || strand.isParent()) {
      return "runs in a task, or in a section that has handed one over";
    }
    return null;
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

  /**
   * A body may reach {@code atomically} through a helper, so it goes by the class that wrote it.
   */
  private static Optional<StackFrame> caller(@Nullable Class<?> body) {
    List<StackFrame> nearest =
        STACK.walk(
            frames ->
                frames.dropWhile(HotLockAdvice::isOwn).limit(body == null ? 1 : HELPERS).toList());
    return nearest.stream()
        .filter(frame -> body != null && frame.getDeclaringClass().isNestmateOf(body))
        .findFirst()
        .or(() -> nearest.stream().findFirst());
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
