package io.oneheap.protocol.operator;

import java.io.IOException;

/** A server is working, but will not do what an operator asked. The message is its reason. */
public final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedException(String reason) {
    super(reason);
  }
}
