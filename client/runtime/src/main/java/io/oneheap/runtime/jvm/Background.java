package io.oneheap.runtime.jvm;

import io.oneheap.node.object.NodeThread;

/** The short-lived threads that see to a lock which was shared while it was held. */
public final class Background {
  private Background() {}

  /** Starts a thread for what the caller cannot wait for itself. */
  public static Thread start(Runnable work) {
    Thread thread = new NodeThread(work, "oneheap-handover");
    thread.start();
    return thread;
  }
}
