package io.oneheap.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/**
 * As much of HTTP/1.1 as {@link Pages} needs, in one write and mostly one read. Clients share the
 * node's processors, so a full library's work would count against every product.
 */
final class Connection implements Closeable {
  private static final String LENGTH = "\r\nContent-Length: ";
  private static final String END_OF_HEAD = "\r\n\r\n";

  private final Socket socket;
  private final byte[] buffer = new byte[4096];

  record Answer(int status, String body) {}

  Connection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setTcpNoDelay(true);
  }

  /** Sends a request such as {@code GET /view}. If it throws, the connection is closed. */
  Answer ask(String request, String headers, String body) throws IOException {
    String message =
        request
            + " HTTP/1.1\r\nHost: localhost"
            + headers
            + LENGTH
            + body.length()
            + END_OF_HEAD
            + body;
    try {
      socket.getOutputStream().write(message.getBytes(ISO_8859_1));
      return answer();
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private Answer answer() throws IOException {
    String text = read();
    while (!text.contains(END_OF_HEAD)) {
      text += read();
    }
    int body = text.indexOf(END_OF_HEAD) + END_OF_HEAD.length();
    int header = text.indexOf(LENGTH);
    if (header < 0) { // Only error pages have none.
      throw new IOException(text);
    }
    int digits = header + LENGTH.length();
    int length = Integer.parseInt(text, digits, text.indexOf('\r', digits), 10);
    while (text.length() < body + length) {
      text += read();
    }
    int status = text.indexOf(' ') + 1;
    return new Answer(Integer.parseInt(text, status, status + 3, 10), text.substring(body));
  }

  private String read() throws IOException {
    int count = socket.getInputStream().read(buffer);
    if (count < 0) {
      throw new EOFException("The site closed the connection");
    }
    return new String(buffer, 0, count, ISO_8859_1);
  }
}
