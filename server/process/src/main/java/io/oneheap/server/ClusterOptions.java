package io.oneheap.server;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Party;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Configuration.Flag;
import io.oneheap.settings.Setting;
import io.oneheap.transport.Security;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that belongs to a cluster or calls one. */
public final class ClusterOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster's file. Default: $ONEHEAP_CONFIG. Options override it.")
  @Nullable String file;

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT",
      description = "The servers as nodes reach them, separated by commas, with / between stripes.")
  List<String> servers = new ArrayList<>();

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "Uses TLS, with the credentials in this directory.")
  @Nullable String credentials;

  // Saves making credentials. Off, since anyone on the network could then use the heap: turn it on
  // only where all are trusted. Setting.ALLOW_PLAINTEXT has the figures. See
  // journal/decisions/security.md.
  @Option(
      names = "--allow-plaintext",
      description = "Allows links off loopback with no credentials, which anyone may then use.")
  boolean allowPlaintext;

  private final List<Flag> flags = new ArrayList<>();
  private @Nullable Configuration settings;

  /** Adds an option of the command's own, if it was given. Call this before anything else. */
  public ClusterOptions with(String option, Setting<?> setting, @Nullable Object value) {
    if (value != null) {
      flags.add(new Flag(option, setting, value.toString()));
    }
    return this;
  }

  public Configuration settings() {
    if (settings == null) {
      with("--config", Setting.CONFIG, file);
      with("--servers", Setting.SERVERS, servers.isEmpty() ? null : String.join(",", servers));
      with("--credentials", Setting.CREDENTIALS, credentials);
      with("--allow-plaintext", Setting.ALLOW_PLAINTEXT, allowPlaintext ? "true" : null);
      settings = Configuration.load(flags.toArray(Flag[]::new));
    }
    return settings;
  }

  public List<Address> servers() {
    return settings().servers();
  }

  public Security security(Party self) {
    return Security.of(settings(), self);
  }
}
