package io.oneheap.settings;

import io.oneheap.protocol.net.Topology;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Matches the names that people write to settings. Case and separators make no difference. */
final class SettingNames {
  private static final int SLIPS = 2;

  private SettingNames() {}

  /** Returns what is left of a name without case, separators and the product's prefix. */
  static String bare(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("^oneheap|[-._\\[\\]\\s]", "");
  }

  static Optional<Setting<?>> find(String name) {
    String bare = bare(name);
    if (bare.matches("stripes?\\d{1,9}servers")) {
      int stripe = Integer.parseInt(bare.replaceAll("\\D", ""));
      if (stripe >= Topology.MAX_STRIPES) {
        throw new IllegalArgumentException(
            "Stripes are numbered from 0 to at most " + (Topology.MAX_STRIPES - 1) + ".");
      }
      return Optional.of(Setting.SERVERS_BY_STRIPE.get(stripe));
    }
    return Setting.all().stream().filter(setting -> bare(setting.name()).equals(bare)).findAny();
  }

  /** Returns whether an unknown name is a setting's but for a slip or two of the fingers. */
  static boolean isSlip(String name) {
    return distance(nearest(name), name) <= Math.min(SLIPS, bare(name).length() / 3);
  }

  /** Says what to write instead of an unknown name, each setting being spelt as {@code form}. */
  static String advice(String name, Function<Setting<?>, String> form) {
    Setting<?> nearest = nearest(name);
    if (distance(nearest, name) <= Math.max(SLIPS, bare(nearest.name()).length() / 2)) {
      return "There is no such setting. Did you mean " + form.apply(nearest) + "?";
    }
    return Setting.all().stream()
        .map(form)
        .collect(Collectors.joining(", ", "There is no such setting. The settings are ", "."));
  }

  private static Setting<?> nearest(String name) {
    return Setting.all().stream()
        .min(Comparator.comparingInt(setting -> distance(setting, name)))
        .orElseThrow();
  }

  /** Levenshtein's distance. */
  private static int distance(Setting<?> setting, String name) {
    String from = bare(setting.name());
    String to = bare(name);
    int[] row = IntStream.rangeClosed(0, to.length()).toArray();
    for (int i = 0; i < from.length(); i++) {
      int diagonal = row[0]++;
      for (int j = 0; j < to.length(); j++) {
        int replace = diagonal + (from.charAt(i) == to.charAt(j) ? 0 : 1);
        diagonal = row[j + 1];
        row[j + 1] = Math.min(replace, Math.min(row[j], diagonal) + 1);
      }
    }
    return row[to.length()];
  }
}
