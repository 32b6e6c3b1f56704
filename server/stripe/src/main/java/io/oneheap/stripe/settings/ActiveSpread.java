package io.oneheap.stripe.settings;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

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
   * Returns the indexes of a stripe's servers, from the one that had best be active. A machine is
   * the better, the fewer other stripes prefer it.
   */
  public static List<Integer> ranking(Topology topology, int stripe) {
    List<Address> others = preferred(topology);
    others.remove(stripe);
    List<Address> servers = topology.servers(stripe);
    return IntStream.range(0, servers.size())
        .boxed()
        .sorted(
            Comparator.comparingLong(
                index -> others.stream().filter(servers.get(index)::sharesHostWith).count()))
        .toList();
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
