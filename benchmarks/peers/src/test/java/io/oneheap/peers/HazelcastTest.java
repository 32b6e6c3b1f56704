package io.oneheap.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.hazelcast.client.HazelcastClient;
import com.hazelcast.core.HazelcastInstance;
import io.oneheap.bench.servers.Peer;
import io.oneheap.bench.workload.Findings;
import io.oneheap.bench.workload.Ledger;
import io.oneheap.bench.workload.Ledgers;
import io.oneheap.bench.workload.Scale;
import io.oneheap.bench.workload.Workload;
import io.oneheap.bench.workload.WorkloadKind;
import io.oneheap.cluster.Ports;
import io.oneheap.protocol.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both styles of store, on one member in this JVM. So few sessions make some carts fill up. */
class HazelcastTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"valkey-locks, DAY", "hazelcast-locks, DAY", "hazelcast-processors, SPILL"})
  void aPeerDeclinesAWorkloadThatItCannotRun(String name, WorkloadKind kind) {
    assertThat(Peer.named(name).runs(kind)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "hazelcast-locks-cached, BOOKING",
    "hazelcast-locks-cached, SHOP",
    "hazelcast-processors-cached, BOOKING",
    "hazelcast-processors-cached, DAY"
  })
  void theWorkloadPassesItsAudit(String name, WorkloadKind kind) throws IOException {
    List<Address> members = List.of(new Address(Ports.HOST, Ports.free(1)));
    HazelcastInstance member = HazelcastMember.join(members, 0, name.contains("locks"));
    try {
      Workload booking =
          Peer.named(name).open(kind, new Scale(1, 30, 2, 7, true), members, 1 << 20);
      IntStream.range(0, booking.items()).forEach(booking::load);
      Path file = directory.resolve("ledger");
      Workload.Post post = new Workload.Post(0, Ledger.open(file, booking.counters()), age -> {});
      for (int thread = 0; thread < 30; thread++) {
        Workload.Client client = booking.client(post, thread, new SplittableRandom(thread));
        IntStream.range(0, 40).forEach(unused -> client.request());
      }

      Findings findings = new Findings();
      Ledgers ledgers = Ledgers.read(file);
      IntStream.range(0, booking.items()).forEach(item -> booking.audit(item, ledgers, findings));
      assertThat(findings.conclude()).isEmpty();
      assertThat(findings.seatsInCarts()).isGreaterThan(8);
    } finally {
      HazelcastClient.shutdownAll();
      member.getLifecycleService().terminate();
    }
  }
}
