package io.oneheap.node.host;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Admission.Limit;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Lets only a few offers with a time limit be under way for one lock. The others wait here, in
 * order, where giving up costs nothing. Calling off an offer that has left may undo the whole run
 * that its holder has put it in. Thread-safe.
 */
public final class OfferWindows {
  private static final int WIDTH = 16;

  /** One lock's callers. */
  private static final class Line {
    final Set<Place> waiting = new LinkedHashSet<>();
    int inWindow;
  }

  /** It guards them too. */
  private final Map<Handle, Line> lines = new HashMap<>();

  /** One thread's place in a line. */
  public final class Place implements AutoCloseable {
    private final Parker parker = new Parker();
    private final Handle lock;
    private final Line line;
    private volatile boolean isInWindow;

    private Place(Handle lock) {
      this.lock = lock;
      line = lines.computeIfAbsent(lock, any -> new Line());
      isInWindow = line.inWindow < WIDTH;
      if (isInWindow) {
        line.inWindow++;
      } else {
        line.waiting.add(this);
      }
    }

    /** Returns false if the time has passed. An interrupt only leaves the thread's flag set. */
    public boolean awaitWindow(Limit limit) {
      boolean isInterrupted = false;
      for (long left; !isInWindow && (left = limit.leftNanos()) > 0; ) {
        parker.sleepLong(left);
        isInterrupted |= Thread.interrupted();
      }
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
      return isInWindow;
    }

    @Override
    public void close() {
      synchronized (lines) {
        if (!isInWindow) {
          line.waiting.remove(this);
        } else if (!line.waiting.isEmpty()) {
          Place next = line.waiting.iterator().next();
          line.waiting.remove(next);
          next.isInWindow = true;
          next.parker.wake();
        } else if (--line.inWindow == 0) {
          lines.remove(lock);
        }
      }
    }
  }

  public Place lineUp(Handle lock) {
    synchronized (lines) {
      return new Place(lock);
    }
  }
}
