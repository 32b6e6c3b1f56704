package io.oneheap.simulator.replication;

import static io.oneheap.simulator.world.World.MILLISECOND;
import static io.oneheap.simulator.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.replication.block.FileNames;
import io.oneheap.simulator.world.FakeProcess.Death;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Stopped servers whose logs are deleted, blanked or damaged. */
class LostLogTest extends Story {
  @Test
  void withEveryLogFileDeletedNothingIsServed() throws IOException {
    killAll();
    for (ToyServer server : stripe.servers) {
      deleteLogOf(server);
    }

    assertTheyRefuse("missing or damaged");
    killAll();
    assertTheyRefuse("Fewer than two servers hold the heap");
  }

  @Test
  void withEveryLogFileBlankedNothingIsServed() throws IOException {
    world.runFor(SECOND);
    killAll();
    for (ToyServer server : stripe.servers) {
      for (Map.Entry<String, Long> file : server.disk.files().list().entrySet()) {
        if (FileNames.isSegment(file.getKey())) {
          server
              .disk
              .files()
              .write(file.getKey(), 0, ByteBuffer.allocate(file.getValue().intValue()));
        }
      }
    }

    assertTheyRefuse("missing or damaged");
  }

  @Test
  void oneServersLogIsMadeGoodByTheOthers() throws IOException {
    killAll();
    deleteLogOf(a);
    stripe.servers.forEach(ToyServer::start);

    awaitHealth();
    assertThat(a.machine().count()).isGreaterThan(saved() - 10);
  }

  @Test
  void aLaggingServerIsNotElectedOverAnEmptyDiskAndALogThatWasJustDamaged() throws IOException {
    c.stop(Death.KILL);
    long lagging = c.status().end();
    world.runFor(100 * MILLISECOND);
    killAll();
    a.disk.files().wipe();
    String file = b.disk.files().list().headMap(FileNames.segment(lagging)).lastKey();
    b.disk.files().corrupt(file, (int) (lagging - 1 - FileNames.lastNumber(file)));

    assertTheyRefuse("more was saved");
  }

  private void killAll() {
    stripe.servers.forEach(server -> server.stop(Death.KILL));
  }

  private void assertTheyRefuse(String reason) {
    stripe.servers.forEach(ToyServer::start);
    world.runFor(2 * SECOND);
    assertThat(b.status().troubles()).anyMatch(trouble -> trouble.contains(reason));
    world.runFor(10 * SECOND);
    assertThat(stripe.servers).noneMatch(ToyServer::isGood);
  }

  private static void deleteLogOf(ToyServer server) throws IOException {
    for (String file : server.disk.files().list().keySet()) {
      if (FileNames.isSegment(file)) {
        server.disk.files().delete(file);
      }
    }
  }
}
