package io.oneheap.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.protocol.net.StripeId;
import io.oneheap.replication.disk.FileDirectory;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StripeDirectoriesTest {
  @TempDir Path data;

  @Test
  void aStripeThatIsAddedToAShrunkHeapGetsItsOwnDirectory() throws IOException {
    putFirstOfTwoStripesIn(data);

    assertThat(StripeDirectories.find(data, 0, 2)).isEqualTo(data);
    assertThat(StripeDirectories.find(data, 1, 2)).isEqualTo(data.resolve("stripe-1"));
  }

  @Test
  void anotherStripesOwnDirectoryIsFoundSoThatTheServerRefusesIt() throws IOException {
    Path mistaken = data.resolve("stripe-0");
    putFirstOfTwoStripesIn(mistaken);

    assertThat(StripeDirectories.find(mistaken, 1, 2)).isEqualTo(mistaken);
  }

  private static void putFirstOfTwoStripesIn(Path path) throws IOException {
    try (FileDirectory directory = FileDirectory.open(path)) {
      DataDirectory.createHeap(directory, StripeId.of(7, 0, 2));
    }
  }
}
