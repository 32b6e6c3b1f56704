package io.oneheap.spring.output;

import io.oneheap.spring.output.ResponseGate.Step;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.FilterWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends each call that may make a byte leave through the {@link ResponseGate}. */
public final class SavingResponse extends HttpServletResponseWrapper {
  private static final String CONTENT_LENGTH = "Content-Length";

  private final ResponseGate gate;
  private final Size size;
  private final Runnable noteCookie;

  /** How long one response is, through all its dispatches. Its last write must not be held. */
  public static final class Size {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private long declared = UNKNOWN;

    /** In bytes, but a character counts as one until the length is declared. */
    private long written;

    /** Such a stream takes one write each time that it is ready, so none can be held. */
    private boolean isNonBlocking;

    public void reset() {
      declared = UNKNOWN;
      written = 0;
    }
  }

  public SavingResponse(
      HttpServletResponse response, ResponseGate gate, Size size, Runnable noteCookie) {
    super(response);
    this.noteCookie = noteCookie;
    this.gate = gate;
    this.size = size;
  }

  private void output(int length, Step step) throws IOException {
    output(length, step, () -> step);
  }

  private void output(int length, Step step, Supplier<Step> later) throws IOException {
    size.written += length;
    boolean isDue = size.isNonBlocking || size.written >= size.declared;
    gate.write(length, isDue ? 0 : getBufferSize(), step, later);
  }

  private int lengthOf(String text) throws IOException {
    return size.declared == Size.UNKNOWN
        ? text.length()
        : text.getBytes(getCharacterEncoding()).length;
  }

  /** Ends the body. What becomes of a later write is for the container to say at once. */
  private void finish(Step step) throws IOException {
    gate.commit(step);
    size.declared = 0;
  }

  private void setLength(long length, Runnable set) {
    if (length == 0 || (length > 0 && size.written > 0)) {
      size.declared = 0; // The bytes so far are not known, so any write may be the last.
      gate.commitUnchecked(set);
    } else {
      size.declared = length < 0 ? Size.UNKNOWN : length;
      gate.tell(set);
    }
  }

  /**
   * Whoever goes behind this wrapper must find all the output so far. Tomcat does, to finish a
   * response after a forward.
   */
  @Override
  public ServletResponse getResponse() {
    gate.handOver();
    return super.getResponse();
  }

  @Override
  public void setBufferSize(int bytes) {
    gate.handOver();
    super.setBufferSize(bytes);
  }

  @Override
  public void addCookie(Cookie cookie) {
    noteCookie.run();
    super.addCookie(cookie);
  }

  private void header(String name, @Nullable String value, Runnable set) {
    if ("Set-Cookie".equalsIgnoreCase(name)) {
      noteCookie.run();
    }
    if (value != null && CONTENT_LENGTH.equalsIgnoreCase(name)) {
      setLength(Long.parseLong(value), set);
    } else {
      set.run();
    }
  }

  @Override
  public boolean isCommitted() {
    return gate.isClosed() || super.isCommitted();
  }

  @Override
  public void setStatus(int status) {
    if (status >= SC_BAD_REQUEST) {
      super.setStatus(status);
    } else {
      gate.unlessFailed(() -> super.setStatus(status));
    }
  }

  @Override
  public void reset() {
    gate.reset(() -> gate.unlessFailed(this::resetAll));
  }

  private void resetAll() {
    super.reset();
    if (!isIncluded()) {
      gate.clear();
      gate.followForward();
      size.reset();
    }
  }

  /** Tomcat ignores an included page's reset behind this wrapper, as it does a new status. */
  private boolean isIncluded() {
    int status = getStatus();
    super.setStatus(status + 1);
    boolean isIgnored = getStatus() == status;
    super.setStatus(status);
    return isIgnored;
  }

  @Override
  public void resetBuffer() {
    gate.reset(
        () -> {
          super.resetBuffer();
          gate.clear();
        });
    size.written = 0;
  }

  @Override
  public void setContentLength(int length) {
    setContentLengthLong(length);
  }

  @Override
  public void setContentLengthLong(long length) {
    setLength(length, () -> super.setContentLengthLong(length));
  }

  @Override
  public void setHeader(String name, String value) {
    header(name, value, () -> super.setHeader(name, value));
  }

  @Override
  public void addHeader(String name, String value) {
    header(name, value, () -> super.addHeader(name, value));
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
    gate.commit(() -> super.flushBuffer());
  }

  @Override
  public void sendError(int status) throws IOException {
    finish(() -> super.sendError(status));
  }

  @Override
  public void sendError(int status, String message) throws IOException {
    finish(() -> super.sendError(status, message));
  }

  @Override
  public void sendRedirect(String location) throws IOException {
    finish(() -> super.sendRedirect(location));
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
    finish(() -> super.sendRedirect(location, status, clearBuffer));
  }

  @Override
  public ServletOutputStream getOutputStream() throws IOException {
    return new SavingStream(open(super::getOutputStream));
  }

  private <T> T open(Fence.Call<T, IOException> getter) throws IOException {
    gate.requireUnfailed();
    gate.followForward();
    T stream = getter.run();
    gate.followForward();
    return stream;
  }

  @Override
  public PrintWriter getWriter() throws IOException {
    PrintWriter writer = open(super::getWriter);
    return new PrintWriter(new SavingWriter(writer)) {
      @Override
      public boolean checkError() {
        flush();
        return gate.ask(() -> !gate.isClosed() && writer.checkError(), true);
      }
    };
  }

  private final class SavingWriter extends FilterWriter {
    SavingWriter(PrintWriter writer) {
      super(writer);
    }

    @Override
    public void write(int character) throws IOException {
      output(lengthOf(String.valueOf((char) character)), () -> out.write(character));
    }

    @Override
    public void write(char[] text, int offset, int length) throws IOException {
      write(new String(text, offset, length));
    }

    @Override
    public void write(String text, int offset, int length) throws IOException {
      String part = text.substring(offset, offset + length);
      output(lengthOf(part), () -> out.write(part));
    }

    @Override
    public void flush() throws IOException {
      gate.commit(out::flush);
    }

    @Override
    public void close() throws IOException {
      finish(out::close);
    }
  }

  private final class SavingStream extends ServletOutputStream {
    private final ServletOutputStream out;

    SavingStream(ServletOutputStream out) {
      this.out = out;
    }

    @Override
    public void write(int value) throws IOException {
      output(1, () -> out.write(value));
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, bytes.length);
      output(
          length,
          () -> out.write(bytes, offset, length),
          () -> {
            byte[] kept = Arrays.copyOfRange(bytes, offset, offset + length);
            return () -> out.write(kept);
          });
    }

    /** Jetty prints in the response's encoding, and the inherited method only in Latin-1. */
    @Override
    public void print(String text) throws IOException {
      output(lengthOf(String.valueOf(text)), () -> out.print(text));
    }

    @Override
    public void flush() throws IOException {
      gate.commit(out::flush);
    }

    @Override
    public void close() throws IOException {
      finish(out::close);
    }

    @Override
    public boolean isReady() {
      return gate.ask(out::isReady, true);
    }

    @Override
    public void setWriteListener(WriteListener listener) {
      WriteListener told = new BodyListeners.Writing(Objects.requireNonNull(listener), gate);
      gate.handOver();
      size.isNonBlocking = true;
      gate.tell(() -> out.setWriteListener(told));
    }
  }
}
