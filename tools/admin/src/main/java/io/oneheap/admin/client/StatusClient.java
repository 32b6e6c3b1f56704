package io.oneheap.admin.client;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;

/** Asks one server for its status, on the calling thread. */
public final class StatusClient {
  private StatusClient() {}

  /**
   * Returns the server's status.
   *
   * @throws IOException if the server is down, is no OneHeap server, or takes longer than {@code
   *     timeout}
   */
  public static ServerStatus ask(Address server, Security security, Duration timeout)
      throws IOException {
    try (OperatorLink link = OperatorLink.open(server, security, timeout)) {
      return link.ask(Request.status());
    }
  }
}
