package io.oneheap.spring.output;

import static java.util.Objects.requireNonNull;

import jakarta.servlet.ReadListener;
import jakarta.servlet.ServletInputStream;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A request's body, whose reads fail with the request's output. Neither view buffers anything. */
final class FencedBody {
  private FencedBody() {}

  static final class Bytes extends ServletInputStream {
    private final ServletInputStream in;
    private final ResponseGate gate;

    Bytes(ServletInputStream in, ResponseGate gate) {
      this.in = in;
      this.gate = gate;
    }

    @Override
    public int read() throws IOException {
      return gate.get(in::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      return gate.get(() -> in.read(bytes, offset, length));
    }

    @Override
    public int read(ByteBuffer buffer) throws IOException {
      return gate.get(() -> in.read(buffer));
    }

    @Override
    public int readLine(byte[] bytes, int offset, int length) throws IOException {
      return gate.get(() -> in.readLine(bytes, offset, length));
    }

    @Override
    public int available() throws IOException {
      return gate.get(in::available);
    }

    @Override
    public boolean markSupported() {
      return in.markSupported();
    }

    @Override
    public void mark(int limit) {
      gate.tell(() -> in.mark(limit));
    }

    @Override
    public void reset() throws IOException {
      gate.run(in::reset);
    }

    @Override
    public void close() throws IOException {
      gate.run(in::close);
    }

    @Override
    public boolean isFinished() {
      return gate.ask(in::isFinished, false);
    }

    @Override
    public boolean isReady() {
      return gate.ask(in::isReady, true);
    }

    @Override
    public void setReadListener(ReadListener listener) {
      ReadListener told = new BodyListeners.Reading(requireNonNull(listener), gate);
      gate.tell(() -> in.setReadListener(told));
    }
  }

  static final class Text extends BufferedReader {
    private final BufferedReader in;
    private final ResponseGate gate;

    Text(BufferedReader in, ResponseGate gate) {
      super(Reader.nullReader(), 1);
      this.in = in;
      this.gate = gate;
    }

    @Override
    public int read() throws IOException {
      return gate.get(in::read);
    }

    @Override
    public int read(char[] text, int offset, int length) throws IOException {
      return gate.get(() -> in.read(text, offset, length));
    }

    @Override
    public @Nullable String readLine() throws IOException {
      return gate.<@Nullable String>get(in::readLine);
    }

    @Override
    public long skip(long count) throws IOException {
      return gate.get(() -> in.skip(count));
    }

    @Override
    public boolean ready() throws IOException {
      return gate.get(in::ready);
    }

    @Override
    public boolean markSupported() {
      return in.markSupported();
    }

    @Override
    public void mark(int limit) throws IOException {
      gate.run(() -> in.mark(limit));
    }

    @Override
    public void reset() throws IOException {
      gate.run(in::reset);
    }

    @Override
    public void close() throws IOException {
      gate.run(in::close);
    }
  }
}
