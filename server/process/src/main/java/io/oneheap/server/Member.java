package io.oneheap.server;

import io.oneheap.protocol.Limits;
import io.oneheap.protocol.MalformedException;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** A live incarnation, as the active knows it during one view. None of this is saved. */
final class Member {
  /** How far an incarnation has got towards its end. */
  enum Life {
    LIVE,
    /** Its expiry is logged. Nothing that it says counts, but its locks are still its own. */
    EXPIRING,
    /** Its expiry is saved. Its grants are there for the taking. */
    EXPIRED
  }

  final long incarnation;
  final String name;

  /** Stands for this member in tables. Not reused within a view. */
  final int number;

  /** Each lock that the node has, and its {@link Grant}. */
  final Long2LongOpenHashMap grants = new Long2LongOpenHashMap();

  final Long2ObjectOpenHashMap<Locks.Request> requests = new Long2ObjectOpenHashMap<>();
  final ArrayDeque<Locks.RidingReturn> ridingReturns = new ArrayDeque<>();

  final PartlySaved partlySaved = new PartlySaved();

  Life life = Life.LIVE;

  /** Counts only time in which the active could have renewed the lease. */
  final Silence silence = new Silence();

  /** Whether it was live when the view began, and has neither checked in nor expired since. */
  boolean awaited;

  /** Whether an operator has had it shut out, so that its lease runs out. */
  boolean evicted;

  long highestConnection = Long.MIN_VALUE;

  /** The connection of its latest check-in, while that is open. */
  @Nullable NodeSession session;

  /** What that connection is sent, from the welcome on. */
  @Nullable Feed feed;

  private long lastLogged;
  private long lastSaved;
  private long unsavedBytes;

  Member(long incarnation, String name, int number, long lastBatch) {
    this.incarnation = incarnation;
    this.name = name;
    this.number = number;
    this.lastLogged = lastBatch;
    this.lastSaved = lastBatch;
  }

  boolean hasLogged(long batch) {
    return batch <= lastLogged;
  }

  boolean hasSaved(long batch) {
    return batch <= lastSaved;
  }

  /** Counts a batch as logged, if it is the next one and fits the window. */
  void logging(long batch, long confirmed, int bytes) {
    if (batch != lastLogged + 1) {
      throw new MalformedException("batch " + batch + " follows batch " + lastLogged);
    }
    if (!hasSaved(confirmed)) {
      throw new MalformedException("batch " + confirmed + " is confirmed but has no result");
    }
    // The count bounds batches that are empty, and refusals that are never confirmed.
    if (unsavedBytes >= Limits.WINDOW_BYTES || batch - confirmed > Limits.WINDOW_BYTES) {
      throw new MalformedException("batch " + batch + " is outside the window");
    }
    lastLogged = batch;
    unsavedBytes += bytes;
  }

  void saved(long batch, int bytes) {
    lastSaved = batch;
    unsavedBytes -= bytes;
  }

  @Override
  public String toString() {
    return name + " (" + Long.toHexString(incarnation) + ")";
  }
}
