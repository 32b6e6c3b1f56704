package io.oneheap.admin.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.net.Address;
import io.oneheap.transport.Security;
import java.io.EOFException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class OperatorLinkTest {
  private static final Duration LIMIT = Duration.ofSeconds(5);

  @Test
  void theCallersOwnSlowStartIsNotBlamedOnTheServer() throws Exception {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("127.0.0.1"));
        OperatorLink link =
            OperatorLink.open(new Address("127.0.0.1", server.getLocalPort()), slow(), LIMIT);
        Socket accepted = server.accept()) {
      accepted.shutdownOutput();

      assertThatThrownBy(() -> link.receive(reply -> reply)).isInstanceOf(EOFException.class);
    }
  }

  /** Takes the whole limit before it dials, as a cold JVM can for TLS. */
  private static Security slow() throws ReflectiveOperationException {
    Predicate<InetAddress> allowed =
        address -> {
          for (long start = System.nanoTime(); System.nanoTime() - start < LIMIT.toNanos(); ) {
            LockSupport.parkNanos(LIMIT.toNanos() / 10);
          }
          return true;
        };
    var constructor = Security.class.getDeclaredConstructor(Predicate.class);
    constructor.setAccessible(true);
    return constructor.newInstance(allowed);
  }
}
