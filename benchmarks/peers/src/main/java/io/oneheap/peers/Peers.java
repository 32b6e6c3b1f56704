package io.oneheap.peers;

import io.oneheap.bench.servers.Peer;
import io.oneheap.bench.servers.Servers;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.bench.workload.Desk;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.Workload;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import io.oneheap.protocol.net.Address;
import java.util.List;
import java.util.stream.Stream;

/** Every set-up, by the name that {@code --peer} takes. */
public final class Peers implements Peer.Catalog {
  private enum Style {
    HAZELCAST_LOCKS("hazelcast-locks"),
    HAZELCAST_PROCESSORS("hazelcast-processors"),
    VALKEY_LOCKS("valkey-locks"),
    VALKEY_SCRIPTS("valkey-scripts");

    final String label;

    Style(String label) {
      this.label = label;
    }
  }

  @Override
  public List<Peer> peers() {
    Stream<Peer> stores =
        Stream.of(Style.values())
            .flatMap(style -> Stream.<Peer>of(new SetUp(style, false), new SetUp(style, true)));
    return Stream.concat(stores, WebPeer.ALL.stream()).toList();
  }

  private record SetUp(Style style, boolean nearCache) implements Peer {
    @Override
    public String name() {
      return style.label + (nearCache ? "-cached" : "");
    }

    @Override
    public boolean runs(WorkloadKind workload) {
      return switch (workload) {
        case BOOKING, ROAMING, HOT -> true;
        case DAY -> style == Style.HAZELCAST_PROCESSORS;
        case SHOP -> nearCache && (style == Style.HAZELCAST_LOCKS || style == Style.VALKEY_LOCKS);
        default -> false;
      };
    }

    @Override
    public Servers start(WorkloadKind workload, Workspace workspace, Jvm jvm) {
      return switch (style) {
        case HAZELCAST_LOCKS ->
            HazelcastMember.startThree(
                workspace, jvm, /* forLocks= */ true, /* fewThreads= */ true);
        case HAZELCAST_PROCESSORS ->
            HazelcastMember.startThree(
                workspace, jvm, /* forLocks= */ false, /* fewThreads= */ nearCache);
        case VALKEY_LOCKS, VALKEY_SCRIPTS -> ValkeyServers.start(workload, workspace, jvm);
      };
    }

    @Override
    public Workload open(WorkloadKind kind, Scale scale, List<Address> servers, long cacheBytes) {
      if (kind != WorkloadKind.SHOP) {
        return Peer.super.open(kind, scale, servers, cacheBytes);
      }
      Shelves shelves =
          style == Style.VALKEY_LOCKS ? new ValkeyShelves(servers) : new HazelcastShelves(servers);
      return WorkloadKind.shop(new PeerShop(shelves, cacheBytes), scale);
    }

    @Override
    public Desk connect(List<Address> servers, long cacheBytes) {
      Store store =
          switch (style) {
            case HAZELCAST_LOCKS -> new HazelcastLocks(servers, nearCache);
            case HAZELCAST_PROCESSORS ->
                new HazelcastProcessors(
                    HazelcastMaps.connect(servers, /* fewThreads= */ nearCache));
            case VALKEY_LOCKS -> new ValkeyLocks(servers);
            case VALKEY_SCRIPTS -> new ValkeyScripts(servers);
          };
      return new PeerDesk(store, nearCache ? cacheBytes : 0);
    }
  }
}
