package io.oneheap.peers;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.client.config.ClientConfig;
import com.hazelcast.config.EvictionConfig;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.NearCacheConfig;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import io.oneheap.protocol.net.Address;
import java.util.List;

/** A client's maps. It calls each key's owner directly. */
record HazelcastMaps(
    IMap<Integer, byte[]> sessions,
    IMap<Integer, byte[]> details,
    IMap<Integer, byte[]> seatMaps,
    IMap<Integer, Long> fares) {

  static HazelcastMaps connect(List<Address> members, boolean fewThreads) {
    return of(client(members, fewThreads));
  }

  static HazelcastInstance client(List<Address> members, boolean fewThreads) {
    ClientConfig config = new ClientConfig().setProperty("hazelcast.phone.home.enabled", "false");
    if (fewThreads) {
      config
          .setProperty("hazelcast.client.io.input.thread.count", "1")
          .setProperty("hazelcast.client.io.output.thread.count", "1")
          .setProperty("hazelcast.client.response.thread.count", "0");
    }
    config
        .getNetworkConfig()
        .setAddresses(members.stream().map(Address::toString).toList())
        .getAutoDetectionConfig()
        .setEnabled(false);
    config.addNearCacheConfig(
        new NearCacheConfig("fares")
            .setInMemoryFormat(InMemoryFormat.OBJECT)
            .setEvictionConfig(new EvictionConfig().setSize(Integer.MAX_VALUE)));
    config.getSerializationConfig().addSerializerConfig(HazelcastMember.webSessions());
    return HazelcastClient.newHazelcastClient(config);
  }

  static HazelcastMaps of(HazelcastInstance client) {
    return new HazelcastMaps(
        client.getMap("sessions"),
        client.getMap("details"),
        client.getMap("seatMaps"),
        client.getMap("fares"));
  }
}
