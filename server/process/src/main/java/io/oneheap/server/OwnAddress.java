package io.oneheap.server;

import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.List;

/**
 * Catches a wrong stripe or index where {@code listen} lets the bind succeed. Such a process would
 * take the place of the healthy server that it claims to be.
 */
final class OwnAddress {
  private OwnAddress() {}

  /** Throws if {@code listen} takes another server's connections, and not this one's. */
  static void requireNoOthers(Address listen, Address own, List<Address> servers) {
    if (leadsTo(own, listen)) {
      return;
    }
    for (Address other : servers) {
      if (leadsTo(other, listen)) {
        throw new IllegalArgumentException(
            ("This server would listen at %s, but its stripe and index are those of %s."
                    + " Give it the --stripe and --index of its own address.")
                .formatted(other, own));
      }
    }
  }

  private static boolean leadsTo(Address server, Address listen) {
    if (server.port() != listen.port()) {
      return false;
    }
    try {
      InetAddress bound = InetAddress.getByName(listen.host());
      for (InetAddress host : InetAddress.getAllByName(server.host())) {
        if (bound.isAnyLocalAddress() ? isLocal(host) : host.equals(bound)) {
          return true;
        }
      }
      return false;
    } catch (IOException e) {
      return false; // The name of a server that is down need not resolve.
    }
  }

  private static boolean isLocal(InetAddress host) throws IOException {
    return host.isLoopbackAddress() || NetworkInterface.getByInetAddress(host) != null;
  }
}
