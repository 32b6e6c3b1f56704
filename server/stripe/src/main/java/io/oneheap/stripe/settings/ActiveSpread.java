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
    long[] rivals = rivals(topology, stripe);
    return IntStream.range(0, rivals.length)
        .boxed()
        .sorted(Comparator.comparingLong(index -> rivals[index]))
        .toList();
  }

  /** Returns the index of the mirror that had best succeed a server, if one is the better. */
  public static OptionalInt heir(Topology topology, int stripe, int active) {
    long[] rivals = rivals(topology, stripe);
    List<Integer> mirrors =
        ranking(topology, stripe).stream().filter(index -> index != active).toList();
    return mirrors.size() == 2 && rivals[mirrors.get(0)] < rivals[mirrors.get(1)]
        ? OptionalInt.of(mirrors.get(0))
        : OptionalInt.empty();
  }

  /** Returns, for each of a stripe's servers, how many other stripes prefer its machine. */
  private static long[] rivals(Topology topology, int stripe) {
    List<Address> others = preferred(topology);
    others.remove(stripe);
    return topology.servers(stripe).stream()
        .mapToLong(server -> others.stream().filter(server::sharesHostWith).count())
        .toArray();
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
