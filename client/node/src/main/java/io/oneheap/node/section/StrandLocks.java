package io.oneheap.node.section;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Mode;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the runtime may ask and say about one strand's shared locks. These are the locks that the
 * strand has taken itself, and not those that a shipped section's caller holds.
 */
public final class StrandLocks {
  private final Strand strand;

  StrandLocks(Strand strand) {
    this.strand = strand;
  }

  public int count() {
    return strand.holds.count();
  }

  public boolean any() {
    return count() > 0;
  }

  public boolean include(Handle lock) {
    return strand.holds.on(lock) != null;
  }

  /** Returns whether it serves a shipped section, in a run that keeps this write lock already. */
  public boolean areKeptForRun(Handle lock) {
    Hold hold = strand.shipped == null ? null : strand.holds.on(lock);
    return hold != null && hold.mode == Mode.WRITE && hold.keptFor == null;
  }

  /** Returns whether an atomic body has left the lock, and keeps it until its end. */
  public boolean keep(Handle lock) {
    return strand.holds.kept.contains(lock);
  }

  /** Returns the first that it took. There must be one. */
  public Handle outermost() {
    return strand.holds.get(0).lock.handle;
  }

  /** Returns something that stands for its latest hold, and differs each time a lock is taken. */
  public @Nullable Object latestHold() {
    return any() ? strand.holds.get(count() - 1) : null;
  }

  /** Returns whether its thread has entered an unshared monitor inside its latest shared lock. */
  public boolean haveMonitorInside() {
    return strand.reads.early.locks.monitors() > strand.holds.get(count() - 1).monitorsOutside;
  }

  public @Nullable MonitorBlock innermostBlock() {
    return strand.holds.innermostBlock;
  }

  /** Counts those under which it has unpublished writes. */
  public int countWrittenUnder() {
    long writes = strand.writes().count();
    return strand.hasDrafts()
        ? (int) strand.holds.all().stream().filter(hold -> hold.writesBefore != writes).count()
        : 0;
  }

  /** Returns the number of a held lock's grant. Later grants have higher ones. */
  public long tokenOf(Handle lock) {
    return strand.holds.require(lock).lock.token;
  }

  /** Names the lock that the writers of a held read-write lock also hold. */
  public void setWritersGate(Handle lock, @Nullable Handle gate) {
    strand.holds.require(lock).writersGate = gate;
  }

  /** Has a held lock stand for those that other strands hold on this one's behalf. */
  public void standFor(Handle own, List<Handle> others) {
    strand.holds.standFor(own, others);
  }

  /** Names the thread on whose behalf the strand holds its locks, for reports. Null ends that. */
  public void holdFor(@Nullable Supplier<@Nullable Thread> thread) {
    strand.standsFor = thread;
  }

  /** Names the thread that will release its locks. */
  public void leaveTo(@Nullable Thread keeper) {
    strand.thread = keeper;
  }

  /** Has its wait for readers end once a test passes. Null ends that. */
  public void giveWayIf(@Nullable BooleanSupplier test) {
    strand.stall.givesWay = test;
  }

  /** Has it throw if it asks for a lock that its thread holds for another node's call. */
  public void bar(Handle lock) {
    strand.barredLock = lock;
  }
}
