package promises.run;

import static promises.run.Shell.within;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A slot in which {@code web/Site} runs. {@link Visitor}s are its load, and write its record. */
final class WebNode extends Node {
  static final String NAMESPACE = "promised-carts";
  static final int FIRST_SLOT = 6, COUNT = 2;

  /** For each visitor, when the last step that went well began. */
  final Map<String, Long> served = new ConcurrentHashMap<>();

  /** The way to the latest process that has been ready. */
  volatile Browser browser;

  WebNode(int slot) {
    super(slot);
  }

  static List<WebNode> all() {
    return Node.all.stream().filter(WebNode.class::isInstance).map(WebNode.class::cast).toList();
  }

  @Override
  void start() throws Exception {
    start(Cluster.layout());
  }

  /** Returns once it answers. */
  void start(String servers) throws Exception {
    renumber();
    int port = 21000 + number;
    launch(
        "node" + number,
        servers,
        List.of(
            "-javaagent:lib/oneheap-agent.jar=packages=promises.web",
            "-cp",
            "web-classes:web-lib/*",
            "promises.web.Site",
            "--server.address=127.0.0.1",
            "--server.port=" + port,
            "--spring.application.name=" + NAMESPACE,
            "--spring.session.timeout=2h",
            "--oneheap.session.copied-attributes=receipt"));
    Browser next = new Browser(number, port, process);
    if (!within(180, () -> !isAlive() || next.isAnswered()) || !isAlive()) {
      throw new IOException("node" + number + " did not start");
    }
    browser = next;
  }

  @Override
  List<String> unserved(long since) {
    return isAlive()
        ? served.keySet().stream().filter(name -> served.get(name) < since).toList()
        : List.of("dead");
  }

  @Override
  boolean hasFinished() {
    return served.isEmpty();
  }

  @Override
  void end() throws Exception {
    process.destroy();
    super.end();
  }
}
