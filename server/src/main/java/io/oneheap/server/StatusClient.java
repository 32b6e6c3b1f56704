package io.oneheap.server;

import io.oneheap.protocol.Greeting;
import io.oneheap.protocol.Input;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.net.Address;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Asks one server for its status, on the calling thread. */
public final class StatusClient {
  private static final int MAX_REPLY_BYTES = 1 << 20;

  private StatusClient() {}

  /**
   * Returns the server's status.
   *
   * @throws IOException if the server is down, is no OneHeap server, or takes longer than {@code
   *     timeout} in all
   */
  public static ServerStatus ask(Address server, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(server.host(), server.port()), millisUntil(deadlineNanos));
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      for (byte[] frame : List.of(Greeting.OPERATOR.frame(), new byte[] {ServerStatus.REQUEST})) {
        out.writeInt(frame.length);
        out.write(frame);
      }
      out.flush();
      int length = ByteBuffer.wrap(read(socket, Integer.BYTES, deadlineNanos)).getInt();
      if (length < 0 || length > MAX_REPLY_BYTES) {
        throw new MalformedException("its reply is " + length + " bytes long");
      }
      return ServerStatus.read(new Input(read(socket, length, deadlineNanos)));
    } catch (MalformedException e) {
      throw new IOException(server + " is not a OneHeap server of this version", e);
    }
  }

  private static byte[] read(Socket socket, int count, long deadlineNanos) throws IOException {
    byte[] bytes = new byte[count];
    for (int filled = 0; filled < count; ) {
      socket.setSoTimeout(millisUntil(deadlineNanos));
      int read = socket.getInputStream().read(bytes, filled, count - filled);
      if (read < 0) {
        throw new EOFException("The server closed the connection without answering");
      }
      filled += read;
    }
    return bytes;
  }

  private static int millisUntil(long deadlineNanos) throws SocketTimeoutException {
    long millis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
    if (millis <= 0) {
      throw new SocketTimeoutException("The server did not answer in time");
    }
    return (int) Math.min(millis, Integer.MAX_VALUE);
  }
}
