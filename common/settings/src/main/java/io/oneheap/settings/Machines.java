package io.oneheap.settings;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** How a heap's servers lie on machines. Servers with the same host share a machine. */
public final class Machines {
  static final int STRIPE_SIZE = 3;

  private Machines() {}

  /** Returns how many stripes have a server on the machine of this one. */
  public static int stripesBeside(Address server, Topology topology) {
    return (int)
        topology.stripes().stream()
            .filter(stripe -> stripe.stream().anyMatch(server::sharesHostWith))
            .count();
  }

  /** Throws unless every stripe has three servers or one, and no address is listed twice. */
  public static void requireWellFormed(Topology topology) {
    for (List<Address> stripe : topology.stripes()) {
      if (stripe.size() != STRIPE_SIZE && stripe.size() != 1) {
        throw new SettingsException(
            "A stripe has three servers, or one for development, not " + stripe.size() + ".");
      }
    }
    Set<Address> seen = new HashSet<>();
    for (Address server : topology.all()) {
      if (!seen.add(server)) {
        throw new SettingsException("Each server needs its own address, and two have " + server);
      }
    }
  }

  /** Says so if losing one machine would stop a stripe. A cluster on loopback is not judged. */
  public static Optional<String> crowding(Topology topology) {
    for (List<Address> stripe : topology.stripes()) {
      for (Address server : stripe) {
        if (!isLoopback(server) && stripe.stream().filter(server::sharesHostWith).count() > 1) {
          return Optional.of(
              ("Stripe %d has two servers on %s, so losing that machine would stop it and could"
                      + " lose data. Put each of a stripe's servers on its own machine.")
                  .formatted(topology.stripes().indexOf(stripe), server.host()));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isLoopback(Address server) {
    return server.host().matches("(?i)localhost|127(\\.\\d+){3}|\\[::1]");
  }
}
