package io.oneheap.systemtests.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import io.oneheap.systemtests.harness.Program;
import io.oneheap.systemtests.harness.Program.Outcome;
import io.oneheap.systemtests.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.StreamSupport;

/**
 * Runs what the Dockerfile and a manifest describe as a plain process. A directory stands for the
 * container's root, and a loopback address for the pod's name and address.
 */
final class Pod implements AutoCloseable {
  final String host;

  private final Path root;
  private final int firstPort;
  private final JsonNode spec;
  private final JsonNode container;
  private final Map<String, String> environment = new LinkedHashMap<>();
  private final Map<String, JsonNode> image = new LinkedHashMap<>();
  private Program running;

  /** It takes three ports. */
  Pod(String manifest, int index, Path directory, int firstPort) throws IOException {
    this.host = host(index);
    this.root = directory.resolve("pod-" + index);
    this.firstPort = firstPort;
    spec =
        Shipped.parse(local("kubernetes/" + manifest)).stream()
            .map(one -> one.at("/spec/template/spec"))
            .filter(JsonNode::isObject)
            .findAny()
            .orElseThrow();
    container = spec.at("/containers/0");
    readDockerfile();
    for (JsonNode variable : container.path("env")) {
      boolean isIndex = variable.at("/valueFrom/fieldRef/fieldPath").asText().contains("pod-index");
      String value = isIndex ? Integer.toString(index) : variable.path("value").asText();
      environment.put(variable.get("name").asText(), value);
    }
    environment.put("JDK_JAVA_OPTIONS", String.join(" ", TestCluster.jvm().options()));
    if (!Files.exists(root)) {
      install();
    }
  }

  static String host(int index) {
    return "127.0.0." + (2 + index);
  }

  private String local(String file) throws IOException {
    return Shipped.text(file)
        .replaceAll("\\b7800\\b", Integer.toString(firstPort))
        .replaceAll("\\b7880\\b", Integer.toString(firstPort + 1))
        .replaceAll("\\b7881\\b", Integer.toString(firstPort + 2))
        .replace("0.0.0.0", host)
        .replace("$(POD).oneheap.$(NAMESPACE).svc", host)
        .replaceAll("/(opt|etc|var/lib)/oneheap", root + "$0");
  }

  private void readDockerfile() throws IOException {
    for (String line : local("Dockerfile").lines().toList()) {
      String[] words = line.split(" ", 2);
      if (words[0].equals("ENV")) {
        String[] pair = words[1].split("=", 2);
        environment.put(pair[0], pair[1].replace("$PATH", System.getenv("PATH")));
      } else if (words[0].matches("ENTRYPOINT|CMD")) {
        image.put(words[0], Shipped.parse(words[1]).get(0));
      }
    }
  }

  private void install() throws IOException {
    Path lib = Files.createDirectories(root.resolve("opt/oneheap/lib"));
    Files.copy(Program.ROOT.resolve("oneheap"), lib.resolveSibling("oneheap"));
    Files.createSymbolicLink(
        lib.resolve("oneheap-cli.jar"), Program.ROOT.resolve("tools/cli/target/oneheap-cli.jar"));
    Files.createDirectories(volume().resolve("lost+found"));
  }

  Path volume() {
    return mountPath("data");
  }

  private Path mountPath(String volume) {
    return Path.of(named(container.get("volumeMounts"), volume).get("mountPath").asText());
  }

  /** Lays the files out as Kubernetes does, behind links. */
  void mountSecret(Path files) throws IOException {
    JsonNode secret = named(spec.get("volumes"), "settings").get("secret");
    for (JsonNode item : secret.get("items")) {
      Path inner = Path.of("..data", item.get("path").asText());
      Path file = mountPath("settings").resolve(inner);
      Files.createDirectories(file.getParent());
      Files.copy(files.resolve(item.get("key").asText()), file);
      Files.setAttribute(file, "unix:mode", secret.get("defaultMode").asInt());
      Path link = mountPath("settings").resolve(inner.getName(1));
      if (!Files.exists(link)) {
        Files.createSymbolicLink(link, inner.subpath(0, 2));
      }
    }
  }

  Program start() {
    JsonNode arguments = container.has("args") ? container.get("args") : image.get("CMD");
    running = exec(image.get("ENTRYPOINT"), arguments);
    return running;
  }

  /** Runs the hook, and then asks the server to end. Returns how the hook ended. */
  Outcome delete() {
    Outcome hook = startHook().finish();
    running.handle().destroy();
    running.finish();
    return hook;
  }

  Program startHook() {
    return exec(container.at("/lifecycle/preStop/exec/command"));
  }

  private Program exec(JsonNode... lists) {
    List<String> command = new ArrayList<>(List.of("env"));
    environment.forEach((name, value) -> command.add(name + "=" + value));
    for (JsonNode words : lists) {
      words.forEach(word -> command.add(word.asText()));
    }
    return Program.of(root, command);
  }

  /** Asks the manifest's {@code startup}, {@code liveness} or {@code readiness} probe. */
  Page probe(String kind) {
    JsonNode request = container.get(kind + "Probe").get("httpGet");
    return get(request.get("port").asText(), request.get("path").asText());
  }

  Page get(String port, String path) {
    return Page.at(host, named(container.get("ports"), port).get("containerPort").asInt(), path);
  }

  private static JsonNode named(JsonNode list, String name) {
    return StreamSupport.stream(list.spliterator(), false)
        .filter(one -> one.get("name").asText().equals(name))
        .findAny()
        .orElseThrow();
  }

  @Override
  public void close() {
    if (running != null) {
      running.close();
    }
  }
}
