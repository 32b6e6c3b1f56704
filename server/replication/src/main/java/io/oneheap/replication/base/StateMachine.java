package io.oneheap.replication.base;

import io.oneheap.protocol.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that the log builds. It starts empty. Calls come on the owner's thread, and never from
 * within {@code Replica.append} or the replica's constructor. The bytes of a record never change,
 * so it may be applied after its call has returned, if that keeps the order.
 */
public interface StateMachine {
  /** Applies the next saved record. Positions rise, with gaps, and are the same on every server. */
  void apply(long position, Input record);

  /** Shows the records that are applied next, as a hint. It must change and consume nothing. */
  default void foresee(List<Input> records) {}

  /**
   * Returns what the records so far have cost beyond their size, as the bytes of log that would
   * cost as much. It never falls, and may lag behind {@link #apply}.
   */
  default long extraWorkBytes() {
    return 0;
  }

  /** Returns a number that never falls as records are applied, and is the same on every server. */
  long stamp();

  /** This server now serves {@code view}, and has applied every record of earlier views. */
  void activated(long view);

  /** This server no longer serves. Records that it appended may or may not be applied later. */
  void deactivated();

  /** Begins an exact snapshot of the state as it is now. At most one is open at a time. */
  Snapshot snapshot();

  /** Empties the state. No snapshot is open, and the server is not active. */
  void reset();

  /**
   * Adds a snapshot's next chunk, after a {@link #reset}. Another reset may cut the series short.
   */
  void restore(Input chunk);

  /** The last chunk has been restored. */
  void restored();

  /** The state as of one moment, read a little at a time while records go on being applied. */
  interface Snapshot {
    /** Returns whether {@link #nextChunk} may be called. If not, a later pass asks again. */
    default boolean isReady() {
      return true;
    }

    /** Returns the next chunk, which should fit a block if it can, or null after the last. */
    byte @Nullable [] nextChunk();

    /** Returns how much memory it holds for the old versions that it has yet to give. */
    default long keptBytes() {
      return 0;
    }

    /** Returns whether there was no room for those, so that it can give no more chunks. */
    default boolean isLost() {
      return false;
    }

    /** Called once, also when the snapshot is abandoned. */
    void close();
  }
}
