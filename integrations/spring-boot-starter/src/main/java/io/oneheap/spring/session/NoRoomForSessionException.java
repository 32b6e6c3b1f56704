package io.oneheap.spring.session;

/** A new web session was refused, to keep the rest of the heap for those that exist. */
public final class NoRoomForSessionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  NoRoomForSessionException(int percentFull) {
    super(
        ("The servers' store is %d%% full, so new web sessions are refused. Shorten the sessions'"
                + " timeout, remove data, raise the servers' capacity or add a stripe.")
            .formatted(percentFull));
  }
}
