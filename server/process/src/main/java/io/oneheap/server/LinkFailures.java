package io.oneheap.server;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why links have failed lately. Callers retry, so each cause is logged once in a while. */
final class LinkFailures {
  private static final Logger LOG = LoggerFactory.getLogger(LinkFailures.class);
  private static final long SHOWN_NANOS = 30_000_000_000L;
  private static final int MAX_SHOWN = 20;
  private static final int MAX_CHARS = 600;

  private final Map<String, Long> loggedAtNanos = new LinkedHashMap<>();

  /** The cause may quote a stranger's certificate, so it is cut to one short line. */
  void report(String host, String cause) {
    String line = ("A link with " + host + " failed: " + cause).replaceAll("\\p{C}", "?");
    String sentence = line.substring(0, Math.min(line.length(), MAX_CHARS)) + ".";
    if (recent().size() < MAX_SHOWN
        && loggedAtNanos.putIfAbsent(sentence, System.nanoTime()) == null) {
      LOG.warn("{}", sentence);
    }
  }

  List<String> recent() {
    loggedAtNanos.values().removeIf(atNanos -> System.nanoTime() - atNanos > SHOWN_NANOS);
    return List.copyOf(loggedAtNanos.keySet());
  }
}
