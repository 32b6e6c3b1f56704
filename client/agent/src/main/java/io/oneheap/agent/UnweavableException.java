package io.oneheap.agent;

/** One method cannot be rewritten. The message gives the cause and the remedy. */
final class UnweavableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  UnweavableException(String message) {
    super(message);
  }
}
