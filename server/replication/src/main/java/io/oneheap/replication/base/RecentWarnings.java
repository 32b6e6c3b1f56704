package io.oneheap.replication.base;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What has gone wrong lately, one sentence for each subject. Repeats are logged once. */
public final class RecentWarnings {
  private static final Logger LOG = LoggerFactory.getLogger(RecentWarnings.class);
  private static final long SHOWN_NANOS = 3_000_000_000L;

  private record Trouble(String sentence, long atNanos) {}

  private final Map<String, Trouble> bySubject = new TreeMap<>();
  private final Timing timing;

  public RecentWarnings(Timing timing) {
    this.timing = timing;
  }

  public void report(String subject, String sentence) {
    Trouble last = bySubject.put(subject, new Trouble(sentence, timing.nowNanos()));
    if (last == null || !isRecent(last)) {
      LOG.warn("{}", sentence);
    }
  }

  public List<String> recent() {
    return bySubject.values().stream().filter(this::isRecent).map(Trouble::sentence).toList();
  }

  private boolean isRecent(Trouble trouble) {
    return timing.since(trouble.atNanos) < SHOWN_NANOS;
  }
}
