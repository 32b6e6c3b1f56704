package io.oneheap.settings;

import static java.util.Comparator.comparingInt;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Where a new heap's servers go. */
public record Layout(Topology topology, Zones zones) {
  private static final class Machine {
    final Address first;
    final String zone;
    int servers;

    Machine(Address first, String zone) {
      this.first = first;
      this.zone = zone;
    }
  }

  /**
   * Lays stripes over machines. Each stripe takes the three with the fewest servers so far, in
   * three zones if the machines have zones. A machine's servers take ports from its address's up.
   */
  public static Layout over(int stripes, List<Address> addresses, Zones zones) {
    List<Machine> machines = new ArrayList<>();
    for (Address address : addresses) {
      if (!zones.isEmpty() && zones.of(address).isEmpty()) {
        throw new IllegalArgumentException(
            address + " has no zone. Give every machine one, or none.");
      }
      machines.add(new Machine(address, zones.of(address).orElse("machine " + machines.size())));
    }
    requireFit(stripes, machines);
    List<List<Address>> placed = new ArrayList<>();
    Map<Address, String> serversZones = new HashMap<>();
    for (int stripe = 0; stripe < stripes; stripe++) {
      List<Machine> chosen = chooseThree(machines);
      if (!zones.isEmpty()) {
        Collections.rotate(chosen, -stripe); // A stripe prefers its first server as the active.
      }
      List<Address> servers = new ArrayList<>();
      for (Machine machine : chosen) {
        Address server =
            new Address(machine.first.host(), machine.first.port() + machine.servers++);
        servers.add(server);
        zones.of(machine.first).ifPresent(zone -> serversZones.put(server, zone));
      }
      placed.add(servers);
    }
    return new Layout(new Topology(placed), new Zones(serversZones));
  }

  private static void requireFit(int stripes, List<Machine> machines) {
    int most = Machines.STRIPE_SIZE * stripes;
    if (machines.size() < Machines.STRIPE_SIZE || machines.size() > most) {
      throw new IllegalArgumentException(
          "%d stripes need from 3 to %d machines, not %d."
              .formatted(stripes, most, machines.size()));
    }
    List<String> zones = machines.stream().map(machine -> machine.zone).distinct().toList();
    if (zones.size() < Machines.STRIPE_SIZE) {
      throw new IllegalArgumentException(
          "A stripe needs three zones to outlast the loss of one, and these machines are in %s. Add a zone, or leave the zones out."
              .formatted(String.join(" and ", zones)));
    }
    for (String zone : zones) {
      int count = unusedIn(zone, machines);
      if (count > stripes) {
        throw new IllegalArgumentException(
            "The zone %s has %d machines, but %d stripes can use only %d there. Leave some out, or add stripes."
                .formatted(zone, count, stripes, stripes));
      }
    }
  }

  /** Zones with many unused machines go first, so that none is left over. */
  private static List<Machine> chooseThree(List<Machine> machines) {
    List<Machine> best = new ArrayList<>(machines);
    best.sort(
        comparingInt((Machine machine) -> machine.servers)
            .thenComparingInt(machine -> -unusedIn(machine.zone, machines)));
    List<Machine> chosen = new ArrayList<>();
    for (Machine machine : best) {
      if (chosen.size() < Machines.STRIPE_SIZE
          && chosen.stream().noneMatch(other -> other.zone.equals(machine.zone))) {
        chosen.add(machine);
      }
    }
    return chosen;
  }

  private static int unusedIn(String zone, List<Machine> machines) {
    return (int) machines.stream().filter(one -> one.servers == 0 && one.zone.equals(zone)).count();
  }

  /** Returns the stripes as {@code --servers} takes them. */
  @Override
  public String toString() {
    return String.join("/", topology.stripes().stream().map(zones::list).toList());
  }
}
