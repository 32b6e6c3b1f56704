package io.oneheap.peers;

import com.hazelcast.core.HazelcastInstance;
import io.oneheap.bench.servers.Peer;
import io.oneheap.bench.servers.PeerServers;
import io.oneheap.bench.servers.Servers;
import io.oneheap.bench.servers.Workspace;
import io.oneheap.bench.workload.Desk;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Jvm;
import io.oneheap.protocol.net.Address;
import io.oneheap.web.Site;
import io.oneheap.web.WebSessions;
import java.util.List;
import org.springframework.session.SessionRepository;
import org.springframework.session.hazelcast.HazelcastIndexedSessionRepository;

/** Another place for the sessions of the workload {@code web}. */
record WebPeer(String name, Product product) implements Peer {
  static final List<Peer> ALL =
      List.of(
          new WebPeer("spring-session-valkey", Product.VALKEY),
          new WebPeer("spring-session-hazelcast", Product.HAZELCAST),
          new WebPeer("tomcat-memory", Product.TOMCAT));

  enum Product {
    VALKEY,
    HAZELCAST,
    TOMCAT
  }

  @Override
  public boolean runs(WorkloadKind workload) {
    return workload == WorkloadKind.WEB;
  }

  @Override
  public boolean keepsData() {
    return product != Product.TOMCAT;
  }

  /** Spring Session takes no lock, so the later of two requests at once overwrites the earlier. */
  @Override
  public boolean losesUpdates() {
    return true;
  }

  @Override
  public Servers start(WorkloadKind workload, Workspace workspace, Jvm jvm) {
    return switch (product) {
      case VALKEY -> ValkeyServers.start(workload, workspace, jvm);
      case HAZELCAST ->
          HazelcastMember.startThree(workspace, jvm, /* forLocks= */ false, /* fewThreads= */ true);
      case TOMCAT -> new PeerServers(List.of(), List.of());
    };
  }

  @Override
  public Desk connect(List<Address> servers, long cacheBytes) {
    return switch (product) {
      case VALKEY -> site(new ValkeySessions(servers), new ValkeyScripts(servers));
      case HAZELCAST -> onHazelcast(HazelcastMaps.client(servers, /* fewThreads= */ true));
      case TOMCAT -> Site.inMemory();
    };
  }

  private static Desk onHazelcast(HazelcastInstance client) {
    HazelcastIndexedSessionRepository sessions = new HazelcastIndexedSessionRepository(client);
    sessions.setSessionIdGenerator(WebSessions::newId);
    sessions.afterPropertiesSet();
    return site(sessions, new HazelcastProcessors(HazelcastMaps.of(client)));
  }

  private static Desk site(SessionRepository<?> sessions, ServerSideStore seatMaps) {
    return Site.onSpringSession(new PeerDesk(new WebSessionStore(seatMaps), 0), sessions);
  }
}
