package io.oneheap.runtime.spi;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.NodeThread;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs other nodes' sections. It has a class of its own so that every other thread
 * passes a guard with one test, which the JIT can move out of a loop.
 */
public final class ExecutorThread extends NodeThread {
  /** A shipped or delegated section as it runs. A method may stop it by throwing an error. */
  public interface Guarded {
    /** The section is about to use a class in a way that would initialise it. */
    void using(Class<?> type);

    /** The section has come upon a shared object. */
    void reaching(Object instance);

    /** The section is about to share an object. */
    void sharing(Object instance);

    /** The section has changed a collection. See {@link Iterated}. */
    void changed(Handle collection, boolean resized);
  }

  /** Only this thread uses it. */
  private @Nullable Guarded guarded;

  public ExecutorThread(Runnable work) {
    super(work, "oneheap-executor");
  }

  /** Returns the section that the current thread is running, if any. */
  public static @Nullable Guarded guarded() {
    return Thread.currentThread() instanceof ExecutorThread executor ? executor.guarded : null;
  }

  /** Sets that section. The current thread must be an executor's. */
  public static void guard(@Nullable Guarded section) {
    ((ExecutorThread) Thread.currentThread()).guarded = section;
  }

  /** Precedes whatever would initialise a class, and may stop the current thread's section. */
  public static void using(Class<?> type) {
    Guarded section = guarded();
    if (section != null) {
      section.using(type);
    }
  }
}
