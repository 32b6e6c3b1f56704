package io.oneheap.cli;

import static java.util.stream.Collectors.joining;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Browser.Contents;
import io.oneheap.admin.inspect.Browser.Entry;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows what is saved in the heap. */
abstract class BrowseCommand extends LookCommand {
  private static final int MAX_VALUE_CHARS = 200;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most entries to show, up to 10000. Default: ${DEFAULT-VALUE}.")
  int limit = 100;

  @Command(
      name = "roots",
      sortOptions = false,
      description = "Lists the heap's roots, with the class and id of each.")
  static final class Roots extends BrowseCommand {
    @Override
    boolean look(Actives actives) throws IOException {
      Contents roots = new Browser(actives).roots(limit);
      if (json) {
        showJson(Map.of("size", roots.size(), "roots", roots.entries()));
      } else if (roots.size() == 0) {
        show("The heap has no roots.");
      } else {
        describe(roots, "");
      }
      return true;
    }
  }

  @Command(
      name = "object",
      sortOptions = false,
      description = "Shows an object's class, and its fields or elements as they are saved.")
  @SuppressWarnings("NullAway.Init") // picocli sets the parameter
  static final class One extends BrowseCommand {
    @Parameters(paramLabel = "OBJECT", description = "A root's name, or an id such as @536872961.")
    String object;

    @Override
    boolean look(Actives actives) throws IOException {
      Browser browser = new Browser(actives);
      Contents contents =
          browser
              .object(resolve(browser, object), limit)
              .orElseThrow(() -> failure("The heap has no object %s.", object));
      if (json) {
        showJson(contents);
      } else {
        show("%s %s", contents.type(), contents.id());
        describe(contents, "  ");
      }
      return true;
    }
  }

  @Override
  final void check() {
    require(
        limit >= 1 && limit <= Browser.MAX_ENTRIES,
        "--limit must be from 1 to " + Browser.MAX_ENTRIES + ", not " + limit);
  }

  final void describe(Contents contents, String indent) {
    for (Entry entry : contents.entries()) {
      // A field's name needs no quotes, and neither does a key that looks like one.
      String key =
          entry.key() instanceof String name && name.matches("[A-Za-z_$][\\w$.]*")
              ? name
              : text(entry.key());
      show("%s%s = %s", indent, cut(key), cut(text(entry.value())));
    }
    long more = contents.size() - contents.entries().size();
    if (more > 0) {
      show("%s... and %,d more. See --limit.", indent, more);
    }
  }

  private static String text(@Nullable Object value) {
    if (value instanceof String string) {
      return '"' + string.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    } else if (value instanceof Character character) {
      return "'" + character + "'";
    } else if (value instanceof Browser.Reference reference) {
      return reference.type() + " " + reference.id();
    } else if (value instanceof Browser.Value composite) {
      return composite.parts().stream()
          .map(BrowseCommand::text)
          .collect(joining(", ", composite.type() + "(", ")"));
    }
    return String.valueOf(value);
  }

  private static String cut(String text) {
    return text.length() <= MAX_VALUE_CHARS
        ? text
        : text.substring(0, MAX_VALUE_CHARS) + "... (--json has it all)";
  }
}
