package io.oneheap.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdentityWriterTest {
  @Test
  void peersAreWrittenOnlyOnceThereIsAHeap() {
    IdentityWriter writer = new IdentityWriter(null, Identity.first(0, 0, DiskTrust.WHOLE, 0), 3);
    PeerProcesses met = writer.peers().with(1, 77);

    writer.setPeers(met);
    assertThat(writer.isForced()).as("nothing is left to write").isTrue();

    writer.setHeap(5);
    assertThat(writer.isForced()).isFalse();
    assertThat(writer.current().notes().peers()).isEqualTo(met);
  }
}
