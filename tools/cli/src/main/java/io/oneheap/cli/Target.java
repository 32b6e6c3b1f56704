package io.oneheap.cli;

import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Cell;
import io.oneheap.cli.mend.TypedKey;
import io.oneheap.cluster.ClusterException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name an object, or one entry of it. */
@SuppressWarnings("NullAway.Init") // picocli sets the parameter
final class Target {
  @Parameters(paramLabel = "OBJECT", description = "A root's name, or an id such as @536872961.")
  String object;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description =
          "A map's key, a set's member or an element's place. For a record, repeat it for each"
              + " component.")
  List<String> key = new ArrayList<>();

  // Finds keys that have a hashCode of their own. Off, since it takes a round trip or three for
  // each
  // entry: turn it on when the command says so. See journal/decisions/mending.md.
  @Option(
      names = "--search",
      description = "Reads a whole large map, if its key is of no common kind.")
  boolean searches;

  boolean hasKey() {
    return !key.isEmpty();
  }

  Cell entryIn(Browser browser, long id) throws IOException {
    return new TypedKey(key)
        .findIn(browser, id, browser.cells(id, 0).orElseThrow(this::missing), searches);
  }

  ClusterException missing() {
    return LookCommand.failure("The heap has no object %s.", object);
  }
}
