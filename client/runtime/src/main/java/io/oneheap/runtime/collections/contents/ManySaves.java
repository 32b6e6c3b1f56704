package io.oneheap.runtime.collections.contents;

import io.oneheap.HeapException;
import io.oneheap.node.section.Failures;
import io.oneheap.node.section.Strand;
import io.oneheap.runtime.sharing.Shared;
import java.util.Collection;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * Runs a call that saves batch after batch. Its failure then tells whether any of them is saved.
 */
public final class ManySaves {
  private ManySaves() {}

  public static boolean call(BooleanSupplier call) {
    Strand strand = Shared.node().strand();
    int before = strand.saves();
    try {
      return call.getAsBoolean();
    } catch (HeapException e) {
      throw strand.saves() == before ? e : Failures.afterPartOfCall(e);
    }
  }

  /** Returns whether the set had any of them. */
  public static boolean removeEach(Set<?> set, Collection<?> unwanted) {
    return call(
        () -> {
          boolean changed = false;
          for (Object element : unwanted) {
            changed |= set.remove(element);
          }
          return changed;
        });
  }

  public static void run(Runnable call) {
    call(
        () -> {
          call.run();
          return true;
        });
  }
}
