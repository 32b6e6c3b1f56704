package io.oneheap;

/**
 * The thread lost its lease or the heap while it held a lock, after an inner release, a wait, a
 * write to something atomic or concurrent, or a delegated call had saved some of its work, or all
 * of it. That stays saved and the rest is dropped, so look before repeating the work. The cause is
 * what a thread that had saved nothing would get.
 *
 * <p>It also comes, though nothing may be saved, if the thread may have set off other work under
 * the lock, as by a signal, by output or through a library. A repeat would do that work twice.
 *
 * <p>Releasing a lost {@linkplain Heap#permits permit} also throws this, since any thread may have
 * saved work under it.
 */
public final class PartlySavedException extends OutcomeUnknownException {
  private static final long serialVersionUID = 1;

  public PartlySavedException(String message) {
    super(message);
  }
}
