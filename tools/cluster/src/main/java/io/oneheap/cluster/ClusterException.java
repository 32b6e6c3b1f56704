package io.oneheap.cluster;

/** A local process could not be started, stopped or reached. The message is fit to show a user. */
public final class ClusterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ClusterException(String message) {
    super(message);
  }

  public ClusterException(String message, Throwable cause) {
    super(message + " (" + cause + ")", cause);
  }
}
