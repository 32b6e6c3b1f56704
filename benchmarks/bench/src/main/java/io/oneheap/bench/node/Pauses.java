package io.oneheap.bench.node;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.GcInfo;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/** Notes each time that the collector stops this JVM. Thread-safe. */
public final class Pauses {
  /**
   * @param isYoung whether it was a young collection
   * @param survivedBytes what the survivor space held afterwards, and what the old one gained
   */
  public record Pause(long millis, boolean isYoung, long survivedBytes) {}

  private final List<Pause> noted = new ArrayList<>();

  Pauses() {
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener((notification, unused) -> note(notification), null, null);
    }
  }

  /** Returns the pauses since the last call. */
  synchronized List<Pause> take() {
    List<Pause> taken = List.copyOf(noted);
    noted.clear();
    return taken;
  }

  private synchronized void note(Notification notification) {
    GarbageCollectionNotificationInfo collection =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
    String action = collection.getGcAction();
    if (action.equals("end of GC cycle")) {
      return; // A concurrent collector reports its pauses apart.
    }
    GcInfo info = collection.getGcInfo();
    Map<String, MemoryUsage> after = info.getMemoryUsageAfterGc();
    String old = ".*(Old|Tenured) Gen";
    long promoted = used(after, old) - used(info.getMemoryUsageBeforeGc(), old);
    long survived = used(after, ".*Survivor Space") + Math.max(0, promoted);
    noted.add(new Pause(info.getDuration(), action.equals("end of minor GC"), survived));
  }

  private static long used(Map<String, MemoryUsage> pools, String namePattern) {
    return pools.entrySet().stream()
        .filter(pool -> pool.getKey().matches(namePattern))
        .mapToLong(pool -> pool.getValue().getUsed())
        .sum();
  }
}
