package io.oneheap.runtime.collections.buckets;

import static io.oneheap.runtime.collections.buckets.IndexLog.PAGE_ENTRIES;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes sure that this node hashes every key of a {@link KeysByHashCode} as the node that added it
 * did. No sample will do, since a class's {@code hashCode} may differ between JVMs for only some
 * values. So a node reads the whole index once, and after that the keys in the {@link IndexLog}.
 */
final class HashCheck {
  enum Result {
    AGREES,
    DIFFERS,
    NEEDS_WALK
  }

  static final long NEVER = -1;

  /** How much of the log has been checked. */
  private final AtomicLong checked = new AtomicLong(NEVER);

  /** Names a lock that only this node takes, so that one thread walks for all. */
  private final String turnToWalk = UUID.randomUUID().toString();

  /** Checks the keys that are new to this node. It needs the map's guard. */
  Result ofNewKeys(KeysByHashCode index) {
    long from = checked.get();
    if (from == NEVER) {
      return Result.NEEDS_WALK;
    }
    long length = index.log().length();
    Node node = index.contents().node();
    for (long next = from; next < length; next += PAGE_ENTRIES - next % PAGE_ENTRIES) {
      List<Long> page = index.log().page(next / PAGE_ENTRIES);
      if (page == null) {
        return Result.NEEDS_WALK;
      }
      List<Handle> buckets = page.stream().skip(next % PAGE_ENTRIES).map(node::handle).toList();
      if (!index.hashesAlike(buckets)) {
        return Result.DIFFERS;
      }
    }
    return Result.AGREES;
  }

  /** Follows the guard's release, since until then the log's end may be refused and used again. */
  void passed(long logLength) {
    checked.accumulateAndGet(logLength, Math::max);
  }

  /**
   * Checks the whole index, and returns false if a hash differs. It runs outside the guard, so
   * other nodes go on meanwhile.
   *
   * @param logLength as read before
   */
  boolean walk(KeysByHashCode index, long logLength) {
    return index
        .log()
        .header()
        .apart(
            index.table().bucket(turnToWalk),
            () -> {
              boolean agrees = checked.get() >= logLength || index.allPages(index::hashesAlike);
              if (agrees) {
                passed(logLength);
              }
              return agrees;
            });
  }
}
