package io.oneheap.node;

import io.oneheap.HeapSetupException;
import io.oneheap.protocol.Units;
import io.oneheap.protocol.net.Address;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * A node's settings.
 *
 * @param servers one or more servers of the stripe; the node learns the rest from them
 * @param cacheBytes the bound on cached copies
 * @param timeLimit how long a call waits with no server before it throws
 * @param connectLimit how long the first connection may take
 * @param name a label that operators see
 */
public record NodeSettings(
    List<Address> servers,
    long cacheBytes,
    Duration timeLimit,
    Duration connectLimit,
    String name) {

  /** Reads the {@code oneheap.*} system properties, with their defaults. */
  public static NodeSettings fromSystemProperties() {
    String quarterOfHeap = Long.toString(Runtime.getRuntime().maxMemory() / 4);
    return new NodeSettings(
        property("oneheap.servers", "127.0.0.1:7800", Address::parseAll),
        property("oneheap.cache.size", quarterOfHeap, Units::parseBytes),
        property("oneheap.timeout", "30s", Units::parseDuration),
        property("oneheap.connect.timeout", "10s", Units::parseDuration),
        "pid " + ProcessHandle.current().pid());
  }

  private static <T> T property(String name, String fallback, Function<String, T> parser) {
    try {
      return parser.apply(System.getProperty(name, fallback));
    } catch (IllegalArgumentException e) {
      throw new HeapSetupException("-D" + name + ": " + e.getMessage());
    }
  }
}
