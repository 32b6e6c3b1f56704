package io.oneheap.runtime.monitors;

import io.oneheap.Delegated;
import io.oneheap.node.locks.HotLocks;
import io.oneheap.node.threads.Node;
import io.oneheap.runtime.jvm.Packages;

/** Tells the user which plain lock keeps moving between nodes, and where it is taken. */
final class HotLockAdvice {
  private static final System.Logger LOG = System.getLogger(Delegated.class.getName());

  private HotLockAdvice() {}

  /** The current thread is about to take such a lock. */
  static void give(Node node, Object monitor) {
    String site =
        StackWalker.getInstance()
            .walk(
                frames ->
                    frames
                        .filter(f -> !f.getClassName().startsWith(Packages.RUNTIME_PREFIX))
                        .findFirst())
            .map(HotLockAdvice::describe)
            .orElse("an unknown place");
    String lock = monitor.getClass().getName() + HotLocks.AT + site;
    if (node.hotLocks().found(lock)) {
      LOG.log(
          System.Logger.Level.INFO,
          "The lock of a {0} keeps moving between nodes. It would stay put if that work were a"
              + " synchronized method of the locked object, marked @io.oneheap.Delegated.",
          lock);
    }
  }

  /** A synchronized method takes its lock before its first line. */
  private static String describe(StackWalker.StackFrame frame) {
    String line = frame.getLineNumber() < 0 ? "" : ":" + frame.getLineNumber();
    return frame.getClassName() + "." + frame.getMethodName() + line;
  }
}
