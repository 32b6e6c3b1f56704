package io.oneheap.node.engine.moments;

/** Unwinds a snapshot's body so that it can start again, in a moment that can be read. */
public final class MomentLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MomentLostException() {
    super("The snapshot has to start again. Let this exception pass.");
  }
}
