package io.oneheap.node.object;

/**
 * A thread of OneHeap's own. It is no task of the thread that happens to start it. One that lasts
 * is made by {@code CoreRunner.lastingThread}.
 */
public class NodeThread extends Thread {
  /** Makes a daemon that inherits no thread-locals. */
  public NodeThread(Runnable work, String name) {
    super(null, work, name, 0, false);
    setDaemon(true);
  }

  private NodeThread(Runnable work) {
    super(work);
  }

  /** Returns false if the JVM can start no thread just now, as at a limit of processes. */
  public boolean tryStart() {
    try {
      start();
      return true;
    } catch (OutOfMemoryError noThread) {
      return false;
    }
  }

  /** Makes one that inherits from the current thread all that a program's own would. */
  public static NodeThread inheriting(Runnable work, String name) {
    NodeThread thread = new NodeThread(work);
    thread.setName(name);
    return thread;
  }
}
