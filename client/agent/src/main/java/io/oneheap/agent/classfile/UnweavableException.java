package io.oneheap.agent.classfile;

/** One method cannot be rewritten. The message gives the cause and the remedy. */
public final class UnweavableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnweavableException(String message) {
    super(message);
  }
}
