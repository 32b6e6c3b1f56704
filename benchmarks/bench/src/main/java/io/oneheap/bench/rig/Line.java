package io.oneheap.bench.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.oneheap.cluster.ClusterException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * The connection between a driver and one of a worker's nodes, in lines of text. The driver sends
 * {@link #GREETING}, and gets the worker's clock. Then, any number of times: it sends an
 * assignment, exchanges the node's own lines, sends {@link #STOP}, and gets the node's ledger.
 */
final class Line {
  static final String GREETING = "oneheap bench 1";
  static final String STOP = "stop";

  private static final int QUEUED_LINES = 1024;

  private final Socket socket;
  private final String farEnd;

  /** An empty element marks the end of the input, and stays in the queue. */
  private final BlockingQueue<Optional<String>> received = new LinkedBlockingQueue<>(QUEUED_LINES);

  private volatile boolean ended;

  Line(Socket socket, String farRole) throws IOException {
    this.socket = socket;
    this.farEnd = "The " + farRole + " at " + socket.getInetAddress().getHostAddress();
    socket.setTcpNoDelay(true);
    socket.setKeepAlive(true);
    Thread reader = new Thread(this::read, "line");
    reader.setDaemon(true);
    reader.start();
  }

  synchronized void send(String line) {
    try {
      socket.getOutputStream().write((line + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw left();
    }
  }

  Optional<String> poll(Duration limit) {
    try {
      Optional<String> line = received.poll(limit.toNanos(), TimeUnit.NANOSECONDS);
      if (line == null) {
        return Optional.empty();
      }
      if (line.isEmpty()) {
        received.put(line);
        throw left();
      }
      return line;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw failure("was being awaited when this thread was interrupted.");
    }
  }

  String receive(Duration limit) {
    return poll(limit).orElseThrow(() -> failure("said nothing for " + limit.toSeconds() + " s."));
  }

  /** Returns whether either end has closed the connection. */
  boolean hasEnded() {
    return ended;
  }

  void close() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  ClusterException failure(String what) {
    return new ClusterException(farEnd + " " + what);
  }

  private ClusterException left() {
    return failure("has left. Its own output says why.");
  }

  private void read() {
    try {
      try {
        BufferedReader in =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        for (String line = in.readLine(); line != null; line = in.readLine()) {
          received.put(Optional.of(line));
        }
      } catch (IOException e) {
        close(); // A broken connection ends as a closed one does.
      }
      ended = true;
      received.put(Optional.empty());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
