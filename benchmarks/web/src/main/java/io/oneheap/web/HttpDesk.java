package io.oneheap.web;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.Session;
import io.oneheap.bench.node.Messages;
import io.oneheap.bench.workload.Desk;
import io.oneheap.bench.workload.SummingPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Calls this node's {@link Pages} over connections that stay open, as a load balancer does. */
final class HttpDesk implements Desk {
  private final int port;
  private final IntFunction<String> cookies;
  private final boolean isShared;

  /** The JDK closes an ended thread's socket once that is garbage. */
  @SuppressWarnings("ThreadLocalUsage") // A node has one desk.
  private final ThreadLocal<@Nullable Connection> connections = new ThreadLocal<>();

  HttpDesk(int port, IntFunction<String> cookies, boolean isShared) {
    this.port = port;
    this.cookies = cookies;
    this.isShared = isShared;
  }

  @Override
  public void open(int id, Session session) {

    ask("POST /open?customer=" + id, "\r\nContent-Type: text/plain", Messages.write(session));
  }

  @Override
  public void schedule(int train) {
    ask("POST /schedule?train=" + train, "", "");
  }

  @Override
  public void view(int id, Page page) {
    if (page instanceof SummingPage) {
      askAs(id, "GET /view?");
    } else {
      Listing.replay(askAs(id, "GET /listing?"), page);
    }
  }

  @Override
  public void advance(int id, int step, Page page) {
    askAs(id, "POST /advance?step=" + step + "&");
  }

  @Override
  public Optional<Seat> takeSeat(int id, int step, Seat preferred, Page page) {
    String[] words =
        askAs(id, "POST /take?step=" + step + "&seat=" + preferred.code() + "&").split(" ", -1);
    return words.length == 1 ? Optional.empty() : Optional.of(Seat.of(Long.parseLong(words[1])));
  }

  @Override
  public void freeSeat(int id, int step, Seat seat, Page page) {
    askAs(id, "POST /free?step=" + step + "&seat=" + seat.code() + "&");
  }

  @Override
  public IntConsumer blocker(int train) {
    throw new UnsupportedOperationException("The site has no page that blocks a seat");
  }

  @Override
  public Seats seats(int train) {
    return Messages.read(ask("GET /seats?train=" + train, "", ""), Seats.class);
  }

  @Override
  public boolean isShared() {
    return isShared;
  }

  private String askAs(int customer, String request) {
    return ask(request + "customer=" + customer, "\r\nCookie: " + cookies.apply(customer), "");
  }

  private String ask(String request, String headers, String body) {
    try {
      Connection connection = connections.get();
      if (connection == null) {
        connection = new Connection(port);
        connections.set(connection);
      }
      Connection.Answer answer = connection.ask(request, headers, body);

      return switch (answer.status()) {
        case HTTP_OK -> answer.body();
        case HTTP_NOT_FOUND -> throw new NoSuchElementException(answer.body());
        default -> throw new IllegalStateException(request + " got " + answer);
      };
    } catch (IOException e) {
      connections.remove();
      throw new UncheckedIOException(e);
    }
  }
}
