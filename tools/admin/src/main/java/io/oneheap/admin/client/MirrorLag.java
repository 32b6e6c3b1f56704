package io.oneheap.admin.client;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Request;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Tells a mirror that keeps up from one that only calls itself a mirror. */
public final class MirrorLag {
  private static final Duration LIMIT = Duration.ofSeconds(1);
  private static final long POLL_NANOS = 5_000_000;

  private MirrorLag() {}

  /** Returns whether a server applies its log up to a position within a second. */
  public static boolean soonReaches(Address server, long position, Security security) {
    try (OperatorLink link = OperatorLink.open(server, security, LIMIT)) {
      while (link.ask(Request.status()).log().savedPosition() < position) {
        LockSupport.parkNanos(POLL_NANOS);
      }
      return true;
    } catch (IOException e) {
      return false; // The link's time is up, or the server has gone.
    }
  }
}
