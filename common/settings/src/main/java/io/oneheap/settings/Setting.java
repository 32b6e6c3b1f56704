package io.oneheap.settings;

import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One setting: its name, and how its value is read. The constants are all that there are. */
public final class Setting<T> {
  private static final List<Setting<?>> ALL = new ArrayList<>();
  private static final Pattern MISTYPED_PATH =
      Pattern.compile("(^|/)\\$[{\\w]|^[\"'\\p{Pi}\\p{Pf}]|[\"'\\p{Pi}\\p{Pf}]$|;\\s|\\s(;|//)");

  public static final Setting<Path> CONFIG = new Setting<>("config", Setting::path);
  public static final Setting<Topology> SERVERS = of("servers", Setting::topology);

  // Turns on mutual TLS, so that only the cluster's own processes reach the heap. Off by default,
  // since one machine needs none and the files must be made first. Set it once a link leaves
  // loopback, or if others use the machine. Its cost is given at ALLOW_PLAINTEXT. See
  // journal/decisions/security.md.
  public static final Setting<Optional<Path>> CREDENTIALS =
      new Setting<>("credentials", Setting::pathOrNone);

  // Lets links leave loopback with no credentials, which saves making them and the cost of TLS:
  // medians of 153,000 bookings a second against 132,000, though runs differed by more. Off by
  // default, since whoever reaches a port can then read and change the heap. Turn it on only where
  // the whole network is trusted. See journal/decisions/security.md.
  public static final Setting<Boolean> ALLOW_PLAINTEXT = of("allow.plaintext", Setting::truth);

  public static final Setting<Path> DATA_DIR = new Setting<>("data.dir", Setting::path);
  public static final Setting<Integer> STRIPE = of("stripe", Setting::number);
  public static final Setting<Integer> INDEX = of("index", Setting::number);
  public static final Setting<Address> LISTEN = of("listen", Address::parse);
  public static final Setting<List<Address>> DIAL = of("dial", Address::parseAll);

  // Serves metrics, probes and the console; that gain has no figure. Off by default, so that a
  // server opens no port that nobody chose. Set it when something is to watch the server. See
  // journal/decisions/monitoring.md.
  public static final Setting<Address> HTTP = of("http", Address::parse);

  // Serves the probes to callers with no certificate; that gain has no figure. Off by default, like
  // HTTP. Set it for Kubernetes and the like. See journal/decisions/deploy.md.
  public static final Setting<Address> PROBES = of("probes", Address::parse);
  public static final Setting<Long> CAPACITY = of("capacity", Units::parseBytes);
  public static final Setting<Duration> LEASE = of("lease.length", Units::parseDuration);

  public static final Setting<String> NODE_NAME = of("node.name", text -> text);
  // Keeps an application's names apart from others' on one heap. Unset by default, since data that
  // is stored has today's names. Set it for a new application. See journal/decisions/namespaces.md.
  public static final Setting<String> NAMESPACE = of("node.namespace", Setting::namespace);
  public static final Setting<Long> CACHE_SIZE = of("cache.size", Units::parseBytes);
  public static final Setting<Boolean> SHIPPING = of("shipping", Setting::truth);
  public static final Setting<Duration> SLOW_WAIT = of("slow.wait", Units::parseDuration);
  public static final Setting<Duration> TIMEOUT = of("timeout", Units::parseDuration);
  public static final Setting<Duration> CONNECT_TIMEOUT =
      of("connect.timeout", Units::parseDuration);

  /** Each stripe's servers on a line of their own. The first stripe's are {@link #SERVERS}. */
  static final List<Setting<Topology>> SERVERS_BY_STRIPE =
      IntStream.range(0, Topology.MAX_STRIPES)
          .mapToObj(stripe -> stripe == 0 ? SERVERS : serversOf(stripe))
          .toList();

  private final String name;
  private final BiFunction<String, Path, T> parser;

  private Setting(String name, BiFunction<String, Path, T> parser) {
    this.name = name;
    this.parser = parser;
    ALL.add(this);
  }

  private static <T> Setting<T> of(String name, Function<String, T> parser) {
    return new Setting<>(name, (text, base) -> parser.apply(text));
  }

  private static Setting<Topology> serversOf(int stripe) {
    Setting<Topology> line = of("stripe." + stripe + ".servers", Setting::topology);
    ALL.remove(line); // It is found by its number, and is no advice for a misspelt name.
    return line;
  }

  static List<Setting<?>> all() {
    return Collections.unmodifiableList(ALL);
  }

  /** Its name in the cluster's file. */
  public String name() {
    return name;
  }

  public String variable() {
    return "ONEHEAP_" + name.toUpperCase(Locale.ROOT).replace('.', '_');
  }

  public String property() {
    return "oneheap." + name;
  }

  /** A relative path starts from {@code base}. */
  T parse(String text, Path base) {
    return parser.apply(text, base);
  }

  /** {@link Configuration#zones} has the rest. */
  private static Topology topology(String text) {
    return Topology.parse(Zones.without(text));
  }

  private static Path path(String text, Path base) {
    if (MISTYPED_PATH.matcher(text).find()
        && !new File(text.startsWith("/") ? null : base.toFile(), text).exists()) {
      throw new IllegalArgumentException(
          "The path "
              + text
              + " has a variable, a stray quote or a comment in it. Write it out,"
              + " and begin a comment with #. If that is its name, create it first.");
    }
    return text.startsWith("~/")
        ? Path.of(System.getProperty("user.home"), text.substring(2))
        : base.resolve(text);
  }

  private static Optional<Path> pathOrNone(String text, Path base) {
    return text.equalsIgnoreCase("none") ? Optional.empty() : Optional.of(path(text, base));
  }

  private static String namespace(String text) {
    if (!text.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException(
          "\""
              + text
              + "\" is no namespace. Use up to 64 ASCII letters, digits, dots, dashes and underscores.");
    }
    return text;
  }

  private static boolean truth(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on", "1" -> true;
      case "false", "no", "off", "0" -> false;
      default -> throw new IllegalArgumentException("\"" + text + "\" is neither true nor false.");
    };
  }

  private static int number(String text) {
    if (!text.matches("-?\\d{1,9}")) {
      throw new IllegalArgumentException("\"" + text + "\" is not a whole number.");
    }
    return Integer.parseInt(text);
  }
}
