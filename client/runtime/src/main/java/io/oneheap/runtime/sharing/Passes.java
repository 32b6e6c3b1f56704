package io.oneheap.runtime.sharing;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Ids;
import io.oneheap.protocol.Mode;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A <i>pass</i> lets a thread write while another strand holds a shared lock on its behalf. That
 * happens when a lock is shared while the thread holds it.
 */
public final class Passes {
  /** Holds the shared lock behind an explicit lock, for whichever thread has that. */
  public interface Issuer {
    /** Gives the current thread a pass, or returns false if it does not have the lock. */
    boolean issue();
  }

  private static final Set<Issuer> ISSUERS = ConcurrentHashMap.newKeySet();

  private Passes() {}

  public static void add(Issuer issuer) {
    ISSUERS.add(issuer);
  }

  public static void remove(Issuer issuer) {
    ISSUERS.remove(issuer);
  }

  /** Returns whether some issuer has given the current thread a pass. */
  static boolean askIssuers() {
    for (Issuer each : ISSUERS) {
      if (each.issue()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Takes a new lock that nobody else knows. It lets the thread write, and its release saves. Its
   * batches count as published under the {@code proxied} locks.
   */
  public static Handle take(List<Handle> proxied) {
    Node node = Shared.node();
    Handle pass = node.create(node.newId(Ids.partition(proxied.get(0).id())), 0);
    node.define(pass, Slots.of());
    node.acquire(node.strand(), pass, Mode.WRITE);
    node.strand().locks().standFor(pass, proxied);
    node.strand().work().countAsWrite(); // Its release also saves what was written before it.
    return pass;
  }
}
