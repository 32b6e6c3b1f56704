package io.oneheap.node.object;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The last few versions of the node's {@link MutableCopy mutable copies}, so that a request builds
 * one only once. A copy is old, so it holds a ticket for its version and no reference.
 */
public final class RecentVersions {
  private static final int SIZE = 256;

  /** Finds no version. */
  static final long NO_TICKET = -SIZE;

  private final @Nullable Slots[] ring = new Slots[SIZE];
  private long lastTicket;

  long add(Slots version) {
    ring[(int) (++lastTicket % SIZE)] = version;
    return lastTicket;
  }

  @Nullable Slots find(long ticket) {
    return lastTicket - ticket < SIZE ? ring[(int) (ticket % SIZE)] : null;
  }

  /** Forgets them all, since they keep what they refer to from being collected. */
  public void clear() {
    Arrays.fill(ring, null);
  }
}
