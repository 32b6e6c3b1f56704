package io.oneheap.protocol;

/**
 * An object that a node wants a good copy of.
 *
 * @param stamp the version that the node has, or {@link #NO_COPY}
 */
public record Want(long id, long stamp) {
  public static final long NO_COPY = -1;
}
