package io.oneheap.admin.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import io.oneheap.admin.client.Actives;
import io.oneheap.admin.client.StripeServers;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.HotLock;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Durations;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The console's files, and the state of the heap that its page asks for each second. */
final class Console {
  private static final Gson JSON = new Gson();
  private static final Duration LIMIT = Duration.ofSeconds(1);

  /** A server that does not answer has no status. */
  private record Row(int stripe, String address, @Nullable ServerStatus status) {}

  /** The page turns totals into rates, and histograms into percentiles. An active may be null. */
  private record State(
      long atMillis,
      List<Row> servers,
      List<@Nullable Vitals> actives,
      List<Double> bounds,
      List<HotLock> hotLocks) {}

  private Console() {}

  static byte[] file(String name) throws IOException {
    try (InputStream in = Objects.requireNonNull(Console.class.getResourceAsStream(name))) {
      return in.readAllBytes();
    }
  }

  static byte[] state(StripeServers heap) throws IOException {
    StripeList list = heap.own().status().stripes();
    Topology named = list.topology();
    Topology reached = named.map(heap.route());
    Security security = heap.security();
    long atMillis = Duration.ofNanos(System.nanoTime()).toMillis();
    Iterator<Optional<Vitals>> all = StripeServers.askAll(reached.all(), security).iterator();
    List<Row> rows = new ArrayList<>();
    List<@Nullable Vitals> actives = new ArrayList<>();
    List<Optional<Address>> addresses = new ArrayList<>();
    for (int stripe = 0; stripe < named.count(); stripe++) {
      Vitals active = null;
      Address address = null;
      for (int i = 0; i < named.servers(stripe).size(); i++) {
        Vitals vitals = all.next().filter(one -> !servesAnother(one.status(), list)).orElse(null);
        rows.add(
            new Row(
                stripe,
                named.servers(stripe).get(i).toString(),
                vitals == null ? null : vitals.status()));
        if (vitals != null
            && vitals.status().isActive()
            && (active == null || active.status().view() < vitals.status().view())) {
          active = vitals;
          address = reached.servers(stripe).get(i);
        }
      }
      actives.add(active);
      addresses.add(Optional.ofNullable(address));
    }
    List<Double> bounds =
        Arrays.stream(Durations.bounds()).filter(Double::isFinite).boxed().toList();
    List<Vitals> serving = actives.stream().flatMap(Stream::ofNullable).toList();
    List<HotLock> hotLocks = hotLocks(serving, new Actives(addresses, security, LIMIT));
    return JSON.toJson(new State(atMillis, rows, actives, bounds, hotLocks)).getBytes(UTF_8);
  }

  /** A lost server's address may have gone to another heap. */
  private static boolean servesAnother(ServerStatus server, StripeList list) {
    return list.isKnown() && server.isInStep() && server.stripes().heap() != list.heap();
  }

  /**
   * An open page should cost the nodes nothing, and may show no stored value. So it has no advice
   * or labels.
   */
  private static List<HotLock> hotLocks(List<Vitals> serving, Actives actives) {
    try (actives) {
      return serving.stream().allMatch(active -> active.hotLocks().isEmpty())
          ? List.of()
          : HotLock.of(serving, new Browser(actives), List.of(), null);
    } catch (IOException e) {
      return List.of(); // The next state will show the server as down.
    }
  }
}
