package io.oneheap.runtime.sharing;

import io.oneheap.node.section.NotedReads;
import io.oneheap.node.section.Strand;
import org.jspecify.annotations.Nullable;

/**
 * Has a thread {@linkplain Strand#expose expose} its block before it runs any code that could tell
 * others that it is inside. Woven code calls this. Not for programs.
 */
public final class BlockExposure {
  private BlockExposure() {}

  /** Precedes code that has no hooks, such as a library's or the JDK's for output. */
  public static void expose() {
    if (isDue()) {
      exposeOutOfLine();
    }
  }

  /** Precedes a call on an object whose code may have none. The node knows what shared ones do. */
  public static void calling(@Nullable Object receiver) {
    if (isDue()
        && receiver != null
        && !QuietCode.isAllOf(receiver.getClass())
        && Shared.handleOf(receiver) == null) {
      exposeOutOfLine();
    }
  }

  /** The build keeps the compiler from inlining this into the program. */
  private static void exposeOutOfLine() {
    Shared.node().strand().expose();
  }

  private static boolean isDue() {
    NotedReads noted = ThreadReads.ifAny();
    return noted != null && noted.hasUnexposedHold;
  }
}
