package io.oneheap.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Takes a server's log lines, and writes them on a thread of its own. So a log that nobody reads,
 * such as a full pipe, costs lines and stops no server. This object's monitor guards its fields.
 */
final class LogQueue extends OutputStream {
  private final PrintStream target;
  private final int maxBytes;
  private final ByteArrayOutputStream waiting = new ByteArrayOutputStream();
  private boolean isWriting;

  /** Those that the log has yet to be told of. */
  private long droppedLines;

  LogQueue(PrintStream target, int maxBytes) {
    this.target = target;
    this.maxBytes = maxBytes;
    Thread writer = new Thread(this::writeForEver, "oneheap-log");
    writer.setDaemon(true);
    writer.start();
  }

  @Override
  public void write(int oneByte) {
    write(new byte[] {(byte) oneByte}, 0, 1);
  }

  /** Once a line is dropped, so are all others until the writer moves on. That leaves one gap. */
  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedLines == 0 && waiting.size() + length <= maxBytes) {
      waiting.write(bytes, offset, length);
    } else {
      for (int i = offset; i < offset + length; i++) {
        droppedLines += bytes[i] == '\n' ? 1 : 0;
      }
    }
    notifyAll();
  }

  synchronized List<String> warnings() {
    return droppedLines == 0
        ? List.of()
        : List.of(
            "Its log is not being read, and has lost %d lines. Look at what collects its standard error."
                .formatted(droppedLines));
  }

  /** Precedes the end of the process. It gives up if the log is stuck. */
  synchronized void awaitWritten(Duration limit) {
    long end = System.nanoTime() + limit.toNanos();
    try {
      while ((isWriting || hasWork()) && end - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasWork() {
    return waiting.size() > 0 || droppedLines > 0;
  }

  private void writeForEver() {
    try {
      while (true) {
        target.writeBytes(next());
        target.flush();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] next() throws InterruptedException {
    isWriting = false;
    notifyAll();
    while (!hasWork()) {
      wait();
    }
    if (droppedLines > 0) {
      String gap = "%d lines are missing here, since the log was not being read%n";
      waiting.writeBytes(gap.formatted(droppedLines).getBytes(US_ASCII));
      droppedLines = 0;
    }
    byte[] bytes = waiting.toByteArray();
    waiting.reset();
    isWriting = true;
    return bytes;
  }
}
