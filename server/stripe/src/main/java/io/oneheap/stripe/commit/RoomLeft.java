package io.oneheap.stripe.commit;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.store.batch.Forecast;
import io.oneheap.store.batch.SizeBound;
import io.oneheap.stripe.log.Appender;
import io.oneheap.stripe.pipeline.Pipeline;
import io.oneheap.stripe.settings.Capacity;
import io.oneheap.stripe.settings.ServerSettings;

/**
 * Decides at the front whether each batch may grow the store. While there is plenty of room, the
 * back's last report is enough for that. Otherwise it drains, and looks at the store.
 */
final class RoomLeft {
  /** What was free once so many bytes of this view's records were applied, up to a stamp. */
  private record Report(
      long appliedBytes, long stamp, long freeBytes, long freeObjects, long spareObjectBytes) {}

  private final SavedState saved;
  private final Appender log;
  private final Pipeline pipeline;
  private final ServerSettings settings;
  private final Forecast forecast;

  /** Only a small Java heap needs this, since it cannot work on the longest objects. */
  private final SizeBound sizes;

  private final boolean takesAnyLength;
  private Report last;
  private long askedAtBytes;

  RoomLeft(SavedState saved, Appender log, Pipeline pipeline, ServerSettings settings) {
    this.saved = saved;
    this.log = log;
    this.pipeline = pipeline;
    this.settings = settings;
    this.forecast = saved.store().newForecast(Capacity.uncountedBytes(settings));
    this.takesAnyLength =
        Capacity.largestRewriteBytes(settings) >= Limits.OBJECT_BYTES + forecast.slackBytes();
    this.sizes = saved.store().newSizeBound(Capacity.largestRewriteBytes(settings));
    this.last = measure(0);
  }

  /** Asks the back for a report, if it has been given records since the last. */
  void refresh() {
    long appliedBytes = log.savedBytes();
    if (appliedBytes > askedAtBytes) {
      askedAtBytes = appliedBytes;
      pipeline.toBack(
          () -> {
            Report report = measure(appliedBytes);
            pipeline.toFrontQuietly(() -> take(report));
          });
    }
  }

  private Report measure(long appliedBytes) {
    SavedParts parts = saved.parts();
    return new Report(
        appliedBytes,
        saved.lastStamp(),
        settings.capacityBytes() - saved.store().usedBytes() - parts.reservedBytes(),
        Capacity.freeObjects(settings, saved.store()) - parts.reservedObjects(),
        sizes.spareBytes());
  }

  private void take(Report report) {
    last = report.appliedBytes >= last.appliedBytes ? report : last;
    forecast.appliedThrough(last.stamp);
    sizes.appliedThrough(last.stamp);
  }

  /** Returns whether a batch may grow the store. If so, later ones find that much less room. */
  boolean find(Input changes, long stamp) {
    if (isPlentyFor(changes, stamp)) {
      return true;
    }
    pipeline.drain();
    take(measure(log.savedBytes()));
    if (isPlentyFor(changes, stamp)) {
      return true;
    } else if (freeBytes() <= 0 || freeObjects() <= 0) {
      return false;
    }
    Forecast.Growth growth = forecast.measure(changes, stamp);
    if (growth.bytes() - Capacity.overrunBytes(settings) > freeBytes()
        || growth.largestBytes() > Capacity.largestRewriteBytes(settings)
        || !(takesAnyLength || sizes.admits(changes, stamp))) {
      return false;
    }
    forecast.add(growth);
    return true;
  }

  private boolean isPlentyFor(Input changes, long stamp) {
    boolean isPlenty =
        freeBytes() > forecast.slackBytes()
            && freeObjects() > forecast.slackObjects()
            && (takesAnyLength || unappliedBytes() + changes.remaining() < last.spareObjectBytes)
            && forecast.overlooks(changes, stamp, takesAnyLength);
    if (isPlenty && !takesAnyLength) {
      sizes.overlook(changes, stamp);
    }
    return isPlenty;
  }

  /** Batches on their way count too, or a burst of large ones would all find room. */
  private long freeBytes() {
    return last.freeBytes - unappliedBytes() - forecast.bytes();
  }

  private long unappliedBytes() {
    return log.unsavedBytes() + log.savedBytes() - last.appliedBytes;
  }

  private long freeObjects() {
    return last.freeObjects - forecast.objects();
  }
}
