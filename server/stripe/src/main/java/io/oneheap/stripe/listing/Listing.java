package io.oneheap.stripe.listing;

import io.oneheap.protocol.Mode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;

/** The locks that one node may hold: those that its {@link Blanket} covers, and its entries. */
public final class Listing {
  Blanket blanket;

  // No lock is in both.
  final LongOpenHashSet reads;
  final LongOpenHashSet writes;

  public Listing(Blanket blanket) {
    this(blanket, new LongOpenHashSet(0), new LongOpenHashSet(0));
  }

  private Listing(Blanket blanket, LongOpenHashSet reads, LongOpenHashSet writes) {
    this.blanket = blanket;
    this.reads = reads;
    this.writes = writes;
  }

  public Blanket blanket() {
    return blanket;
  }

  public int entries() {
    return reads.size() + writes.size();
  }

  public boolean hasEntry(long lock, Mode atLeast) {
    return (atLeast == Mode.READ && reads.contains(lock)) || writes.contains(lock);
  }

  public Mode entry(long lock) {
    return writes.contains(lock) ? Mode.WRITE : reads.contains(lock) ? Mode.READ : Mode.NONE;
  }

  /** Returns whether the node may have a grant that keeps another from having this one. */
  public boolean conflictsWith(long lock, Mode mode) {
    Mode least = mode == Mode.WRITE ? Mode.READ : Mode.WRITE;
    return blanket.covers(lock, least) || hasEntry(lock, least);
  }

  public void setEntry(long lock, Mode mode) {
    if (mode == Mode.READ) {
      reads.add(lock);
    } else {
      reads.remove(lock);
    }
    if (mode == Mode.WRITE) {
      writes.add(lock);
    } else {
      writes.remove(lock);
    }
  }

  /** Adds the locks that have entries. */
  public void addLocksTo(LongArrayList locks) {
    locks.addAll(reads);
    locks.addAll(writes);
  }

  Listing copy() {
    return new Listing(blanket, reads.clone(), writes.clone());
  }
}
