package io.oneheap.runtime.shipping;

import org.jspecify.annotations.Nullable;

/**
 * Lets a delegated method take the lock of a service's name. It does so on its caller's thread and
 * strand, as a plain synchronized method would, so leaving that lock saves its writes. Not for
 * programs.
 */
public final class DelegatedBodies {
  private DelegatedBodies() {}

  /**
   * Precedes taking such a lock. A call that this node is serving goes back to its caller. Returns
   * what to run after the release, or null if the thread is in no delegated method.
   */
  public static @Nullable Runnable beforeName() {
    ServedBody served = ServedBody.ofAnyCall();
    if (served != null) {
      throw served.trap("needs the lock of a service");
    }
    return Delegation.suspendForName();
  }
}
