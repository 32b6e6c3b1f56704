package io.oneheap.runtime.monitors;

import io.oneheap.Delegated;
import io.oneheap.node.locks.HotLocks;
import io.oneheap.node.threads.Node;
import io.oneheap.runtime.jvm.Packages;
import org.jspecify.annotations.Nullable;

/** Tells the user which plain lock keeps moving between nodes, where it is taken, and why. */
public final class HotLockAdvice {
  private static final System.Logger LOG = System.getLogger(Delegated.class.getName());

  private HotLockAdvice() {}

  /** The current thread is about to take such a lock, for a section that it has not offered. */
  static void give(Node node, Object locked) {
    give(node, locked, null);
  }

  /**
   * The current thread is about to take such a lock.
   *
   * @param cause why its section is not shipped, if that is known. It follows the word "it"
   */
  public static void give(Node node, Object locked, @Nullable String cause) {
    String site =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .filter(f -> !f.getClassName().startsWith(Packages.RUNTIME_PREFIX))
                        .findFirst())
            .map(HotLockAdvice::describe)
            .orElse("an unknown place");
    String lock =
        locked.getClass().getName()
            + HotLocks.AT
            + site
            + (cause == null ? "" : " (it " + cause + ")");
    if (node.hotLocks().found(lock)) {
      LOG.log(
          System.Logger.Level.INFO,
          "The lock of a {0} keeps moving between nodes. It would stay put if that section used only"
              + " shared objects and values, or were a synchronized method of the locked object,"
              + " marked @io.oneheap.Delegated.",
          lock);
    }
  }

  /** A synchronized method takes its lock before its first line. */
  private static String describe(StackWalker.StackFrame frame) {
    String line = frame.getLineNumber() < 0 ? "" : ":" + frame.getLineNumber();
    return frame.getClassName() + "." + frame.getMethodName() + line;
  }
}
