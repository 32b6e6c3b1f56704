package io.oneheap.admin.client;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import io.oneheap.protocol.message.Greeting;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Reply;
import io.oneheap.protocol.operator.Request;
import io.oneheap.transport.Security;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Function;
import javax.net.ssl.SSLException;

/**
 * An operator's connection to one server. Calls block. Questions must all end within the time limit
 * that it was opened with, counted from when it is open. Each wait before then has that limit too.
 */
public final class OperatorLink implements Closeable {
  /** The time for each order's answer. */
  public static final Duration ORDER_LIMIT = Duration.ofSeconds(10);

  private final Address server;
  private final Security security;
  private final Socket socket;
  private long deadlineNanos;

  private OperatorLink(Address server, Security security, Duration timeout) throws IOException {
    this.server = server;
    this.security = security;
    this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    this.socket = security.connect(server, millisLeft());
  }

  public static OperatorLink open(Address server, Security security, Duration timeout)
      throws IOException {
    OperatorLink link = new OperatorLink(server, security, timeout);
    try {
      link.send(Greeting.OPERATOR.frame());
      // A JVM's first handshake can take it seconds, which are not the server's.
      link.deadlineNanos = System.nanoTime() + timeout.toNanos();
      return link;
    } catch (IOException e) {
      link.close();
      throw e;
    }
  }

  /**
   * Sends a request, and returns its result.
   *
   * @throws io.oneheap.protocol.operator.RefusedException if the server will not do it
   */
  public <T> T ask(Request<T> request) throws IOException {
    send(request.frame());
    return receive(request::readResult);
  }

  /** The same as {@link #ask}, but with a time limit of its own. */
  public <T> T order(Request<T> request) throws IOException {
    return begin(request).await();
  }

  /** An order that has been sent. */
  @FunctionalInterface
  public interface Pending<T> {
    T await() throws IOException;
  }

  /** Sends an order without waiting, so that several servers can be given theirs at once. */
  public <T> Pending<T> begin(Request<T> request) throws IOException {
    return begin(request, ORDER_LIMIT);
  }

  public <T> Pending<T> begin(Request<T> request, Duration limit) throws IOException {
    deadlineNanos = System.nanoTime() + limit.toNanos();
    send(request.frame());
    return () -> receive(request::readResult);
  }

  /**
   * Reads the next reply.
   *
   * @throws SocketTimeoutException if the time is up
   */
  public <T> T receive(Function<Input, T> reader) throws IOException {
    try {
      int length = ByteBuffer.wrap(read(Integer.BYTES)).getInt();
      Security.requireNotTls(length);
      if (length < 0 || length > Limits.FRAME_BYTES) {
        throw new MalformedException("its reply is " + length + " bytes long");
      }
      return reader.apply(Reply.open(new Input(read(length))));
    } catch (SSLException e) {
      throw new SSLException(security.explain(e), e);
    } catch (MalformedException e) {
      throw new IOException(server + " is not a OneHeap server of this version", e);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void send(byte[] frame) throws IOException {
    var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
    out.writeInt(frame.length);
    out.write(frame);
    out.flush();
  }

  private byte[] read(int count) throws IOException {
    byte[] bytes = new byte[count];
    for (int filled = 0; filled < count; ) {
      socket.setSoTimeout(millisLeft());
      int read = socket.getInputStream().read(bytes, filled, count - filled);
      if (read < 0) {
        throw new EOFException("The server closed the connection without answering");
      }
      filled += read;
    }
    return bytes;
  }

  private int millisLeft() throws SocketTimeoutException {
    long millis = Duration.ofNanos(deadlineNanos - System.nanoTime()).toMillis();
    if (millis <= 0) {
      throw new SocketTimeoutException("The server did not answer in time");
    }
    return (int) Math.min(millis, Integer.MAX_VALUE);
  }
}
