package io.oneheap.chaos.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LinksTest {
  @AutoClose private final Links links = new Links();
  @AutoClose private Socket caller;
  @AutoClose private Socket callee;

  @BeforeEach
  void connect() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Address proxy = links.open("caller", "callee", listener.getLocalPort());
      caller = new Socket(proxy.host(), proxy.port());
      callee = listener.accept();
    }
  }

  @Test
  void aCutHoldsBackOneWayUntilItHeals() throws IOException {
    links.cut("callee", "caller");
    callee.getOutputStream().write(1);
    caller.getOutputStream().write(2);
    assertThat(callee.getInputStream().read()).isEqualTo(2);
    assertSilent(caller);
    links.heal();
    assertThat(caller.getInputStream().read()).isEqualTo(1);
  }

  @Test
  void aCutHidesThatTheOtherEndHasGone() throws IOException {
    links.cut("callee", "caller");
    callee.close();
    assertSilent(caller);
    links.heal();
    assertThat(caller.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void aResetLosesWhatWasHeldBack() throws IOException {
    links.cut("callee", "caller");
    callee.getOutputStream().write(1);
    links.reset("caller");
    links.heal();
    assertThat(caller.getInputStream().read()).isEqualTo(-1);
  }

  private static void assertSilent(Socket socket) throws IOException {
    socket.setSoTimeout(200);
    assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    socket.setSoTimeout(0);
  }
}
