package io.oneheap.settings;

import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Topology;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A process's settings. A flag wins over a system property, that over an environment variable, and
 * that over the cluster's file. Every name and value is checked at once, used here or not.
 */
public final class Configuration {
  private static final Path HERE = Path.of("");
  private static final List<Address> LOCAL_SERVERS = List.of(new Address("127.0.0.1", 7800));

  /**
   * The bare names that belong to the {@code oneheap} script, and to the Spring starter, whose
   * tests check that none is missing.
   */
  private static final String OTHERS = "session.*|caching.*|beans.*|enabled|agentjar";

  private final Map<Setting<?>, Object> values = new HashMap<>();

  private final Map<Setting<?>, String> lastSetIn = new HashMap<>();
  private Optional<Topology> topology = Optional.empty();
  private Zones zones = Zones.NONE;

  private Configuration() {}

  /** A setting as a command line gave it. */
  public record Flag(String name, Setting<?> setting, String value) {}

  /**
   * Reads this process's settings.
   *
   * @throws SettingsException if any is misspelt or malformed
   */
  public static Configuration load(Flag... flags) {
    return load(System.getProperties(), System.getenv(), flags);
  }

  public static Configuration load(
      Properties properties, Map<String, String> environment, Flag... flags) {
    Configuration all = new Configuration();
    for (Flag flag : flags) {
      all.add(flag.name(), flag.setting(), flag.value(), HERE);
    }
    all.gatherStripes();
    all.addProperties(properties, environment.keySet());
    all.gatherStripes();
    all.addEnvironment(environment);
    all.gatherStripes();
    all.find(Setting.CONFIG).ifPresent(all::addFile);
    all.topology.ifPresent(stripes -> all.values.put(Setting.SERVERS, stripes));
    return all;
  }

  @SuppressWarnings("unchecked") // The setting itself made the value.
  public <T> Optional<T> find(Setting<T> setting) {
    return Optional.ofNullable((T) values.get(setting));
  }

  /** Returns the servers of all the stripes that are listed. Any of them knows the others. */
  public List<Address> servers() {
    return find(Setting.SERVERS).map(Topology::all).orElse(LOCAL_SERVERS);
  }

  /** Returns the zones that any source has given to servers. */
  public Zones zones() {
    return zones;
  }

  /** Returns the directory of credentials, if links use TLS. */
  public Optional<Path> credentials() {
    return find(Setting.CREDENTIALS).flatMap(path -> path);
  }

  /** Returns a setting that has no default, or else says how to give it. */
  public <T> T require(Setting<T> setting, String flag) {
    return find(setting)
        .orElseThrow(
            () ->
                new SettingsException(
                    "Give %s, or %s, or %s in the file that --config names."
                        .formatted(flag, setting.variable(), setting.name())));
  }

  private void addProperties(Properties properties, Set<String> variables) {
    // Spring turns every variable into a property. Those are judged as variables.
    Set<String> copied =
        variables.stream()
            .filter(name -> isOurs(name, "oneheap_"))
            .map(SettingNames::bare)
            .collect(Collectors.toSet());
    for (String name : new TreeSet<>(properties.stringPropertyNames())) {
      if (isOurs(name, "oneheap.")) {
        String where = "-D" + name;
        Optional<Setting<?>> setting = lookUp(where, name);
        if (setting.isPresent()) {
          add(where, setting.get(), properties.getProperty(name, ""), HERE);
        } else if (!copied.contains(SettingNames.bare(name))) {
          throw unknown(where, name, known -> "-D" + known.property());
        }
      }
    }
  }

  /** Others set variables too: Kubernetes makes ONEHEAP_PORT for a service of that name. */
  private void addEnvironment(Map<String, String> environment) {
    new TreeMap<>(environment)
        .forEach(
            (name, value) -> {
              if (isOurs(name, "oneheap_")) {
                Optional<Setting<?>> setting = lookUp(name, name);
                if (setting.isPresent()) {
                  add(name, setting.get(), value, HERE);
                } else if (SettingNames.isSlip(name)) {
                  throw unknown(name, name, Setting::variable);
                }
              }
            });
  }

  private void addFile(Path file) {
    Map<Setting<?>, String> seen = new HashMap<>();
    for (ClusterFile.Line line : ClusterFile.read(file)) {
      String where = line.where() + ", " + line.name();
      Setting<?> setting =
          lookUp(where, line.name()).orElseThrow(() -> unknown(where, line.name(), Setting::name));
      if (setting == Setting.CONFIG) {
        throw new SettingsException(where + ": One file cannot name another.");
      }
      String earlier = seen.put(setting, line.where());
      if (earlier != null) {
        throw new SettingsException(where + ": It is also set in " + earlier + ". Keep one.");
      }
      add(where, setting, line.value(), file.toAbsolutePath().resolveSibling(""));
    }
    gatherStripes();
  }

  /** The first source that lists any servers lists them all, so that two heaps are never mixed. */
  private void gatherStripes() {
    List<List<Address>> stripes = new ArrayList<>();
    for (int index = 0; index < Topology.MAX_STRIPES; index++) {
      Setting<Topology> line = Setting.SERVERS_BY_STRIPE.get(index);
      if (values.remove(line) instanceof Topology listed) {
        if (stripes.size() != index) {
          throw new SettingsException(
              "%s: It follows %d stripes. Number the stripes from 0, and list them all in one place."
                  .formatted(lastSetIn.get(line), stripes.size()));
        }
        stripes.addAll(listed.stripes());
      }
    }
    if (topology.isEmpty() && !stripes.isEmpty()) {
      topology = Optional.of(new Topology(stripes));
    }
  }

  private void add(String where, Setting<?> setting, String written, Path base) {
    String text = written.strip().replaceFirst("^([\"'])(.*)\\1$", "$2").strip();
    if (text.isEmpty()) {
      throw new SettingsException(where + ": It has no value. Give one, or leave it out.");
    }
    try {
      lastSetIn.put(setting, where);
      if (Setting.SERVERS_BY_STRIPE.contains(setting)) {
        zones = zones.plus(Zones.in(text));
      }
      values.putIfAbsent(setting, setting.parse(text, base));
    } catch (IllegalArgumentException e) {
      throw new SettingsException(where + ": " + e.getMessage());
    }
  }

  private static boolean isOurs(String name, String prefix) {
    return name.toLowerCase(Locale.ROOT).startsWith(prefix)
        && !SettingNames.bare(name).matches(OTHERS);
  }

  private static Optional<Setting<?>> lookUp(String where, String name) {
    try {
      return SettingNames.find(name);
    } catch (IllegalArgumentException e) {
      throw new SettingsException(where + ": " + e.getMessage());
    }
  }

  private static SettingsException unknown(
      String where, String name, Function<Setting<?>, String> form) {
    return new SettingsException(where + ": " + SettingNames.advice(name, form));
  }
}
