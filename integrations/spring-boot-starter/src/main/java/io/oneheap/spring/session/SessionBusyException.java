package io.oneheap.spring.session;

/** Another thread, on some node, kept a web session's lock for too long. */
public final class SessionBusyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SessionBusyException(String message) {
    super(message);
  }
}
