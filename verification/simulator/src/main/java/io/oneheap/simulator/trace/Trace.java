package io.oneheap.simulator.trace;

import io.oneheap.protocol.Input;
import io.oneheap.simulator.world.World;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a run did: always in counts, and in words if asked. Asking changes nothing in the run. */
public final class Trace {
  /** Hears each line that a server logs. */
  public Consumer<String> serverLog = line -> {};

  private final World world;
  private final @Nullable Consumer<String> lines;
  private final Object2LongOpenHashMap<String> counts = new Object2LongOpenHashMap<>();

  public Trace(World world, @Nullable Consumer<String> lines) {
    this.world = world;
    this.lines = lines;
  }

  /** Counts an event under {@code what}, and tells it with its details. */
  public void note(Object who, String what, @Nullable Object... details) {
    counts.addTo(what, 1);
    if (lines != null) {
      String text =
          Arrays.deepToString(
              Arrays.stream(details).filter(part -> !(part instanceof Input)).toArray());
      lines.accept(
          String.format(
              Locale.ROOT,
              "%10.6f %-10s %s %s",
              (double) world.nowNanos() / World.SECOND,
              who,
              what,
              text.substring(1, text.length() - 1)));
    }
  }

  public void add(String what, long count) {
    counts.addTo(what, count);
  }

  public long count(String what) {
    return counts.getLong(what);
  }

  public SortedMap<String, Long> counts() {
    return new TreeMap<>(counts);
  }
}
