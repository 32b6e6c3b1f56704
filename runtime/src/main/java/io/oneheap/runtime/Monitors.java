package io.oneheap.runtime;

import io.oneheap.UnshareableException;
import io.oneheap.node.Handle;
import io.oneheap.node.Node;
import io.oneheap.node.Strand;
import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls around {@code synchronized}. Not for programs.
 *
 * <p>A shared object's real monitor stays free: the thread takes the shared lock and then locks a
 * private stand-in. So the node sees every waiter, and the next thread can go in while the last one
 * waits for its acknowledgement.
 */
public final class Monitors {
  private record StandIn(Node node, Strand strand, Handle handle) {}

  private Monitors() {}

  /** Returns the object to lock. If this throws, nothing is held. */
  public static @Nullable Object monitorFor(@Nullable Object object) {
    Handle handle = Shared.handleOf(object);
    if (object == null || handle == null || HeldMonitors.current().contains(object)) {
      return object;
    }
    Node node = Shared.node();
    StandIn standIn = new StandIn(node, node.strand(), handle);
    node.acquire(standIn.strand(), handle, Mode.WRITE);
    return standIn;
  }

  /** Follows {@code monitorenter}. {@link #exited} is called even if this throws. */
  public static void entered(Object monitor) {
    if (!(monitor instanceof StandIn)) {
      HeldMonitors.current().entered(monitor);
    }
  }

  /** Follows {@code monitorexit}. Whatever it throws, it has let go of the lock. */
  public static void exited(Object monitor) {
    if (monitor instanceof StandIn standIn) {
      standIn.node().release(standIn.strand(), standIn.handle());
    } else {
      HeldMonitors.current().exited(monitor);
    }
  }

  public static boolean holdsLock(Object object) {
    Handle handle = Shared.handleOf(object);
    return Thread.holdsLock(object) || (handle != null && Shared.node().strand().holds(handle));
  }

  public static void await(Object object) throws InterruptedException {
    await(object, 0, 0);
  }

  public static void await(Object object, long millis) throws InterruptedException {
    await(object, millis, 0);
  }

  @SuppressWarnings("WaitNotInLoop") // The loop is the caller's.
  public static void await(Object object, long millis, int nanos) throws InterruptedException {
    HeldMonitors held = HeldMonitors.current();
    held.awaiting(object);
    try {
      refuseIfShared(object, "wait");
      object.wait(millis, nanos);
    } finally {
      held.awaiting(null);
    }
    refuseIfShared(object, "wait");
  }

  public static void signal(Object object) {
    refuseIfShared(object, "notify");
    object.notify();
  }

  public static void signalAll(Object object) {
    refuseIfShared(object, "notifyAll");
    object.notifyAll();
  }

  private static void refuseIfShared(Object object, String method) {
    if (Shared.handleOf(object) != null) {
      throw new UnshareableException(
          ("Cannot call %s on a shared %s: OneHeap does not carry wait and notify across nodes."
                  + " Check the condition under the lock, and sleep outside it between checks.")
              .formatted(method, object.getClass().getTypeName()));
    }
  }
}
