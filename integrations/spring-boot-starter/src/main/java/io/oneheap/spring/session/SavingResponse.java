package io.oneheap.spring.session;

import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import org.jspecify.annotations.Nullable;

/**
 * Saves before each call that may commit or complete the response, and before each flush. Spring
 * Session's own hook fires once, counts characters as bytes, and misses {@code printf}.
 */
final class SavingResponse extends HttpServletResponseWrapper {
  private static final String CONTENT_LENGTH = "Content-Length";

  private final Runnable save;
  private long contentLength = Long.MAX_VALUE;

  /** No less than the bytes written so far. */
  private long written;

  SavingResponse(HttpServletResponse response, Runnable save) {
    super(response);
    this.save = save;
  }

  private void beforeWriting(long mostBytes) {
    written += mostBytes;
    // Jetty does not buffer a write of over a quarter of its buffer.
    boolean overflows = written >= getBufferSize() || mostBytes > getBufferSize() / 4;
    if (written >= contentLength || (overflows && !isCommitted())) {
      save.run();
    }
  }

  private void beforeLength(long length) {
    contentLength = length < 0 ? Long.MAX_VALUE : length;
    beforeWriting(0);
  }

  private void beforeHeader(String name, @Nullable Object value) {
    if (value != null && CONTENT_LENGTH.equalsIgnoreCase(name)) {
      beforeLength(Long.parseLong(value.toString()));
    }
  }

  @Override
  public void setContentLength(int length) {
    setContentLengthLong(length);
  }

  @Override
  public void setContentLengthLong(long length) {
    beforeLength(length);
    super.setContentLengthLong(length);
  }

  @Override
  public void setHeader(String name, String value) {
    beforeHeader(name, value);
    super.setHeader(name, value);
  }

  @Override
  public void addHeader(String name, String value) {
    beforeHeader(name, value);
    super.addHeader(name, value);
  }

  @Override
  public void setIntHeader(String name, int value) {
    setHeader(name, Integer.toString(value));
  }

  @Override
  public void addIntHeader(String name, int value) {
    addHeader(name, Integer.toString(value));
  }

  @Override
  public void flushBuffer() throws IOException {
    save.run();
    super.flushBuffer();
  }

  @Override
  public void sendError(int status) throws IOException {
    save.run();
    super.sendError(status);
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    save.run();
    super.sendError(status, message);
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    save.run();
    super.sendRedirect(location);
  }

  @Override
  public void sendRedirect(String location, int status) throws IOException {
    sendRedirect(location, status, true);
  }

  @Override
  public void sendRedirect(String location, boolean clearBuffer) throws IOException {
    sendRedirect(location, SC_FOUND, clearBuffer);
  }

  @Override
  public void sendRedirect(String location, int status, boolean clearBuffer) throws IOException {
    save.run();
    super.sendRedirect(location, status, clearBuffer);
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    return new SavingStream(super.getOutputStream());
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    PrintWriter writer = super.getWriter();
    return new PrintWriter(new SavingWriter(writer)) {
      @Override
      public boolean checkError() {
        save.run(); // It flushes.
        return writer.checkError();
      }
    };
  }

  private final class SavingWriter extends FilterWriter {
    private final long mostBytesPerChar =
        (long) Math.ceil(Charset.forName(getCharacterEncoding()).newEncoder().maxBytesPerChar());

    SavingWriter(PrintWriter writer) {
      super(writer);
    }

    @Override
    public void write(int character) throws IOException {
      beforeWriting(mostBytesPerChar);
      out.write(character);
    }

    @Override
    public void write(char[] text, int offset, int length) throws IOException {
      beforeWriting(length * mostBytesPerChar);
      out.write(text, offset, length);
    }

    @Override
    public void write(String text, int offset, int length) throws IOException {
      beforeWriting(length * mostBytesPerChar);
      out.write(text, offset, length);
    }

    @Override
    public void flush() throws IOException {
      save.run();
      out.flush();
    }

    @Override
    public void close() throws IOException {
      save.run();
      out.close();
    }
  }

  private final class SavingStream extends ServletOutputStream {
    private final ServletOutputStream out;

    SavingStream(ServletOutputStream out) {
      this.out = out;
    }

    @Override
    public void write(int value) throws IOException {
      beforeWriting(1);
      out.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      beforeWriting(length);
      out.write(bytes, offset, length);
    }

    /** Tomcat prints in the response's encoding, and the inherited method only in Latin-1. */
    @Override
    public void print(String text) throws IOException {
      beforeWriting((long) Integer.BYTES * String.valueOf(text).length());
      out.print(text);
    }

    @Override
    public void flush() throws IOException {
      save.run();
      out.flush();
    }

    @Override
    public void close() throws IOException {
      save.run();
      out.close();
    }

    @Override
    public boolean isReady() {
      return out.isReady();
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      out.setWriteListener(listener);
    }
  }
}
