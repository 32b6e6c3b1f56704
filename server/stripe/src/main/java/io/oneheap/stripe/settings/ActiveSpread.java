package io.oneheap.stripe.settings;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;

/** Chooses each stripe's preferred active, from the list of servers alone, so that all agree. */
public final class ActiveSpread {
  private ActiveSpread() {}

  /** Each stripe in turn takes its first server among those whose machine has the fewest so far. */
  private static List<Address> preferred(Topology topology) {
    List<Address> chosen = new ArrayList<>();
    for (List<Address> servers : topology.stripes()) {
      chosen.add(
          servers.stream()
              .min(
                  Comparator.comparingLong(
                      one -> chosen.stream().filter(one::sharesHostWith).count()))
              .orElseThrow());
    }
    return chosen;
  }

  /**
   * Returns the index of the server that should be active rather than this one. There is none if
   * that would free no machine for another stripe.
   */
  public static OptionalInt betterActive(ServerSettings settings, Topology topology) {
    List<Address> servers = topology.servers(settings.stripe());
    Address own = servers.get(settings.self());
    Address preferred = preferred(topology).get(settings.stripe());
    boolean sharesMachine =
        topology.all().stream()
            .anyMatch(other -> other.sharesHostWith(own) && !servers.contains(other));
    return sharesMachine && !preferred.sharesHostWith(own)
        ? OptionalInt.of(servers.indexOf(preferred))
        : OptionalInt.empty();
  }
}
