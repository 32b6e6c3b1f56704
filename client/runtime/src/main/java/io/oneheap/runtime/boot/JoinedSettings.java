package io.oneheap.runtime.boot;

import io.oneheap.HeapSetupException;
import io.oneheap.settings.Configuration;
import io.oneheap.settings.Setting;
import io.oneheap.settings.SettingsException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The settings with which this node joined. It reads no later ones. */
final class JoinedSettings {
  private final Configuration then = load();

  /** Returns the properties that a node would take otherwise if it joined now. */
  List<String> changed() {
    Configuration now = load();
    return Stream.<Setting<?>>of(
            Setting.SERVERS,
            Setting.CREDENTIALS,
            Setting.ALLOW_PLAINTEXT,
            Setting.NODE_NAME,
            Setting.NAMESPACE,
            Setting.CACHE_SIZE,
            Setting.SHIPPING,
            Setting.SLOW_WAIT,
            Setting.TIMEOUT,
            Setting.CONNECT_TIMEOUT)
        .filter(setting -> differs(setting, now))
        .map(Setting::property)
        .toList();
  }

  /** Any one server leads to its whole heap. */
  private boolean differs(Setting<?> setting, Configuration now) {
    return setting.equals(Setting.SERVERS)
        ? Collections.disjoint(then.servers(), now.servers())
        : !then.find(setting).equals(now.find(setting));
  }

  private static Configuration load() {
    try {
      return Configuration.load();
    } catch (SettingsException e) {
      throw new HeapSetupException(String.valueOf(e.getMessage()));
    }
  }
}
