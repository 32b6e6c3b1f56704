package io.oneheap.spring;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.site.Site;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.ClusterSpec;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A web application in a process of its own. */
record SiteNode(NodeProcess process, int port) implements AutoCloseable {
  private static final String CLASS_PATH = "java.class.path";
  private static final String LIBRARY = ".*/(?!oneheap-)[^/]*\\.jar";

  static final Jvm JVM =
      Jvm.current()
          .withJavaHome(Path.of(System.getProperty("child.java.home", "")))
          .plusOptions("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /** As many stripes as {@code -Dstripes} says. */
  static final ClusterSpec SERVERS =
      ClusterSpec.defaults().withJvm(JVM).withStripes(Integer.getInteger("stripes", 1));

  static SiteNode launch(LocalCluster servers, Jvm jvm, String... settings) {
    return launch(servers, jvm, Site.class, settings);
  }

  /** Starts another application, with only these jars and this module's classes. */
  static SiteNode launch(
      LocalCluster servers, List<String> jars, Class<?> main, String... settings) {
    String own = System.getProperty(CLASS_PATH);
    Stream<String> ours =
        Stream.of(own.split(File.pathSeparator)).filter(entry -> !entry.matches(LIBRARY));
    // A child gets the class path that this property shows.
    System.setProperty(
        CLASS_PATH, Stream.concat(ours, jars.stream()).collect(joining(File.pathSeparator)));
    try {
      return launch(servers, JVM, main, settings);
    } finally {
      System.setProperty(CLASS_PATH, own);
    }
  }

  static SiteNode launch(LocalCluster servers, Jvm jvm, Class<?> main, String... settings) {
    int port = Ports.free(1);
    Path log = servers.directory().resolve("site-" + port + ".log");
    Stream<String> own =
        Stream.of(
            "--server.address=" + Ports.HOST,
            "--server.port=" + port,
            "--logging.console.enabled=false",
            "--logging.file.name=" + log);
    String[] arguments = Stream.concat(own, Stream.of(settings)).toArray(String[]::new);
    NodeSpec spec = new NodeSpec(jvm, main.getPackageName(), servers.addresses());
    return new SiteNode(NodeProcess.start(spec, log, main, arguments), port);
  }

  static ProcessBuilder withoutAgent(Jvm jvm, String... settings) {
    List<String> command = new ArrayList<>(List.of(jvm.java().toString()));
    command.addAll(jvm.options());
    command.addAll(List.of("-cp", System.getProperty(CLASS_PATH), Site.class.getName()));
    command.add("--server.address=" + Ports.HOST);
    command.addAll(List.of(settings));
    return new ProcessBuilder(command).redirectErrorStream(true);
  }

  SiteNode awaitServing() throws IOException {
    Await.within(Duration.ofMinutes(2), () -> !process.isRunning() || isListening(port));
    assertThat(isListening(port)).as(Files.readString(process.log())).isTrue();
    return this;
  }

  static boolean isListening(int port) {
    try (Socket socket = new Socket(Ports.HOST, port)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    process.kill();
  }

  /** Gets a page with no session. */
  String get(String path) {
    return new Client().get(this, path);
  }

  long number(String path) {
    return Long.parseLong(get(path));
  }

  long events(String named) {
    return number("/events?named=" + named.replace(' ', '+'));
  }
}
