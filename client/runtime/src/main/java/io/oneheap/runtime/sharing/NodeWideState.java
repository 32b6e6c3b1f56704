package io.oneheap.runtime.sharing;

import io.oneheap.node.section.Speculation;
import io.oneheap.runtime.spi.ExecutorThread;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a speculation from what this node's threads share outside the slots. It has no lock to
 * guard such state, and a refusal would not undo a change to it. Not for programs.
 */
public final class NodeWideState {
  private NodeWideState() {}

  /** Precedes a use of such state. */
  public static void stopAnySpeculation() {
    Speculation run = speculation();
    if (run != null) {
      throw run.stop();
    }
  }

  /**
   * Works out something that the node will keep, such as where a key hashes to. A speculation stops
   * if that has read any field, since its copy may be old.
   */
  public static <T> T derive(Supplier<T> work) {
    Speculation run = speculation();
    int readsBefore = run == null ? 0 : run.slotReads();
    T result = work.get();
    if (run != null && (run.isStopped() || run.slotReads() != readsBefore)) {
      throw run.stop();
    }
    return result;
  }

  private static @Nullable Speculation speculation() {
    return ExecutorThread.speculating() == null ? null : Shared.node().strand().speculation();
  }
}
