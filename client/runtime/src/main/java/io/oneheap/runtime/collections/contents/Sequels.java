package io.oneheap.runtime.collections.contents;

import io.oneheap.FrameworkHooks.Sequel;
import io.oneheap.runtime.sharing.Undoing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What follows the fate of one thread's atomic bodies. Only that thread uses it. */
public final class Sequels {
  private static final ThreadLocal<Sequels> OWN = ThreadLocal.withInitial(Sequels::new);

  /** Oldest first. Those of an inner body that has returned now belong to the outer one. */
  private final List<Sequel> all = new ArrayList<>(0);

  private int depth;

  private Sequels() {}

  /** Returns false, and does nothing, unless this thread is in a body. */
  public static boolean add(Sequel sequel) {
    Sequels own = OWN.get();
    return own.depth > 0 && own.all.add(sequel);
  }

  /** Runs a body through {@code atomically}, which takes its locks and saves or undoes it. */
  public static <T extends @Nullable Object> T around(
      Supplier<T> body, Function<Supplier<T>, T> atomically) {
    Sequels own = OWN.get();
    int first = own.all.size();
    boolean isKept = false;
    own.depth++;
    try {
      T result = atomically.apply(() -> Undoing.around(() -> own.run(body, first)));
      isKept = true;
      return result;
    } finally {
      own.depth--;
      if (own.all.size() > first && (own.depth == 0 || !isKept)) {
        own.end(first, isKept);
      }
    }
  }

  private <T extends @Nullable Object> T run(Supplier<T> body, int first) {
    try {
      T result = body.get();
      if (depth == 1) {
        // By index, since a step may add more.
        for (int i = 0; i < all.size(); i++) {
          all.get(i).returning();
        }
        for (int i = 0; i < all.size(); i++) {
          all.get(i).saving();
        }
      }
      return result;
    } catch (Throwable e) {
      for (int i = all.size() - 1; i >= first; i--) {
        try {
          all.get(i).throwing();
        } catch (RuntimeException alsoFailed) {
          if (!e.equals(alsoFailed)) {
            e.addSuppressed(alsoFailed);
          }
        }
      }
      throw e;
    }
  }

  private void end(int first, boolean isKept) {
    List<Sequel> theirs = all.subList(first, all.size());
    List<Sequel> ended = new ArrayList<>(theirs);
    theirs.clear();
    if (isKept) {
      ended.forEach(Sequel::kept);
    } else {
      Collections.reverse(ended);
      ended.forEach(Sequel::undone);
    }
  }
}
