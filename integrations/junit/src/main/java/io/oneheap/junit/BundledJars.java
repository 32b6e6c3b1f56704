package io.oneheap.junit;

import io.oneheap.cluster.LocalServer;
import io.oneheap.cluster.NodeSpec;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * The agent's jar and the server's, which this library carries. So a build need not know where they
 * are, and the versions that it chooses for its own libraries do not reach the servers.
 */
final class BundledJars {
  private BundledJars() {}

  /** Has the processes that this JVM starts use them, unless the build has named its own agent. */
  static synchronized void unpack() throws IOException {
    if (System.getProperty(NodeSpec.AGENT_PROPERTY) != null) {
      return;
    }
    Path folder = Files.createTempDirectory("oneheap-junit");
    folder.toFile().deleteOnExit();
    System.setProperty(LocalServer.JAR_PROPERTY, unpack("oneheap-cli.jar", folder));
    System.setProperty(NodeSpec.AGENT_PROPERTY, unpack("oneheap-agent.jar", folder));
  }

  private static String unpack(String name, Path folder) throws IOException {
    Path jar = folder.resolve(name);
    jar.toFile().deleteOnExit();
    try (InputStream bundled = BundledJars.class.getResourceAsStream(name)) {
      Files.copy(Objects.requireNonNull(bundled), jar);
    }
    return jar.toString();
  }
}
