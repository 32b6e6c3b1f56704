package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Usage;
import io.oneheap.cluster.ClusterException;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "usage",
    sortOptions = false,
    description = {
      "Counts the heap's objects and bytes, by root and by class, while it serves.",
      "An object that several roots reach counts for the nearest."
    })
final class UsageCommand extends LookCommand {
  private static final int MAX_ROWS = 1000;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most roots, and classes, to show, up to 1000. Default: ${DEFAULT-VALUE}.")
  int limit = 20;

  @Override
  void check() {
    require(
        limit >= 1 && limit <= MAX_ROWS,
        "--limit must be from 1 to " + MAX_ROWS + ", not " + limit);
  }

  @Override
  boolean look(Actives actives) throws IOException {
    Usage usage;
    try {
      usage = Usage.count(actives, limit);
    } catch (OutOfMemoryError e) {
      throw new ClusterException(
          "This command needs more memory to count this heap. Set JDK_JAVA_OPTIONS=-Xmx8g, or more.");
    }
    if (json) {
      showJson(usage);
      return true;
    }
    describe("ROOT", usage.roots());
    describe("CLASS", usage.classes());
    describe(usage.reached().objects(), usage.reached().bytes(), "reached from roots");
    describe(
        usage.stored().objects(),
        usage.stored().bytes(),
        "stored, with garbage, what only nodes hold, and the heap's own tables");
    return true;
  }

  private void describe(String heading, Usage.Table table) {
    show("%13s %16s  %s", "OBJECTS", "BYTES", heading);
    table.rows().forEach(row -> describe(row.objects(), row.bytes(), row.name()));
    if (table.omitted() > 0) {
      show("%30s  ... and %,d more. See --limit.", "", table.omitted());
    }
    show("");
  }

  private void describe(long objects, long bytes, String what) {
    show("%,13d %,16d  %s", objects, bytes, what);
  }
}
