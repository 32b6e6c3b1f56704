package io.oneheap.spring.session;

import java.util.function.BooleanSupplier;

/**
 * A login whose change of id waits for its request's next batch. If the node dies first, the
 * visitor's cookie still has the session, with nothing of the login in it. Only the dispatcher uses
 * this.
 */
final class UnsavedLogin {
  final OneHeapSession session;
  private final BooleanSupplier hasUnsavedWrites;
  private boolean isDropped;

  UnsavedLogin(OneHeapSession session, BooleanSupplier hasUnsavedWrites) {
    this.session = session;
    this.hasUnsavedWrites = hasUnsavedWrites;
  }

  void drop() {
    isDropped = true;
  }

  boolean isDropped() {
    return isDropped;
  }

  boolean isSaved() {
    return !isDropped && !hasUnsavedWrites.getAsBoolean();
  }
}
