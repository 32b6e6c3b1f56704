package io.oneheap.admin.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.client.StripeServers;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.HotLock;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.Durations;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.protocol.operator.Vitals;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The console's files, and the state of the stripe that its page asks for each second. */
final class Console {
  private static final Gson JSON = new Gson();
  private static final Duration LIMIT = Duration.ofSeconds(1);

  /** A server that does not answer has no status. */
  private record Row(String address, @Nullable ServerStatus status) {}

  /** The page turns totals into rates, and the two histograms into percentiles. */
  private record State(
      long atMillis,
      List<Row> servers,
      @Nullable Vitals active,
      List<Double> bounds,
      List<HotLock> hotLocks) {}

  private Console() {}

  static byte[] file(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Console.class.getResourceAsStream(name))) {
      return in.readAllBytes();
    }
  }

  static byte[] state(StripeServers stripe) {
    long atMillis = Duration.ofNanos(System.nanoTime()).toMillis();
    List<Optional<Vitals>> all = stripe.all();
    List<Address> names =
        all.get(stripe.self()).map(own -> own.status().servers()).orElse(stripe.servers());
    List<Row> rows = new ArrayList<>();
    Vitals active = null;
    List<HotLock> hotLocks = List.of();
    for (int i = 0; i < all.size(); i++) {
      Vitals vitals = all.get(i).orElse(null);
      rows.add(new Row(names.get(i).toString(), vitals == null ? null : vitals.status()));
      if (vitals != null
          && vitals.status().isActive()
          && (active == null || active.status().view() < vitals.status().view())) {
        active = vitals;
        hotLocks = hotLocks(stripe, i, vitals);
      }
    }
    List<Double> bounds =
        Arrays.stream(Durations.bounds()).filter(Double::isFinite).boxed().toList();
    return JSON.toJson(new State(atMillis, rows, active, bounds, hotLocks)).getBytes(UTF_8);
  }

  /** The nodes are not asked for their advice, since an open page should cost them nothing. */
  private static List<HotLock> hotLocks(StripeServers stripe, int index, Vitals active) {
    if (active.hotLocks().isEmpty()) {
      return List.of();
    }
    Address server = stripe.servers().get(index);
    try (OperatorLink link = OperatorLink.open(server, stripe.security(), LIMIT)) {
      return HotLock.of(active, new Browser(link), List.of());
    } catch (IOException e) {
      return List.of(); // The next state will show the server as down.
    }
  }
}
