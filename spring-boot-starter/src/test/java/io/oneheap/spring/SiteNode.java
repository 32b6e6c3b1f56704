package io.oneheap.spring;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.site.Site;
import io.oneheap.cluster.Await;
import io.oneheap.cluster.Jvm;
import io.oneheap.cluster.LocalCluster;
import io.oneheap.cluster.NodeProcess;
import io.oneheap.cluster.NodeSpec;
import io.oneheap.cluster.Ports;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The test site in a process of its own. */
record SiteNode(NodeProcess process, int port) {
  static final Jvm JVM =
      Jvm.current()
          .withJavaHome(Path.of(System.getProperty("child.java.home", "")))
          .plusOptions("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  static SiteNode launch(LocalCluster servers, Jvm jvm, String... settings) {
    int port = Ports.free(1);
    Path log = servers.directory().resolve("site-" + port + ".log");
    Stream<String> own =
        Stream.of(
            "--server.address=" + Ports.HOST,
            "--server.port=" + port,
            "--logging.console.enabled=false",
            "--logging.file.name=" + log);
    String[] arguments = Stream.concat(own, Stream.of(settings)).toArray(String[]::new);
    NodeSpec spec = new NodeSpec(jvm, "com.example.site", servers.addresses());
    return new SiteNode(NodeProcess.start(spec, log, Site.class, arguments), port);
  }

  static ProcessBuilder withoutAgent(Jvm jvm, String... settings) {
    List<String> command = new ArrayList<>(List.of(jvm.java().toString()));
    command.addAll(jvm.options());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Site.class.getName()));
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
