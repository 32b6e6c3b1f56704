package io.oneheap.runtime.coordination;

import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * What woven code calls for the JDK's final methods about queued threads, which would read the idle
 * superclass of a substitute. Not for programs.
 */
public final class QueuedThreads {
  private QueuedThreads() {}

  public static boolean hasQueuedThreads(ReentrantLock lock) {
    return plain(lock, "hasQueuedThreads", ReentrantLock.class).hasQueuedThreads();
  }

  public static boolean hasQueuedThread(ReentrantLock lock, Thread thread) {
    return plain(lock, "hasQueuedThread", ReentrantLock.class).hasQueuedThread(thread);
  }

  public static int getQueueLength(ReentrantLock lock) {
    return plain(lock, "getQueueLength", ReentrantLock.class).getQueueLength();
  }

  public static boolean hasQueuedThreads(ReentrantReadWriteLock lock) {
    return plain(lock, "hasQueuedThreads", ReentrantReadWriteLock.class).hasQueuedThreads();
  }

  public static boolean hasQueuedThread(ReentrantReadWriteLock lock, Thread thread) {
    return plain(lock, "hasQueuedThread", ReentrantReadWriteLock.class).hasQueuedThread(thread);
  }

  public static int getQueueLength(ReentrantReadWriteLock lock) {
    return plain(lock, "getQueueLength", ReentrantReadWriteLock.class).getQueueLength();
  }

  public static boolean hasQueuedThreads(Semaphore semaphore) {
    return queued(semaphore, "hasQueuedThreads") > 0;
  }

  public static int getQueueLength(Semaphore semaphore) {
    return queued(semaphore, "getQueueLength");
  }

  private static int queued(Semaphore semaphore, String method) {
    if (semaphore instanceof LeasedSemaphore) {
      throw LockCore.cannotCount(method);
    }
    if (!(semaphore instanceof ShareableSemaphore ours)) {
      return semaphore.getQueueLength();
    } else if (ours.oneheapHandle() != null) {
      throw LockCore.cannotCount(method);
    }
    return ours.line.length();
  }

  private static <T> T plain(T lock, String method, Class<T> type) {
    LockCore core = LockOperations.coreOf(lock);
    return core == null ? lock : core.plainFor(method, type);
  }
}
