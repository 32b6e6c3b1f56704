package io.oneheap.bench.workload;

import com.larkspur.BookingService;
import io.oneheap.NodeStatistics;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Supplier;

/**
 * Unlocked reads of whole sessions, by Zipf 0.99, on nodes that can cache a tenth of their data.
 * The items are the sessions. Nothing changes them.
 */
final class Spill implements Workload {
  /** Three small fields, a cart of 8 numbers, 240 texts of 36 letters and 120 more numbers. */
  private static final long SESSION_FIELD_BYTES = 3 * 8 + 8 * 8 + 240 * 36 + 120 * 8;

  /** A prime above any number of sessions. It keeps popular sessions from being neighbours. */
  private static final long SCATTER = Integer.MAX_VALUE;

  private static final int SCAN_THREADS = 16;

  private final BookingService service;
  private final Desk desk;
  private final Supplier<NodeStatistics> statistics;
  private final Scale scale;
  private final Zipf byPopularity;

  /** What each session's fields added up to when first read. Racing threads store the same. */
  private final long[] sums;

  private final LongAccumulator mostCachedBytes = new LongAccumulator(Math::max, 0);
  private long emptyHeapBytes;
  private double sessionCachedBytes;

  Spill(BookingService service, Desk desk, Supplier<NodeStatistics> statistics, Scale scale) {
    this.service = service;
    this.desk = desk;
    this.statistics = statistics;
    this.scale = scale;
    this.byPopularity = new Zipf(scale.sessions(), 0.99);
    this.sums = new long[scale.sessions()];
  }

  static long cacheBytes(Scale scale) {
    return scale.sessions() * SESSION_FIELD_BYTES / 10;
  }

  @Override
  public int items() {
    return scale.sessions();
  }

  @Override
  public int counters() {
    return 0;
  }

  @Override
  public void load(int item) {
    desk.open(item + 1, RandomSessions.create(scale.seed(), item + 1));
  }

  @Override
  public Client client(Post post, int thread, SplittableRandom random) {
    if (thread == 0) {
      calibrate();
    }
    return () -> {
      // Another thread's traffic can make a hit look like a miss, but never the reverse.
      long receivedBefore = statistics.get().bytesReceived();
      read((int) (byPopularity.next(random) * SCATTER % scale.sessions()));
      NodeStatistics after = statistics.get();
      mostCachedBytes.accumulate(after.cachedBytes());
      return after.bytesReceived() == receivedBefore ? RequestClass.HIT : RequestClass.MISS;
    };
  }

  @Override
  public List<Chore> chores(Post post, double perSecond, SplittableRandom random) {
    AtomicInteger next = new AtomicInteger();
    Client scanner =
        () -> {
          read(next.getAndIncrement() % scale.sessions());
          return RequestClass.SCAN;
        };
    List<Client> scanners = Collections.nCopies(SCAN_THREADS, scanner);
    return List.of(new Chore(perSecond, scanners, /* mustFinish= */ true));
  }

  @Override
  public Map<String, Double> readings() {
    long cacheBytes = cacheBytes(scale);
    return Map.of(
        "bestFixedHitRate", byPopularity.shareOfFirst((int) (cacheBytes / sessionCachedBytes)),
        "sessionCachedBytes", sessionCachedBytes,
        "cacheCapBytes", (double) cacheBytes,
        "mostCachedBytes", (double) mostCachedBytes.getThenReset(),
        "heapGrowthBytes", (double) (liveHeapBytes() - emptyHeapBytes));
  }

  @Override
  public void audit(int item, Ledgers ledgers, Findings findings) {
    Fingerprint session = Fingerprint.audit(desk, scale.seed(), item + 1, findings);
    findings.count("session " + (item + 1), session.revision(), Expected.ZERO);
  }

  /** Measures, while the cache is still empty, how much of it one session takes. */
  private void calibrate() {
    read(0);
    emptyHeapBytes = liveHeapBytes();
    long before = statistics.get().cachedBytes();
    int sample = Math.max(1, scale.sessions() / 200);
    for (int item = 1; item <= sample; item++) {
      read(item % scale.sessions());
    }
    sessionCachedBytes = Math.max(1, (double) (statistics.get().cachedBytes() - before) / sample);
  }

  private void read(int item) {
    SummingPage page = new SummingPage();
    service.glance(item + 1, page);
    long first = sums[item];
    if (first != 0 && first != page.sum()) {
      throw new AssertionError("Session " + (item + 1) + " reads differently than before");
    }
    sums[item] = page.sum();
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
