package io.oneheap.stripe.core;

import io.oneheap.stripe.memory.MemoryDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Picks up where an earlier release left off. */
final class EarlierRelease {
  private EarlierRelease() {}

  /** Starts a lone server on a copy of a directory among the tests' resources. */
  static TestStripe open(String resource) throws IOException {
    MemoryDirectory directory = new MemoryDirectory();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Path.of("src/test/resources", resource))) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        directory.create(name);
        directory.write(name, 0, ByteBuffer.wrap(Files.readAllBytes(file)));
      }
    }
    return new TestStripe(directory);
  }

  /** Returns the next of the nodes that joined under that release. It has not yet connected. */
  static TestNode returning(TestStripe stripe) {
    TestNode node = stripe.stranger();
    node.joined = true;
    return node;
  }
}
