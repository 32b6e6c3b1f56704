package io.oneheap.runtime.coordination;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapException;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import io.oneheap.runtime.jvm.Background;
import io.oneheap.runtime.sharing.Passes;
import io.oneheap.runtime.sharing.Shared;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the exclusion of a lock that was shared while it was held. A thread of its own holds the
 * shared lock until the plain one is free.
 */
final class Handover implements Passes.Issuer {
  private final Node node;
  private final LockCore core;
  private final Handle handle;

  // Not futures, since a block that completes one counts as having set off work.
  private final Phaser ready = new Phaser(1);
  private final Phaser decided = new Phaser(1);
  private final Phaser ended = new Phaser(1);

  /** Whether the lock was shared after all. */
  private volatile boolean isNeeded;

  private volatile @Nullable Strand proxy;
  private volatile @Nullable HeapException failure;

  /** Lets the holder write. Guarded by the plain write lock. */
  private @Nullable Handle pass;

  private Handover(Node node, LockCore core, Handle handle) {
    this.node = node;
    this.core = core;
    this.handle = handle;
  }

  @Override
  public boolean issue() {
    boolean holds = core.plainHolds(Mode.WRITE) > 0;
    if (holds) {
      takePass();
    }
    return holds;
  }

  /**
   * Takes the shared lock, which nobody else knows yet. That may wait for the node's lease. Call
   * {@link #start} or {@link #cancel} next.
   */
  static Handover prepare(LockCore core, Handle handle) {
    Handover handover = new Handover(Shared.node(), core, handle);
    Background.start(handover::standIn);
    handover.ready.awaitAdvance(0);
    return handover;
  }

  /** Runs {@code reveal}, which lets other threads ask for the shared lock. */
  void start(Runnable reveal) {
    Passes.add(this);
    reveal.run();
    isNeeded = true;
    decided.arrive();
  }

  void cancel() {
    decided.arrive();
  }

  private void standIn() {
    Strand strand = node.strand();
    strand.locks().holdFor(core::plainWriter);
    try {
      node.acquire(strand, handle, Mode.WRITE);
    } catch (HeapException e) {
      failure = e;
    }
    proxy = strand;
    ready.arrive();
    try {
      decided.awaitAdvance(0);
      if (isNeeded) {
        awaitPlainLock();
      }
      release(strand);
    } finally {
      strand.locks().holdFor(null);
      ended.arrive();
    }
  }

  private void awaitPlainLock() {
    Lock plain = core.plain(Mode.WRITE);
    plain.lock();
    try {
      Passes.remove(this);
      core.wakePlainWaiters();
    } finally {
      plain.unlock();
    }
  }

  private void release(Strand strand) {
    try {
      strand.readView().afterWait(); // The next holder must see what was written under a pass.
      if (strand.holds(handle)) {
        node.release(strand, handle);
      }
    } catch (HeapException e) {
      failure = e; // The lock is free anyway, and a holder that wrote has had its own exception.
    }
  }

  /** Returns once the shared lock is free too. No thread may be keeping the plain one. */
  void awaitEnd() {
    ended.awaitAdvance(0);
  }

  /** Throws if the shared lock has been lost. */
  long fencingToken() {
    HeapException failed = failure;
    if (failed != null) {
      throw failed;
    }
    return node.fencingToken(requireNonNull(proxy), handle);
  }

  /** Returns a lock that this thread holds, and that lasts no longer than the shared one. */
  Handle takePass() {
    if (pass == null) {
      Handle taken = Passes.take(List.of(handle));
      try {
        fencingToken();
      } catch (HeapException e) {
        node.release(node.strand(), taken);
        throw e;
      }
      pass = taken;
    }
    return pass;
  }

  /** Saves the holder's writes, as leaving the shared lock would. */
  void publish() {
    if (node.strand().holdsWriteLock()) {
      Handle held = pass != null ? pass : Passes.take(List.of(handle));
      pass = null;
      node.release(node.strand(), held);
    }
  }
}
