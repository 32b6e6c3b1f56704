package io.oneheap.simulator.model;

import io.oneheap.protocol.BucketLayout;
import io.oneheap.simulator.trace.Promise;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one thread has written and seen, and so what it may be shown next. What it learns from
 * unsaved batches lasts only as long as its section, unless the section succeeds.
 */
public final class ThreadView {
  private record LockedRead(LockedCell.Version version, long instant) {}

  private final BatchHistory history;
  private final String thread;

  /** From saved batches alone. */
  private final Floor firmFloor = new Floor();

  /** The part of the floor that taking locks has caused. It only names a broken promise. */
  private final Floor lockFloor = new Floor();

  private Floor floor = new Floor();

  /** The batches of its own node that locks have ordered the thread after. It may see these. */
  private final Set<KnownBatch> orderedAfter = new LinkedHashSet<>();

  /** Those of them that it has seen or written. */
  private final Set<KnownBatch> seenUnsaved = new LinkedHashSet<>();

  private final List<LockedRead> lockedReads = new ArrayList<>();

  /** Its batches with unknown outcomes. If it ever reads past one, that one must have failed. */
  private final List<KnownBatch> owed = new ArrayList<>();

  private @Nullable KnownBatch draft;
  private @Nullable KnownBatch awaited;
  private long writes;

  public ThreadView(BatchHistory history, String thread) {
    this.history = history;
    this.thread = thread;
  }

  public KnownBatch draft() {
    if (draft == null) {
      draft = history.newBatch();
    }
    return draft;
  }

  /** The thread has taken a lock, behind these batches of its own node. */
  public void acquired(long lock, List<KnownBatch> behind) {
    follow(history.floorOf(lock));
    orderedAfter.addAll(behind);
  }

  /** A lock has ordered the thread after one that had seen this much. */
  public void follow(Floor released) {
    firmFloor.raise(released);
    lockFloor.raise(released);
    floor.raise(released);
  }

  /** Adds the saved versions that the thread has seen to a floor. */
  public void passOn(Floor released) {
    released.raise(firmFloor);
  }

  /** Returns the version that the content is. */
  public LockedCell.Version identify(LockedCell cell, List<@Nullable Object> content) {
    int markerAt = cell.kind == LockedCell.Kind.BUCKET ? BucketLayout.KEY : 0;
    KnownBatch batch = markerAt < content.size() ? history.batchOf(content.get(markerAt)) : null;
    LockedCell.Version version = batch == null ? null : versionBy(batch, cell);
    Promise.APPLIED_ONCE.check(version != null, "%s read %s in %s", thread, content, cell);
    return Objects.requireNonNull(version);
  }

  public LockedCell.@Nullable Version versionBy(KnownBatch batch, LockedCell cell) {
    return batch == history.origin ? cell.first() : batch.versionOf(cell);
  }

  public void saw(
      LockedCell.Version version, List<@Nullable Object> content, boolean holdsItsLock) {
    Promise.APPLIED_ONCE.check(
        content.equals(version.content),
        "%s read %s, but %s is %s",
        thread,
        content,
        version,
        version.content);
    KnownBatch batch = version.batch;
    if (batch == draft) {
      return;
    }
    LockedCell cell = version.cell;
    Promise.NEVER_NEW_THEN_OLD.check(
        draft == null || draft.versionOf(cell) == null, "%s lost its write to %s", thread, cell);
    Promise.ACQUIRER_SEES_EARLIER_RELEASES.check(
        version.count >= lockFloor.of(cell),
        "%s read %s, but a lock that it took was released after write %d",
        thread,
        version,
        lockFloor.of(cell));
    Promise.NEVER_NEW_THEN_OLD.check(
        version.count >= floor.of(cell),
        "%s read %s, but has seen write %d or what followed it",
        thread,
        version,
        floor.of(cell));
    learnFrom(batch);
    if (holdsItsLock) {
      lockedReads.add(new LockedRead(version, history.instant()));
    }
    for (KnownBatch unknown : owed) {
      LockedCell.Version written = unknown.versionOf(cell);
      if (written != null && written.count > version.count) {
        history.failed(unknown, thread);
      }
    }
  }

  private void learnFrom(KnownBatch batch) {
    if (batch.fate == KnownBatch.Fate.PUBLISHED && orderedAfter.contains(batch)) {
      seenUnsaved.add(batch);
    } else {
      history.saved(batch, thread);
      firmFloor.raise(batch.floor);
    }
    floor.raise(batch.floor);
  }

  /** With no lock, the thread read a bucket as empty. That could be any of its empty versions. */
  public void sawEmpty(LockedCell bucket) {
    Promise.NEVER_NEW_THEN_OLD.check(
        bucket.mayBe(true, floor.of(bucket)), "%s read %s as empty", thread, bucket);
  }

  /** A scan, which shows saved state only, listed the bucket or passed it over. */
  public void scanned(LockedCell bucket, boolean listed) {
    Promise.NEVER_NEW_THEN_OLD.check(
        bucket.mayBe(!listed, firmFloor.of(bucket)), "%s scanned %s wrongly", thread, bucket);
  }

  /** Returns how many writes the thread has made and not undone. */
  public long writes() {
    return writes;
  }

  public void wrote(LockedCell.Version base, List<@Nullable Object> content) {
    writes++;
    if (base.batch == draft) {
      base.content = content;
    } else {
      draft().versions.add(base.cell.addVersion(draft(), base, content));
    }
  }

  /** Returns what undoes the writes from now on. */
  public Runnable markDraft() {
    Map<LockedCell.Version, List<@Nullable Object>> contents = new LinkedHashMap<>();
    draft().versions.forEach(version -> contents.put(version, version.content));
    long writesBefore = writes;
    return () -> {
      writes = writesBefore;
      draft().versions.retainAll(contents.keySet());
      contents.forEach((version, content) -> version.content = content);
    };
  }

  /** The thread leaves a write lock. Returns the batches that the next local holder is behind. */
  public List<KnownBatch> published(List<Long> writeLocks) {
    if (draft != null && !draft.versions.isEmpty()) {
      draft.fate = KnownBatch.Fate.PUBLISHED;
      draft.publishedAt = history.instant();
      draft.locks = writeLocks;
      draft.builtOn = List.copyOf(seenUnsaved);
      draft.versions.forEach(floor::raise);
      draft.floor = floor.copy();
      seenUnsaved.add(draft);
      orderedAfter.add(draft);
      awaited = draft;
    }
    draft = null;
    return unsavedAhead();
  }

  /** Returns the unsaved batches that the thread is ordered after. */
  public List<KnownBatch> unsavedAhead() {
    orderedAfter.removeIf(batch -> batch.fate != KnownBatch.Fate.PUBLISHED);
    return List.copyOf(orderedAfter);
  }

  /** A release has returned: all that the thread read is saved, and its locks were good. */
  public void vouched() {
    seenUnsaved.forEach(batch -> history.saved(batch, thread));
    seenUnsaved.clear();
    lockedReads.forEach(read -> history.wasCurrent(read.version, read.instant));
    lockedReads.clear();
    firmFloor.raise(floor);
    awaited = null;
  }

  public void failed(boolean outcomeUnknown) {
    if (awaited != null && outcomeUnknown) {
      owed.add(awaited);
    } else if (awaited != null) {
      history.failed(awaited, thread);
    }
    if (draft != null) {
      history.failed(draft, thread);
    }
    awaited = null;
    draft = null;
    seenUnsaved.clear();
    lockedReads.clear();
    floor = firmFloor.copy();
  }

  public void sectionEnded() {
    orderedAfter.clear();
  }
}
