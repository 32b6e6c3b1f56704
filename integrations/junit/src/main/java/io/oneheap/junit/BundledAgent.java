package io.oneheap.junit;

import io.oneheap.cluster.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** The agent's jar, which this library carries so that a build need not know where it is. */
final class BundledAgent {
  private BundledAgent() {}

  /** Makes it the agent of the nodes that this JVM starts, unless the build has named another. */
  static synchronized void unpack() throws IOException {
    if (System.getProperty(NodeSpec.AGENT_PROPERTY) != null) {
      return;
    }
    Path folder = Files.createTempDirectory("oneheap-junit");
    Path jar = folder.resolve("oneheap-agent.jar");
    folder.toFile().deleteOnExit();
    jar.toFile().deleteOnExit();
    try (InputStream bundled = BundledAgent.class.getResourceAsStream("oneheap-agent.jar")) {
      Files.copy(Objects.requireNonNull(bundled), jar, StandardCopyOption.REPLACE_EXISTING);
    }
    System.setProperty(NodeSpec.AGENT_PROPERTY, jar.toString());
  }
}
