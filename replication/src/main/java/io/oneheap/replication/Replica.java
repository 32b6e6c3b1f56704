package io.oneheap.replication;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.net.Address;
import io.oneheap.protocol.net.Connection;
import io.oneheap.protocol.net.Network;
import io.oneheap.replication.disk.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One server's share of a replicated log. One thread owns it: that thread makes every call, and
 * runs the callbacks of the disk and of the connections. The owner calls {@link #flush} after each
 * pass over such events, and {@link #tick} about every {@link #TICK_NANOS}.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Replica {
  /** The largest record. */
  public static final int RECORD_BYTES = Limits.FRAME_BYTES;

  public static final long TICK_NANOS = 10_000_000;

  /**
   * Reads the directory, blocking. The state machine is loaded later, by {@link #flush}.
   *
   * @param servers one address or three, in the same order on every server
   * @throws IOException if the directory cannot be used; the message says why
   */
  public Replica(
      List<Address> servers,
      int self,
      Disk disk,
      Network network,
      LongSupplier clockNanos,
      RandomGenerator random,
      ReplicaSettings settings,
      StateMachine machine)
      throws IOException {}

  /** Copies a record into the log, and returns the position that it will be applied with. */
  public long append(Input record) {
    throw new UnsupportedOperationException();
  }

  /** Takes an open connection that greeted as a server. Pass its later events to the result. */
  public Connection.Listener accept(Connection connection) {
    throw new UnsupportedOperationException();
  }

  /** Runs the timers. A flush must follow. */
  public void tick() {}

  /** Applies what is saved, and then writes and sends what has been appended. */
  public void flush() {}

  /** Says how many nodes this server hears from, checked in or not. */
  public void reachableNodes(int count) {}

  /** Returns whether {@link #append} may be called. */
  public boolean isActive() {
    throw new UnsupportedOperationException();
  }

  /** Returns the heap's id, or 0 if this server has none yet. */
  public long heap() {
    throw new UnsupportedOperationException();
  }

  /** Returns the highest view that this server knows of. */
  public long view() {
    throw new UnsupportedOperationException();
  }

  /** Returns the bytes appended and not yet saved. They are in memory, so the owner bounds them. */
  public long unsavedBytes() {
    throw new UnsupportedOperationException();
  }

  public ReplicaStatus status() {
    throw new UnsupportedOperationException();
  }

  /** Stops serving and closes the connections to peers. The owner closes the disk afterwards. */
  public void close() {}
}
