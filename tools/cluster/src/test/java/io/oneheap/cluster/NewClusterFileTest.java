package io.oneheap.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NewClusterFileTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "servers = ",
        "stripe-0-servers: ",
        "Servers=",
        "export ONEHEAP_STRIPES_0_SERVERS="
      })
  void theServersAreReplaced_howeverTheyAreSpelt(String name, @TempDir Path folder)
      throws IOException {
    Path file =
        Files.write(
            folder.resolve("file"), List.of("# servers = a:1", name + "b:1", "capacity = 1g"));

    NewClusterFile.relist(file, new Topology(List.of(List.of(new Address("c", 1)))));

    assertThat(Files.readAllLines(file))
        .containsExactly("# servers = a:1", "capacity = 1g", "servers = c:1");
  }
}
