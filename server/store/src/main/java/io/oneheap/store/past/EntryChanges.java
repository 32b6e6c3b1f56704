package io.oneheap.store.past;

import io.oneheap.protocol.Input;
import io.oneheap.store.index.SortedIds;
import java.util.function.LongPredicate;

/**
 * What a map has gained and lost since a moment. It reads each note once, however often it is
 * asked. It is right for as long as the {@link Past} reaches back to that moment.
 */
public final class EntryChanges {
  private final UndoRing ring;
  private final long key;
  private final long moment;
  private final LongPredicate counts;
  private final SortedIds shrunk = new SortedIds();
  private UndoRing.Walk walk;

  /** Where the ring ended when the walk began. */
  private long readUpTo;

  private long gained;
  private int shrunkCount;

  EntryChanges(UndoRing ring, long key, long moment, long from, LongPredicate counts) {
    this.ring = ring;
    this.key = key;
    this.moment = moment;
    this.counts = counts;
    this.walk = ring.walk(key, from);
    this.readUpTo = ring.end();
  }

  /** Takes in more changes. Once it returns true, the other methods answer as of this call. */
  public boolean catchUp(Allowance work) {
    while (true) {
      for (Input note; (note = walk.next(moment, false, work)) != null; ) {
        count(note);
      }
      if (!walk.isDone() || readUpTo == ring.end()) {
        return walk.isDone();
      }
      walk = ring.walk(key, readUpTo);
      readUpTo = ring.end();
    }
  }

  /** Returns whether the ring has dropped a note that this has yet to read. */
  public boolean hasMissedSome() {
    return !ring.hasAllFrom(walk.isDone() ? readUpTo : walk.from);
  }

  private void count(Input note) {
    long bucket = note.readVar();
    long gain = counts.test(bucket) ? note.readSigned() : 0;
    gained += gain;
    if (gain < 0 && shrunk.add(bucket)) {
      shrunkCount++;
    }
  }

  /** Returns how many entries the map has gained, which may be less than none. */
  public long gained() {
    return gained;
  }

  /** Returns, in order, some of the buckets that have lost an entry. */
  public long[] shrunkBuckets(long afterBucket, int limit) {
    return shrunk.above(afterBucket, limit);
  }

  public int shrunkCount() {
    return shrunkCount;
  }
}
