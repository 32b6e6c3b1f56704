package io.oneheap.settings;

import static java.util.stream.Collectors.joining;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The zone of each server that has one. A <i>zone</i> is a set of machines that can fail together.
 * It is written after an address, as in {@code heap-a:7800@east}, and its case does not matter.
 */
public record Zones(Map<Address, String> byServer) {
  public static final Zones NONE = new Zones(Map.of());

  private static final String MARK = "\\s*@\\s*";

  public Zones {
    byServer = Map.copyOf(byServer);
  }

  /** Reads the zones in a list of servers, or of stripes. */
  public static Zones in(String servers) {
    Map<Address, String> found = new HashMap<>();
    for (String server : servers.replaceAll(MARK, "@").split("[,/\\s]+", -1)) {
      String[] parts = server.split("@", 2);
      if (parts.length == 2) {
        if (!parts[1].matches("[\\p{L}\\p{N}._-]{1,63}")) {
          throw new IllegalArgumentException(
              "\"%s\" has no zone's name after its @. Write up to 63 letters, digits, dots and dashes, as in heap-a:7800@east-1."
                  .formatted(server));
        }
        found.put(Address.parse(parts[0]), parts[1].toLowerCase(Locale.ROOT));
      }
    }
    return new Zones(found);
  }

  /** Returns such a list with only its addresses. */
  public static String without(String servers) {
    return servers.replaceAll(MARK + "[^,/\\s]*", "");
  }

  public boolean isEmpty() {
    return byServer.isEmpty();
  }

  public Optional<String> of(Address server) {
    return Optional.ofNullable(byServer.get(server));
  }

  /** Adds the zones of the servers that have none here. */
  public Zones plus(Zones more) {
    Map<Address, String> all = new HashMap<>(more.byServer);
    all.putAll(byServer);
    return new Zones(all);
  }

  /** Writes servers as the cluster's file lists them. */
  public String list(List<Address> servers) {
    return servers.stream()
        .map(server -> server + of(server).map(zone -> "@" + zone).orElse(""))
        .collect(joining(","));
  }

  /** Says of each stripe that the loss of one zone could stop why that is. */
  public List<String> risks(Topology topology) {
    List<String> risks = new ArrayList<>();
    for (int stripe = 0; stripe < topology.count(); stripe++) {
      risk(topology, stripe).ifPresent(risks::add);
    }
    return risks;
  }

  public Optional<String> risk(Topology topology, int stripe) {
    return topology.servers(stripe).stream()
        .flatMap(server -> risk(topology, server).stream())
        .findFirst();
  }

  /** Says so if a server shares its zone with another of its stripe, or if it lacks one. */
  public Optional<String> risk(Topology topology, Address server) {
    String zone = byServer.get(server);
    if (zone == null) {
      return topology.all().stream().noneMatch(byServer::containsKey)
          ? Optional.empty()
          : Optional.of(
              "%s has no zone, though other servers have. Write it as %s@ZONE."
                  .formatted(server, server));
    }
    for (int stripe = 0; stripe < topology.count(); stripe++) {
      List<Address> inZone =
          topology.servers(stripe).stream().filter(one -> zone.equals(byServer.get(one))).toList();
      if (inZone.size() > 1 && inZone.contains(server)) {
        return Optional.of(
            ("Stripe %d has %d servers in the zone %s, so losing that zone would stop it and could"
                    + " lose data. Put each of a stripe's servers in its own zone.")
                .formatted(stripe, inZone.size(), zone));
      }
    }
    return Optional.empty();
  }
}
