package io.oneheap.node.engine.core;

import io.oneheap.HeapSetupException;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
import io.oneheap.transport.Security;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;

/**
 * A node's settings.
 *
 * @param servers one or more servers of the stripe; the node learns the rest from them
 * @param cacheBytes the bound on cached copies
 * @param timeLimit how long a call waits with no server before it throws
 * @param connectLimit how long the first connection may take
 * @param name a label that operators see
 * @param slowWait how long a wait lasts before it is logged
 */
public record NodeSettings(
    List<Address> servers,
    long cacheBytes,
    Duration timeLimit,
    Duration connectLimit,
    String name,
    Security security,
    Duration slowWait) {
  private static final Duration SLOW_WAIT = Duration.ofSeconds(1);

  public NodeSettings(
      List<Address> servers,
      long cacheBytes,
      Duration timeLimit,
      Duration connectLimit,
      String name,
      Security security) {
    this(servers, cacheBytes, timeLimit, connectLimit, name, security, SLOW_WAIT);
  }

  /** Reads this process's settings, with their defaults. */
  public static NodeSettings load() {
    try {
      Configuration given = Configuration.load();
      Security security = Security.of(given, Party.APPLICATION);
      given.servers().forEach(security::requireAllowed);
      return new NodeSettings(
          given.servers(),
          given.find(Setting.CACHE_SIZE).orElse(Runtime.getRuntime().maxMemory() / 4),
          given.find(Setting.TIMEOUT).orElse(Duration.ofSeconds(30)),
          given.find(Setting.CONNECT_TIMEOUT).orElse(Duration.ofSeconds(10)),
          given.find(Setting.NODE_NAME).orElseGet(NodeSettings::processName),
          security,
          given.find(Setting.SLOW_WAIT).orElse(SLOW_WAIT));
    } catch (SettingsException e) {
      throw new HeapSetupException(String.valueOf(e.getMessage()));
    }
  }

  private static String processName() {
    String pid = "pid " + ProcessHandle.current().pid();
    try {
      return pid + " on " + InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      return pid; // A label is no reason to keep a node from joining.
    }
  }
}
