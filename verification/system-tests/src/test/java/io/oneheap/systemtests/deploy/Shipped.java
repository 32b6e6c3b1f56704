package io.oneheap.systemtests.deploy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.oneheap.systemtests.harness.Program;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.yaml.snakeyaml.Yaml;

/** Reads the files that the archive has under {@code deploy}. */
final class Shipped {
  static final Path DIRECTORY = Program.ROOT.resolve("tools/release/deploy");

  private Shipped() {}

  static String text(String name) throws IOException {
    return Files.readString(DIRECTORY.resolve(name));
  }

  /** Returns each document of some YAML or JSON. */
  static List<JsonNode> parse(String text) {
    List<JsonNode> documents = new ArrayList<>();
    new Yaml().loadAll(text).forEach(one -> documents.add(new ObjectMapper().valueToTree(one)));
    return documents;
  }
}
