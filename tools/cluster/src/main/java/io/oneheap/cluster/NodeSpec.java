package io.oneheap.cluster;

import java.nio.file.Files;
import java.nio.file.Path;

/**
 * How to start nodes.
 *
 * @param packages the agent's {@code packages} option
 * @param servers the value of {@code -Doneheap.servers}
 */
public record NodeSpec(Jvm jvm, String packages, String servers) {
  /** The system property that names the agent jar. */
  public static final String AGENT_PROPERTY = "oneheap.agent.jar";

  /** The agent jar that the {@code oneheap} script or the build named. */
  public static Path agentJar() {
    Path jar = Path.of(System.getProperty(AGENT_PROPERTY, ""));
    if (!Files.isRegularFile(jar)) {
      throw new ClusterException(
          "-D" + AGENT_PROPERTY + " does not name the agent jar. Run this through ./oneheap.");
    }
    return jar.toAbsolutePath().normalize();
  }
}
