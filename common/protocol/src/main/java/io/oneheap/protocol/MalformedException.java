package io.oneheap.protocol;

/** Bytes from the wire or a disk break their format. Only their source is at fault. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
