package io.oneheap.simulator;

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
final class Viewpoint {
  private record LockedRead(Cell.Version version, long instant) {}

  private final History history;
  private final String thread;

  /** From saved batches alone. */
  private final Floor firmFloor = new Floor();

  /** The part of the floor that taking locks has caused. It only names a broken promise. */
  private final Floor lockFloor = new Floor();

  private Floor floor = new Floor();

  /** The batches of its own node that locks have ordered the thread after. It may see these. */
  private final Set<Batch> orderedAfter = new LinkedHashSet<>();

  /** Those of them that it has seen or written. */
  private final Set<Batch> seenUnsaved = new LinkedHashSet<>();

  private final List<LockedRead> lockedReads = new ArrayList<>();

  /** Its batches with unknown outcomes. If it ever reads past one, that one must have failed. */
  private final List<Batch> owed = new ArrayList<>();

  private @Nullable Batch draft;
  private @Nullable Batch awaited;
  private long writes;

  Viewpoint(History history, String thread) {
    this.history = history;
    this.thread = thread;
  }

  Batch draft() {
    if (draft == null) {
      draft = history.newBatch();
    }
    return draft;
  }

  /** The thread has taken a lock, behind these batches of its own node. */
  void acquired(long lock, List<Batch> behind) {
    Floor released = history.floorOf(lock);
    firmFloor.raise(released);
    lockFloor.raise(released);
    floor.raise(released);
    orderedAfter.addAll(behind);
  }

  /** Returns the version that the content is. */
  Cell.Version identify(Cell cell, List<@Nullable Object> content) {
    int markerAt = cell.kind == Cell.Kind.BUCKET ? 2 : 0;
    Batch batch = markerAt < content.size() ? history.batchOf(content.get(markerAt)) : null;
    Cell.Version version = batch == null ? null : versionBy(batch, cell);
    Promise.APPLIED_ONCE.check(version != null, "%s read %s in %s", thread, content, cell);
    return Objects.requireNonNull(version);
  }

  Cell.@Nullable Version versionBy(Batch batch, Cell cell) {
    return batch == history.origin ? cell.first() : batch.versionOf(cell);
  }

  void saw(Cell.Version version, List<@Nullable Object> content, boolean holdsItsLock) {
    Promise.APPLIED_ONCE.check(
        content.equals(version.content),
        "%s read %s, but %s is %s",
        thread,
        content,
        version,
        version.content);
    Batch batch = version.batch;
    if (batch == draft) {
      return;
    }
    Cell cell = version.cell;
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
    for (Batch unknown : owed) {
      Cell.Version written = unknown.versionOf(cell);
      if (written != null && written.count > version.count) {
        history.failed(unknown, thread);
      }
    }
  }

  private void learnFrom(Batch batch) {
    if (batch.fate == Batch.Fate.PUBLISHED && orderedAfter.contains(batch)) {
      seenUnsaved.add(batch);
    } else {
      history.saved(batch, thread);
      firmFloor.raise(batch.floor);
    }
    floor.raise(batch.floor);
  }

  /** With no lock, the thread read a bucket as empty. That could be any of its empty versions. */
  void sawEmpty(Cell bucket) {
    Promise.NEVER_NEW_THEN_OLD.check(
        bucket.mayBe(true, floor.of(bucket)), "%s read %s as empty", thread, bucket);
  }

  /** A scan, which shows saved state only, listed the bucket or passed it over. */
  void scanned(Cell bucket, boolean listed) {
    Promise.NEVER_NEW_THEN_OLD.check(
        bucket.mayBe(!listed, firmFloor.of(bucket)), "%s scanned %s wrongly", thread, bucket);
  }

  /** Returns how many writes the thread has made and not undone. */
  long writes() {
    return writes;
  }

  void wrote(Cell.Version base, List<@Nullable Object> content) {
    writes++;
    if (base.batch == draft) {
      base.content = content;
    } else {
      draft().versions.add(base.cell.addVersion(draft(), base, content));
    }
  }

  /** Returns what undoes the writes from now on. */
  Runnable markDraft() {
    Map<Cell.Version, List<@Nullable Object>> contents = new LinkedHashMap<>();
    draft().versions.forEach(version -> contents.put(version, version.content));
    long writesBefore = writes;
    return () -> {
      writes = writesBefore;
      draft().versions.retainAll(contents.keySet());
      contents.forEach((version, content) -> version.content = content);
    };
  }

  /** The thread leaves a write lock. Returns the batches that the next local holder is behind. */
  List<Batch> published(List<Long> writeLocks) {
    if (draft != null && !draft.versions.isEmpty()) {
      draft.fate = Batch.Fate.PUBLISHED;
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
  List<Batch> unsavedAhead() {
    orderedAfter.removeIf(batch -> batch.fate != Batch.Fate.PUBLISHED);
    return List.copyOf(orderedAfter);
  }

  /** A release has returned: all that the thread read is saved, and its locks were good. */
  void vouched() {
    seenUnsaved.forEach(batch -> history.saved(batch, thread));
    seenUnsaved.clear();
    lockedReads.forEach(read -> history.wasCurrent(read.version, read.instant));
    lockedReads.clear();
    firmFloor.raise(floor);
    awaited = null;
  }

  void failed(boolean outcomeUnknown) {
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

  void sectionEnded() {
    orderedAfter.clear();
  }
}
