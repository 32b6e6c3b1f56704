package io.oneheap.admin.client;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.operator.ServerStatus;
import io.oneheap.protocol.operator.Vitals;
import io.oneheap.replication.base.ReplicaSettings;
import io.oneheap.transport.Security;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A yes-or-no question about one server. Each is worked out afresh, so none can stick. */
public enum Probe {
  /** Its core thread answers. */
  LIVE,
  /** It is the active or a mirror, and so counts as a copy. */
  READY,
  /** The other two would go on serving without it. */
  SAFE_TO_STOP;

  /** A probe's answer, and the reason for it. */
  public record Verdict(boolean ok, String reason) {}

  /** Asks from outside the stripe. The server says where the others are. */
  public Verdict check(Address server, Security security) {
    return check(new StripeServers(server, UnaryOperator.identity(), security));
  }

  public Verdict check(StripeServers stripe) {

    try {
      ServerStatus status = stripe.own().status();
      if (this == SAFE_TO_STOP) {
        List<Address> servers = new ArrayList<>(status.servers());
        servers.replaceAll(stripe.route());
        servers.set(status.self(), stripe.server());
        return safeToStop(servers, status, stripe.security());
      }
      return new Verdict(this == LIVE || status.isInStep(), "The server is " + part(status) + ".");
    } catch (IOException e) {
      return silent(e);
    }
  }

  public static Verdict silent(IOException cause) {
    return new Verdict(false, "The server does not answer: " + cause.getMessage());
  }

  private static Verdict safeToStop(List<Address> servers, ServerStatus own, Security security) {
    int self = own.self();
    if (servers.size() == 1) {
      return new Verdict(false, "The server has no mirror.");
    }
    List<Optional<Vitals>> all = StripeServers.askAll(servers, security);
    for (int i = 0; i < all.size(); i++) {
      Optional<ServerStatus> other = all.get(i).map(Vitals::status);
      if (i != self && other.filter(ServerStatus::isInStep).isEmpty()) {
        String state = other.map(status -> "is " + part(status)).orElse("does not answer");
        return new Verdict(false, "Server " + servers.get(i) + " " + state + ".");
      }
      if (own.heap() != 0 && other.filter(status -> status.heap() != own.heap()).isPresent()) {
        return new Verdict(false, "Server " + servers.get(i) + " holds another heap.");
      }
      if (i != self && all.get(i).filter(Probe::hasRoom).isEmpty()) {
        return new Verdict(false, "The disk of server " + servers.get(i) + " is full or unusable.");
      }
    }
    if (all.get(self).filter(Vitals::mirrorsApart).isPresent()) {
      return new Verdict(false, "The other two servers do not reach each other.");
    }
    // A mirror that lags, or is cut off from the active, still calls itself a mirror.
    List<Vitals> copies =
        all.stream().flatMap(Optional::stream).filter(one -> one.status().isInStep()).toList();
    long view = copies.get(0).status().view();
    List<Integer> lagging = laggingAmong(copies, servers, security);
    int mirrors = copies.size() - 1 - lagging.size();
    boolean inStep =
        lagging.stream().allMatch(server -> server == self)
            && copies.stream().allMatch(one -> one.status().view() == view)
            && copies.stream()
                .anyMatch(one -> one.status().isActive() && one.mirrorsInStep() >= mirrors);
    return new Verdict(
        inStep, inStep ? "The other two servers are in step." : "A mirror is not yet in step.");
  }

  /** The active's count allows for a short lag, in which a burst may have come. */
  private static List<Integer> laggingAmong(
      List<Vitals> copies, List<Address> servers, Security security) {
    List<ServerStatus> all = copies.stream().map(Vitals::status).toList();
    long saved = all.stream().mapToLong(one -> one.log().savedPosition()).max().orElseThrow();
    return all.stream()
        .filter(one -> one.log().lastPosition() < saved)
        .map(ServerStatus::self)
        .filter(server -> !MirrorLag.soonReaches(servers.get(server), saved, security))
        .toList();
  }

  /** A full disk goes on saving only until the log's present file ends. */
  private static boolean hasRoom(Vitals server) {
    return server.freeDiskBytes() >= ReplicaSettings.DEFAULTS.segmentBytes();
  }

  private static String part(ServerStatus status) {
    String catchUp = status.log().catchUp();
    return switch (status.role()) {
      case "active" -> "the active";
      case "mirror" -> "a mirror";
      default -> status.role() + (catchUp.isEmpty() ? "" : ", at " + catchUp);
    };
  }

  /** Returns the name that users type. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
