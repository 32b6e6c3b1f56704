package io.oneheap.peers;

import com.hazelcast.config.Config;
import com.hazelcast.config.InMemoryFormat;
import com.hazelcast.config.MapConfig;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.config.SerializerConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import io.oneheap.bench.servers.PeerServers;
import io.oneheap.bench.servers.Servers;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.cluster.CommandChannel;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.net.Address;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.springframework.session.MapSession;
import org.springframework.session.hazelcast.HazelcastSessionSerializer;

/** A Hazelcast server, with one synchronous backup, no discovery and no phoning home. */
public final class HazelcastMember {
  private static final int MEMBERS = 3;
  private static final Duration JOIN_LIMIT = Duration.ofMinutes(2);

  private static final List<String> JVM_OPTIONS =
      List.of(
          "-Xms4g",
          "-Xmx4g",
          "-XX:+UseG1GC",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages",
          "-XX:ActiveProcessorCount=4");

  /** Hazelcast asks for these, and is slower without them. */
  static final List<String> ACCESS =
      List.of(
          "--add-modules=java.se",
          "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED",
          "--add-opens=java.base/java.lang=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "--add-opens=java.management/sun.management=ALL-UNNAMED",
          "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED");

  /** Pools that fit the cores help locks and cached processors, but not processors on a hot key. */
  private static final List<String> FEW_THREADS =
      List.of(
          "-Dhazelcast.operation.thread.count=2",
          "-Dhazelcast.io.thread.count=1",
          "-Dhazelcast.operation.response.thread.count=1");

  private HazelcastMember() {}

  static Servers startThree(Workspace workspace, Jvm given, boolean forLocks, boolean fewThreads) {
    int port = Ports.free(MEMBERS);
    List<Address> addresses =
        IntStream.range(port, port + MEMBERS).mapToObj(p -> new Address(Ports.HOST, p)).toList();
    Jvm jvm =
        new Jvm(given.javaHome(), JVM_OPTIONS, given.cpus())
            .plusOptions(ACCESS)
            .plusOptions(fewThreads ? FEW_THREADS : List.of())
            .plusOptions(given.options());
    List<NodeProcess> members = new ArrayList<>();
    for (int index = 0; index < MEMBERS; index++) {
      var log = workspace.directory().resolve("server-" + index + ".log");
      String[] arguments =
          Stream.concat(Stream.of(forLocks, index), addresses.stream())
              .map(String::valueOf)
              .toArray(String[]::new);
      members.add(
          workspace.start(
              () -> NodeProcess.startWithoutAgent(jvm, log, HazelcastMember.class, arguments),
              NodeProcess::kill));
    }
    members.forEach(member -> member.receive(JOIN_LIMIT));
    return new PeerServers(addresses, members.stream().map(NodeProcess::pid).toList());
  }

  /** Takes whether clients lock, this member's index, and then every member's address. */
  public static void main(String[] args) {
    CommandChannel channel = CommandChannel.open();
    List<Address> members = Stream.of(args).skip(2).map(Address::parse).toList();
    join(members, Integer.parseInt(args[1]), Boolean.parseBoolean(args[0]));
    channel.send("");
  }

  /** A member for entry processors that no benchmark started, as on a machine of its own. */
  public static final class OnItsOwn {
    private OnItsOwn() {}

    /** Takes this member's index, and then every member's address. */
    public static void main(String[] args) {
      List<Address> members =
          Stream.of(args).skip(1).map(Address::parse).map(OnItsOwn::numeric).toList();
      join(members, Integer.parseInt(args[0]), /* forLocks= */ false);
    }

    /** Members that are listed by name, but known by number, each form a cluster of their own. */
    private static Address numeric(Address named) {
      String ip = new InetSocketAddress(named.host(), named.port()).getAddress().getHostAddress();
      return new Address(ip, named.port());
    }
  }

  static HazelcastInstance join(List<Address> members, int index, boolean forLocks) {
    Config config =
        new Config()
            .setProperty("hazelcast.phone.home.enabled", "false")
            .setProperty("hazelcast.socket.bind.any", "false")
            .setProperty("hazelcast.shutdownhook.enabled", "false")
            .setProperty("hazelcast.wait.seconds.before.join", "0")
            .setProperty("hazelcast.initial.min.cluster.size", Integer.toString(members.size()));
    NetworkConfig network =
        config.getNetworkConfig().setPort(members.get(index).port()).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface(members.get(index).host());
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    network
        .getJoin()
        .getTcpIpConfig()
        .setEnabled(true)
        .setMembers(members.stream().map(Address::toString).toList());
    config.addMapConfig(
        new MapConfig("default")
            .setBackupCount(1)
            .setStatisticsEnabled(false)
            .setInMemoryFormat(forLocks ? InMemoryFormat.BINARY : InMemoryFormat.OBJECT));
    config
        .getSerializationConfig()
        .addSerializerConfig(webSessions())
        .addDataSerializableFactory(HazelcastProcessors.FACTORY, HazelcastProcessors::create);
    return Hazelcast.newHazelcastInstance(config);
  }

  /** Spring Session's fast serializer, which members and clients must both have. */
  static SerializerConfig webSessions() {
    return new SerializerConfig()
        .setImplementation(new HazelcastSessionSerializer())
        .setTypeClass(MapSession.class);
  }
}
