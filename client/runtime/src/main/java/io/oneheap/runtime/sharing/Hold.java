package io.oneheap.runtime.sharing;

import io.oneheap.node.api.Node;
import io.oneheap.node.object.Handle;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import org.jspecify.annotations.Nullable;

/**
 * The current thread's hold on a lock that the runtime takes for one call. Only a hold that wrote
 * counts as a release, so an attempt that fails splits no batch. Not for programs.
 */
public class Hold implements AutoCloseable {
  protected final Node node = Shared.node();
  protected final Strand strand = node.strand();
  private final Handle lock;

  /** If so, no later release would publish what a program's code, such as an equals, wrote here. */
  private final boolean onlyWriteLock;

  private boolean written;

  public Hold(Handle lock, Mode mode) {
    this.lock = lock;
    onlyWriteLock = mode == Mode.WRITE && !strand.holdsWriteLock();
    if (mode == Mode.READ) {
      node.lookUps.prepareToRead(strand, lock);
    }
    node.acquire(strand, lock, mode);
  }

  private Hold(Handle readLock) {
    lock = readLock;
    onlyWriteLock = false;
  }

  /** Returns null if a writer keeps the lock for long, and the caller is to read without it. */
  public static @Nullable Hold toReadUnlessKept(Handle lock) {
    Hold hold = new Hold(lock);
    return hold.node.lookUps.acquireToRead(hold.strand, lock) ? hold : null;
  }

  public final void written(boolean isWritten) {
    written = isWritten;
  }

  @Override
  public final void close() {
    if (written || onlyWriteLock) {
      node.release(strand, lock);
    } else {
      node.releaseUnchanged(strand, lock);
    }
  }
}
