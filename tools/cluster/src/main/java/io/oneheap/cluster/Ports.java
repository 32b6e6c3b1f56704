package io.oneheap.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds ports on the loopback address. */
public final class Ports {
  /** The only address that local servers listen on. */
  public static final String HOST = "127.0.0.1";

  // Below Linux's ephemeral range, so no outgoing connection takes a stopped server's port.
  private static final String DEFAULT_RANGE = "12000-32000";
  private static final int TRIES = 100;

  /** The UDP ports of the same numbers tell other JVMs which ports this one has chosen. */
  private static final Map<Integer, DatagramSocket> CLAIMS = new HashMap<>();

  private Ports() {}

  /**
   * Returns the first of {@code count} consecutive ports that are free now. No other JVM chooses
   * them while this one runs, even if nothing listens there. This one chooses them again only once
   * it finds no others. The variable {@code LOCAL_PORTS}, such as {@code 20000-20499}, limits the
   * choice.
   */
  public static int free(int count) {
    String range = System.getenv().getOrDefault("LOCAL_PORTS", DEFAULT_RANGE);
    int[] ends =
        range.matches("\\d{1,5}-\\d{1,5}")
            ? Stream.of(range.split("-")).mapToInt(Integer::parseInt).toArray()
            : new int[2];
    if (ends[0] < 1 || ends[1] > 65_535 || ends[1] - ends[0] + 1 < count) {
      throw new ClusterException(
          "LOCAL_PORTS must span " + count + " ports or more, as " + DEFAULT_RANGE + " does");
    }
    return IntStream.concat(
            draw(ends, count).filter(first -> areNew(first, count)), draw(ends, count))
        .filter(
            first ->
                IntStream.range(first, first + count).allMatch(port -> isFree(port) && claim(port)))
        .findFirst()
        .orElseThrow(() -> new ClusterException("Found no " + count + " free ports on " + HOST));
  }

  private static IntStream draw(int[] ends, int count) {
    return ThreadLocalRandom.current().ints(TRIES, ends[0], ends[1] - count + 2);
  }

  /** One that was chosen before may be free only because its server has yet to start. */
  private static synchronized boolean areNew(int first, int count) {
    return IntStream.range(first, first + count).noneMatch(CLAIMS::containsKey);
  }

  private static synchronized boolean claim(int port) {
    try {
      if (!CLAIMS.containsKey(port)) {
        CLAIMS.put(port, new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
