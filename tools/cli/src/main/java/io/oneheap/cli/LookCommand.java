package io.oneheap.cli;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import io.oneheap.admin.client.Actives;
import io.oneheap.admin.inspect.Browser;
import io.oneheap.admin.inspect.Nodes;
import io.oneheap.cli.mend.Refusal;
import io.oneheap.cluster.ClusterException;
import io.oneheap.server.ClusterOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that asks the actives about the heap. */
abstract class LookCommand extends Subcommand {
  static final Duration SERVER_LIMIT = Duration.ofSeconds(20);
  private static final Duration NODE_LIMIT = Duration.ofSeconds(2);
  private static final Gson JSON =
      new GsonBuilder().disableHtmlEscaping().serializeNulls().create();

  /** What a terminal would obey, hide or reorder. */
  private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{C}\\p{Zl}\\p{Zp}]");

  private static final Pattern NOT_ASCII = Pattern.compile("[^ -~]");

  @Mixin final ClusterOptions cluster = new ClusterOptions();

  // Turn it on for scripts, which can parse it. Off, since people read the text. It has no measured
  // gain; journal/decisions/monitoring.md covers the command.
  @Option(names = "--json", description = "Prints one line of JSON.")
  boolean json;

  /** Does the work, and returns whether it succeeded. */
  abstract boolean look(Actives actives) throws IOException;

  /** Refuses arguments that are wrong, before any server is asked. */
  void check() {}

  @Override
  final boolean run() {
    check();
    RunningHeap heap = new RunningHeap(cluster).survey();
    try (Actives actives = heap.links(SERVER_LIMIT)) {
      boolean succeeded = look(actives);
      for (int stripe = 0; stripe < heap.stripes(); stripe++) {
        if (heap.findActive(stripe).isEmpty()) {
          remark("oneheap: Stripe " + stripe + " has no active, so this leaves it out.");
        }
      }
      return succeeded;
    } catch (IOException e) {
      throw new ClusterException(String.valueOf(e.getMessage()));
    } catch (Refusal e) {
      throw failure("%s", String.valueOf(e.getMessage()));
    }
  }

  static Nodes askNodes(Actives actives, boolean threads) throws IOException {
    return Nodes.ask(actives, threads, NODE_LIMIT);
  }

  /** Returns the id in a text such as {@code @123}, or null if it is anything else. */
  static @Nullable Long idIn(String text) {
    try {
      long id = text.startsWith("@") ? Long.parseLong(text.substring(1)) : 0;
      return id > 0 ? id : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  /** Returns the id that a user means by an id or by a root's name. */
  static long resolve(Browser browser, String object) throws IOException {
    Long id = idIn(object);
    if (id != null) {
      return id;
    }
    Browser.Entry root =
        browser
            .root(object)
            .orElseThrow(() -> failure("No root is named \"%s\". See `oneheap roots`.", object));
    if (root.value() instanceof Browser.Reference reference) {
      return Long.parseLong(reference.id().substring(1));
    }
    throw failure("The root \"%s\" is a value, which `oneheap roots` shows.", object);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  static ClusterException failure(String format, Object... texts) {
    return new ClusterException(escape(format.formatted(texts), UNPRINTABLE));
  }

  /** Prints a line in which no user's text can be anything but text. */
  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not a dependency.
  final void show(String format, @Nullable Object... arguments) {
    print(escape(String.format(Locale.ROOT, format, arguments), UNPRINTABLE).stripTrailing());
  }

  /** Prints JSON in ASCII, so that it is the same in every locale. */
  final void showJson(Object value) {
    print(escape(JSON.toJson(value), NOT_ASCII));
  }

  private static String escape(String text, Pattern unsafe) {
    return unsafe
        .matcher(text)
        .replaceAll(
            match -> {
              StringBuilder escaped = new StringBuilder();
              match.group().chars().forEach(unit -> escaped.append("\\\\u%04x".formatted(unit)));
              return escaped.toString();
            });
  }
}
