package io.oneheap.junit;

import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Directories;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Three real servers and the nodes that a test starts. Register it with {@code @RegisterExtension}:
 * in a static field for one heap per class, or in an instance field for one heap per test. The logs
 * stay under {@code target/clusters}.
 */
@SuppressWarnings("NullAway.Init") // JUnit's callbacks start the servers before any test runs
public class HeapCluster
    implements BeforeAllCallback, BeforeEachCallback, AfterEachCallback, AfterAllCallback {
  // A node that loads a test class builds its static fields too, so constructing one does nothing.
  private final String packages;
  private final UnaryOperator<ClusterSpec> change;
  private final List<NodeProcess> nodes = new CopyOnWriteArrayList<>();
  private @Nullable ExtensionContext owner;
  private LocalCluster servers;

  /** Its nodes weave these packages, which are separated by commas. */
  public HeapCluster(String packages) {
    this(packages, UnaryOperator.identity());
  }

  /** Starts the servers with a changed spec, such as one with a small {@code --capacity}. */
  public HeapCluster(String packages, UnaryOperator<ClusterSpec> change) {
    this.packages = packages;
    this.change = change;
  }

  /** This JDK, set up to start quickly on a small machine. */
  protected static Jvm smallJvm() {
    return Jvm.quick().plusOptions("-Xmx512m");
  }

  /** How servers and nodes are started. */
  protected Jvm childJvm() {
    return smallJvm();
  }

  /** The servers, to kill, freeze, wipe and start again. */
  public LocalCluster servers() {
    return servers;
  }

  /** Starts a node, which lasts as long as the servers do. */
  public TestNode node(String... jvmOptions) {
    return node(
        new NodeSpec(
            childJvm().plusOptions(servers.nodeOption()).plusOptions(jvmOptions),
            packages,
            servers.addresses()));
  }

  /** Starts a node with its own packages or addresses. */
  public synchronized TestNode node(NodeSpec nodeSpec) {
    Path log = servers.directory().resolve("node-" + nodes.size() + ".log");
    NodeProcess process = NodeProcess.start(nodeSpec, log, TestNodeMain.class);
    nodes.add(process);
    return new TestNode(process);
  }

  /** Starts several nodes at once. */
  public List<TestNode> nodes(int count, String... jvmOptions) {
    return Stream.generate(() -> node(jvmOptions)).limit(count).toList();
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    open(context, "");
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    open(context, "." + context.getRequiredTestMethod().getName());
  }

  @Override
  public void afterEach(ExtensionContext context) {
    close(context);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    close(context);
  }

  private void open(ExtensionContext context, String method) throws IOException {
    if (owner != null) {
      return;
    }
    BundledJars.unpack();
    Path parent = Files.createDirectories(Path.of("target", "clusters"));
    String name = context.getRequiredTestClass().getSimpleName() + method + "-";
    ClusterSpec spec = change.apply(ClusterSpec.defaults().withJvm(childJvm()));
    servers = LocalCluster.launch(Files.createTempDirectory(parent, name), spec);
    owner = context;
    servers.awaitServing();
  }

  private void close(ExtensionContext context) {
    if (!context.equals(owner)) {
      return;
    }
    owner = null;
    nodes.forEach(NodeProcess::kill);
    nodes.clear();
    servers.killAll();
    servers.servers().forEach(server -> Directories.delete(server.directory()));
  }
}
