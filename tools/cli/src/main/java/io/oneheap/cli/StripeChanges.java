package io.oneheap.cli;

import io.oneheap.admin.client.OperatorLink;
import io.oneheap.admin.client.StatusClient;
import io.oneheap.admin.moves.Rebalance;
import io.oneheap.cli.RunningHeap.Server;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.StripeList;
import io.oneheap.protocol.net.Topology;
import io.oneheap.protocol.operator.Request;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Edits a running heap's list of stripes. Each step looks at the heap afresh, so it outlasts a
 * failover, and repeating a change that is done or half done is harmless.
 */
final class StripeChanges {
  private static final Duration STEP_LIMIT = Duration.ofMinutes(1);
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(2);

  /** Each look opens a connection to every server. */
  private static final Duration REST = Duration.ofMillis(100);

  private final Security security;
  private final Consumer<String> progress;
  private final RunningHeap heap;

  /** What a step last waited for, as a sentence. */
  private String awaited = "";

  StripeChanges(List<Address> seeds, Security security, Consumer<String> progress) {
    this.security = security;
    this.progress = progress;
    this.heap = new RunningHeap(seeds, security);
  }

  /** Returns the list that stripe 0's active has, or throws if there is none. */
  StripeList list() {
    StripeList list = heap.survey().active(0).status().stripes();
    heap.alsoAsk(list.topology().servers(0)); // The seeds may all be in a stripe that goes.
    return list;
  }

  /** Throws unless every stripe serves. */
  void requireServing() {
    heap.survey().actives();
  }

  /** Adds the stripe of these servers, once they are all in step. They get so long to start. */
  void add(int stripe, List<Address> servers, Duration startLimit) {
    Server newcomer = await(startLimit, () -> activeOf(stripe, servers));
    long id = newcomer.status().heap();
    int level = awaitEditor().level();
    if (level > newcomer.status().level()) {
      heap.order(newcomer, link -> link.order(Request.raise(level)));
    }
    edit(
        list -> {
          if (list.id(stripe) == id) {
            return list;
          }
          // Asked after the list was read, so the edit fails if the stripe has joined since.
          ServerStatus now = await(STEP_LIMIT, () -> activeOf(stripe, servers)).status();
          if (now.stripes().heap() == list.heap() && now.heap() == id) {
            // An earlier try has just been saved. This one is refused, and the next look shows
            // that.
            return list.adding(id, servers);
          } else if (now.heap() != id || !now.awaitsAdding()) {
            throw new ClusterException(
                ("Nothing was changed: the stripe on %s is or was part of a heap. Stop its servers,"
                        + " move their directories aside, and create a new one with --dir.")
                    .formatted(newcomer.address()));
          } else if (list.count() != stripe || list.isShrinking()) {
            throw new ClusterException("Another command is changing the stripes. Try again.");
          }
          return list.adding(id, servers);
        });
    awaitAgreement();
    progress.accept("Stripe " + stripe + " is part of the heap.");
  }

  private Optional<Server> activeOf(int stripe, List<Address> servers) {
    Server active = null;
    for (Address server : servers) {
      ServerStatus status = statusOf(server).orElse(null);
      if (status != null && (status.stripe() != stripe || !status.servers().equals(servers))) {
        throw new ClusterException(
            "Nothing was changed: %s runs as a server of stripe %d, with %s, and not of stripe %d, with %s."
                .formatted(server, status.stripe(), status.servers(), stripe, servers));
      } else if (status == null) {
        return Optional.empty();
      } else if (!status.isInStep()) {
        awaited =
            server + " is " + status.role() + ". One of the servers needs what --dir creates.";
        return Optional.empty();
      }
      active = status.isActive() ? new Server(server, status) : active;
    }
    return Optional.ofNullable(active);
  }

  /** Spreads the data evenly over so many stripes, and leaves any later ones empty. */
  void spreadOver(int count) {
    Topology topology = awaitEditor().topology();
    try {
      new Rebalance(topology, security, progress).even(count);
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Waits until the heap lists the stripe of these servers, or they say that they are in no heap. A
   * stripe 0 that runs on older directories would otherwise pass a sound stripe off as a leftover.
   */
  void awaitInOrOut(int stripe, List<Address> servers) {
    await(
        STEP_LIMIT,
        () ->
            editor()
                .filter(active -> active.status().stripes().has(stripe))
                .or(
                    () ->
                        activeOf(stripe, servers)
                            .filter(
                                its -> its.status().awaitsAdding() || its.status().isRemoved())));
  }

  /** Has the heap remove its last stripe, which must own nothing. */
  void remove(int stripe) {
    edit(
        list -> {
          if (list.count() > stripe + 1) {
            throw new ClusterException("Another command is changing the stripes. Try again.");
          }
          return list.has(stripe) && !list.isShrinking() ? list.shrinking(true) : list;
        });
    await(
        STEP_LIMIT,
        () -> {
          awaited =
              "Stripe " + stripe + " goes by itself once it is empty and every stripe serves.";
          return editor().filter(active -> !active.status().stripes().has(stripe));
        });
    awaitAgreement();
    progress.accept("Stripe " + stripe + " is removed.");
  }

  /**
   * Calls off any removal, and any edit that is still on its way. Returns the list that then
   * stands.
   */
  StripeList settle() {
    long before = awaitEditor().stripes().edition();
    StripeList list =
        edit(now -> now.edition() > before && !now.isShrinking() ? now : now.shrinking(false));
    awaitAgreement();
    return list;
  }

  /** Lists a stopped server under a new address. */
  StripeList readdress(Address from, Address to) {
    StripeList before = list();
    Optional<ServerStatus> old = statusOf(from);
    if (old.isPresent() && before.ids().contains(old.get().heap())) {
      throw new ClusterException(
          "Nothing was changed: the server at %s still runs. Stop it first, once `oneheap probe safe-to-stop` agrees."
              .formatted(from));
    }
    Topology wanted = before.moving(from, to).topology();
    ServerStatus there = statusOf(to).orElse(null);
    if (there != null && !isAt(there, to, wanted, before)) {
      throw new ClusterException("Nothing was changed: another server runs at " + to + ".");
    }
    return edit(
        list ->
            list.edition() > before.edition() && list.topology().all().contains(to)
                ? list
                : list.moving(from, to));
  }

  private static boolean isAt(
      ServerStatus server, Address address, Topology wanted, StripeList list) {
    return list.has(server.stripe())
        && (server.heap() == 0 || server.heap() == list.id(server.stripe()))
        && wanted.servers(server.stripe()).indexOf(address) == server.self();
  }

  /** Saves what {@code change} makes of the list, until it returns the list as it is. */
  private StripeList edit(UnaryOperator<StripeList> change) {
    return await(STEP_LIMIT, () -> editor().flatMap(active -> tryEdit(active, change)));
  }

  private Optional<StripeList> tryEdit(Server active, UnaryOperator<StripeList> change) {
    StripeList next = change.apply(active.status().stripes());
    if (next.equals(active.status().stripes())) {
      return Optional.of(next);
    }
    try (OperatorLink link = heap.open(active)) {
      link.order(Request.editStripes(next));
    } catch (IOException e) {
      awaited = String.valueOf(RunningHeap.failure(active, e).getMessage());
    }
    return Optional.empty();
  }

  /** Waits for stripe 0's active, and returns its status. */
  ServerStatus awaitEditor() {
    return await(STEP_LIMIT, this::editor).status();
  }

  private Optional<Server> editor() {
    Optional<Server> active = heap.survey().findActive(0);
    awaited = active.isPresent() ? awaited : heap.noActive(0);
    return active;
  }

  /** Waits until every stripe's active has the list that stripe 0's has. */
  private void awaitAgreement() {
    await(STEP_LIMIT, () -> editor().filter(active -> allHave(active.status().stripes())));
  }

  private boolean allHave(StripeList list) {
    for (int stripe = 0; stripe < list.count(); stripe++) {
      if (heap.findActive(stripe)
          .filter(active -> active.status().stripes().edition() == list.edition())
          .isEmpty()) {
        awaited =
            "Stripe "
                + stripe
                + " has yet to save the new list. Every server must reach all the others.";
        return false;
      }
    }
    return true;
  }

  private Optional<ServerStatus> statusOf(Address server) {
    try {
      return Optional.of(StatusClient.ask(server, security, ANSWER_LIMIT));
    } catch (IOException e) {
      awaited = server + " does not answer (" + e.getMessage() + ").";
      return Optional.empty();
    }
  }

  private <T> T await(Duration limit, Supplier<Optional<T>> look) {
    return Await.value(limit, REST, look)
        .orElseThrow(
            () ->
                new ClusterException(
                    "Gave up after %d s: %s It is safe to repeat the command."
                        .formatted(limit.toSeconds(), awaited)));
  }
}
