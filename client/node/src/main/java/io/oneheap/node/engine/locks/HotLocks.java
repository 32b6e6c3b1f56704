package io.oneheap.node.engine.locks;

import static java.util.stream.Collectors.toUnmodifiableMap;

import io.oneheap.node.object.Handle;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the locks that keep coming back to this node, and counts where the program takes them. The
 * public methods need no lock.
 */
public final class HotLocks {
  /** Stands between a hot lock's class and its call site. */
  public static final String AT = " at ";

  private static final int PLACES = 1024;

  /** A lock is hot once it has arrived this often within a period. */
  private static final int HOT_GRANTS = 16;

  private static final long PERIOD_NANOS = 10_000_000_000L;

  /** One lock is singled out in this time, which bounds the cost of finding its call site. */
  private static final long SAMPLE_NANOS = 250_000_000;

  private static final long LOG_NANOS = 600_000_000_000L;
  private static final int MAX_SITES = 100;

  /** A site that has not been found for this long no longer moves a lock. */
  private static final long SITE_NANOS = 60_000_000_000L;

  // Each place keeps the lock that has most of its grants, by majority vote.
  private final long[] locks = new long[PLACES];
  private final int[] grants = new int[PLACES];

  private volatile long suspect;
  private volatile long nowNanos;
  private long periodStartNanos;
  private long sampledAtNanos;

  private final Map<String, Long> samples = new TreeMap<>();
  private final Map<String, String> causes = new HashMap<>();
  private final Map<String, Long> foundAtNanos = new HashMap<>();
  private final Map<String, Long> loggedAtNanos = new HashMap<>();

  public HotLocks(long startNanos) {
    nowNanos = startNanos;
    periodStartNanos = startNanos;
    sampledAtNanos = startNanos;
  }

  public void onWriteGrant(long lock) {
    int place = (int) HashCommon.mix(lock) & (PLACES - 1);
    if (grants[place] == 0) {
      locks[place] = lock;
    }
    grants[place] += locks[place] == lock ? 1 : -1;
    if (locks[place] == lock
        && grants[place] >= HOT_GRANTS
        && nowNanos - sampledAtNanos >= SAMPLE_NANOS) {
      sampledAtNanos = nowNanos;
      suspect = lock;
    }
  }

  public void tick(long now) {
    nowNanos = now;
    if (now - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = now;
      suspect = 0;
      Arrays.fill(grants, 0);
    }
  }

  /** Returns whether the thread that takes this lock should tell {@link #found} where it is. */
  public boolean isSought(Handle lock) {
    return suspect == lock.id();
  }

  /**
   * Counts a hot lock's class and call site. Returns them with the latest known cause, if it is
   * time to log that, and otherwise null.
   */
  public synchronized @Nullable String found(String site, @Nullable String cause) {
    suspect = 0;
    forgetOldSites();
    if (samples.size() == MAX_SITES && !samples.containsKey(site)) {
      return null;
    }
    samples.merge(site, 1L, Long::sum);
    foundAtNanos.put(site, nowNanos);
    if (cause != null && causes.put(site, cause) == null) {
      loggedAtNanos.remove(site);
    }
    boolean due = !loggedAtNanos.containsKey(site);
    if (due) {
      loggedAtNanos.put(site, nowNanos);
    }
    return due ? withCause(site) : null;
  }

  public synchronized Map<String, Long> samples() {
    forgetOldSites();
    return samples.keySet().stream().collect(toUnmodifiableMap(this::withCause, samples::get));
  }

  private void forgetOldSites() {
    foundAtNanos.values().removeIf(at -> nowNanos - at > SITE_NANOS);
    samples.keySet().retainAll(foundAtNanos.keySet());
    loggedAtNanos.values().removeIf(at -> nowNanos - at >= LOG_NANOS);
    causes
        .keySet()
        .removeIf(site -> !samples.containsKey(site) && !loggedAtNanos.containsKey(site));
  }

  private String withCause(String site) {
    String cause = causes.get(site);
    return cause == null ? site : site + " (it " + cause + ")";
  }
}
