package io.oneheap;

/**
 * A batch was refused after an inner release, a wait, a write to something atomic or concurrent, or
 * a delegated call had saved the thread's earlier work under the same outer lock. That stays saved,
 * so look before repeating the work. It also comes if the thread may have set off other work under
 * that lock, as by a signal, by output or through a library.
 */
public final class LaterBatchRefusedException extends BatchRefusedException {
  private static final long serialVersionUID = 1;

  public LaterBatchRefusedException(String message) {
    super(message);
  }
}
