package io.oneheap.node.engine.core;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.engine.locks.KeptGrants;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.node.section.Parents;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/**
 * Takes a read lock, reads an object and leaves the lock, as one call on the core. The lock is a
 * map's bucket, or an object's guard. So a thread that lacks the grant sleeps only once.
 */
public final class LockedRead {
  private enum Stage {
    BEGINNING,
    TAKING,
    READING,
    LEAVING,
    AWAITING_GUESS,
    DONE
  }

  private final NodeCore core;
  private final NodeAssembly node;
  private final Strand strand;

  /** The map of the bucket, or else the guarded object. */
  private final Handle owner;

  /** Is 0 for a guard. */
  private final long bucket;

  private Stage stage = Stage.BEGINNING;
  private @Nullable Handle lock;
  private @Nullable Slots version;

  LockedRead(NodeCore core, NodeAssembly node, Strand strand, Handle owner, long bucket) {
    this.core = core;
    this.node = node;
    this.strand = strand;
    this.owner = owner;
    this.bucket = bucket;
  }

  /** Is known once the call has begun. */
  public Handle lock() {
    return requireNonNull(lock);
  }

  public Handle object() {
    return bucket == 0 ? owner : lock();
  }

  /** Is null if the call has declined. The strand must then make the three calls itself. */
  public @Nullable Slots version() {
    return version;
  }

  /** After a throw, returns whether the strand has yet to release the lock. */
  public boolean isReading() {
    return stage == Stage.READING;
  }

  /** After a throw, returns whether it was the release that failed. */
  public boolean isLeaving() {
    return stage == Stage.LEAVING;
  }

  /** Returns this once the call is over, and until then null. */
  public @Nullable LockedRead advance() {
    if (stage == Stage.BEGINNING) {
      lock = bucket == 0 ? core.guardOf(owner) : core.bucketToRead(owner, bucket);
      version = core.quietReads.tryReadLocked(strand, lock, object());
      stage = version == null && isPlain() ? Stage.TAKING : Stage.DONE;
    }
    if (stage == Stage.TAKING && core.acquire(strand, lock(), Mode.READ)) {
      stage = Stage.READING;
    }
    if (stage == Stage.READING) {
      version = core.read(strand, object(), Parents.NO_SLOT);
      stage = version == null ? Stage.READING : Stage.LEAVING;
    }
    if (stage == Stage.LEAVING && core.release(strand, lock())) {
      stage = Stage.AWAITING_GUESS;
    }
    if (stage == Stage.AWAITING_GUESS
        && (bucket == 0 || !node.grants.guesses.holdsBack(strand, requireNonNull(version)))) {
      stage = Stage.DONE;
    }
    return stage == Stage.DONE ? this : null;
  }

  /** Returns whether taking and leaving the lock need nothing but the core. */
  private boolean isPlain() {
    return strand.isUntroubled()
        && !strand.isTask()
        && !strand.holds(lock())
        && !strand.readView().keepsItsMoment()
        && strand.additions.isEmpty()
        && !KeptGrants.isKeptAfterRead(strand, lock());
  }
}
