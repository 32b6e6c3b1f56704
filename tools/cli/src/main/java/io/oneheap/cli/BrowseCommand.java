package io.oneheap.cli;

import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Browser.Contents;
import io.oneheap.admin.inspect.Browser.Entry;
import io.oneheap.admin.inspect.Cell;
import io.oneheap.admin.inspect.Texts;
import io.oneheap.protocol.Ref;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows what is saved in the heap. */
abstract class BrowseCommand extends LookCommand {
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
      Contents roots = actives.betweenMoves(() -> new Browser(actives).roots(limit));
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
    @Mixin Target target;

    @Override
    boolean look(Actives actives) throws IOException {
      actives.betweenMoves(() -> read(new Browser(actives))).run();
      return true;
    }

    /** Returns what prints the answer. */
    private Runnable read(Browser browser) throws IOException {
      long id = resolve(browser, target.object);
      if (target.hasKey()) {
        Cell cell = target.entryIn(browser, id);
        if (!cell.isMember() && cell.value() instanceof Ref value) {
          id = value.id();
        } else {
          Object key = browser.showKey(cell);
          Entry entry = new Entry(key, cell.isMember() ? key : browser.showValue(cell));
          return () -> showEntry(entry);
        }
      }
      Contents contents = browser.object(id, limit).orElseThrow(target::missing);
      return () -> showObject(contents);
    }

    private void showObject(Contents contents) {
      if (json) {
        showJson(contents);
      } else {
        show("%s %s", contents.type(), contents.id());
        describe(contents, "  ");
      }
    }

    private void showEntry(Entry entry) {
      if (json) {
        showJson(entry);
      } else {
        show("%s", Texts.of(entry.value()));
      }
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
      show("%s%s = %s", indent, cut(Texts.ofKey(entry.key())), cut(Texts.of(entry.value())));
    }
    long more = contents.size() - contents.entries().size();
    if (more > 0) {
      show("%s... and %,d more. See --limit.", indent, more);
    }
  }

  private static String cut(String text) {
    return Texts.cut(text, "... (--json has it all)");
  }
}
