package io.oneheap.web;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** The customers of one node of the shop's site, who keep their sessions when it restarts. */
final class Customers {
  private static final int CONNECTIONS = 200;
  private static final int TRAINS = 200;
  private static final List<String> EDITS = List.of("SEARCH", "NEXT_STEP", "PREFERENCE");

  private final int first;
  private final AtomicReferenceArray<String> sessions;

  Customers(int first, int count) {
    this.first = first;
    String[] none = new String[count];
    Arrays.fill(none, "none");
    sessions = new AtomicReferenceArray<>(none);
  }

  void logIn(int port) {
    offer(port, sessions.length(), 0, true);
  }

  /** Returns each request's milliseconds from when it was due, in the order that they were due. */
  double[] browse(int port, int rate, int seconds) {
    return offer(port, rate * seconds, SECONDS.toNanos(1) / rate, false);
  }

  private double[] offer(int port, int count, long gapNanos, boolean logsIn) {
    ThreadLocal<Connection> connection = ThreadLocal.withInitial(() -> connect(port));
    ExecutorService threads = Executors.newFixedThreadPool(logsIn ? 16 : CONNECTIONS);
    long start = System.nanoTime();
    try {
      return IntStream.range(0, count)
          .mapToObj(
              i -> {
                long due = start + i * gapNanos;
                LockSupport.parkNanos(due - System.nanoTime());
                int who = logsIn ? i : ThreadLocalRandom.current().nextInt(sessions.length());
                return CompletableFuture.runAsync(
                        () -> ask(connection.get(), who, logsIn ? "login?" : page()), threads)
                    .thenApply(done -> (System.nanoTime() - due) / 1e6);
              })
          .toList()
          .stream()
          .mapToDouble(CompletableFuture::join)
          .toArray();
    } finally {
      threads.shutdown();
    }
  }

  /** A few trains are far busier than the rest. */
  private static String page() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int percent = random.nextInt(100);
    int train = (int) Math.pow(TRAINS, random.nextDouble());
    if (percent < 45) {
      return "basket?edit=NONE&";
    } else if (percent < 70) {
      return "basket?edit=" + EDITS.get(random.nextInt(EDITS.size())) + "&";
    } else if (percent < 95) {
      return (percent < 87 ? "seats" : "hold") + "?train=" + train + "&";
    }
    return "login?";
  }

  private void ask(Connection connection, int who, String page) {
    String id = page.startsWith("login") ? "none" : sessions.get(who);
    String cookies =
        "\r\nCookie: JSESSIONID="
            + id
            + "; SESSION="
            + Base64.getEncoder().encodeToString(id.getBytes(US_ASCII));
    try {
      Connection.Answer answer =
          connection.ask("GET /" + page + "customer=" + (first + who), cookies, "");
      if (answer.status() != 200) {
        throw new IOException(page + " gave " + answer);
      }
      sessions.set(who, answer.body().substring(0, answer.body().indexOf(' ')));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Connection connect(int port) {
    try {
      return new Connection(port);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
