package io.oneheap.node.host;

import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Admission.Limit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets only a few offers with a time limit be under way for one lock. The others wait here, in
 * order, where giving up costs nothing. Calling off an offer that has left may undo the whole run
 * that its holder has put it in. Thread-safe.
 */
public final class OfferWindows {
  private static final int WIDTH = 16;

  /** The first places of a line are those in the window. */
  private final Map<Handle, List<Parker>> lines = new HashMap<>();

  /** One thread's place in a line. */
  public final class Place implements AutoCloseable {
    private final Parker parker = new Parker();
    private final Handle lock;
    private final List<Parker> line;

    private Place(Handle lock) {
      this.lock = lock;
      line = lines.computeIfAbsent(lock, any -> new ArrayList<>());
      line.add(parker);
    }

    /** Returns false if the time has passed. An interrupt only leaves the thread's flag set. */
    public boolean awaitWindow(Limit limit) {
      boolean isInterrupted = false;
      for (long left; !isInWindow() && (left = limit.leftNanos()) > 0; ) {
        parker.sleepLong(left);
        isInterrupted |= Thread.interrupted();
      }
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
      return isInWindow();
    }

    private boolean isInWindow() {
      synchronized (lines) {
        return line.indexOf(parker) < WIDTH;
      }
    }

    @Override
    public void close() {
      synchronized (lines) {
        boolean makesRoom = isInWindow();
        line.remove(parker);
        if (line.isEmpty()) {
          lines.remove(lock);
        } else if (makesRoom && line.size() >= WIDTH) {
          line.get(WIDTH - 1).wake();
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
