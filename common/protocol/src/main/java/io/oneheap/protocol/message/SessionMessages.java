package io.oneheap.protocol.message;

import io.oneheap.protocol.Input;

/**
 * The messages about finding the active, checking in, the lease, and an operator's look at a node.
 */
public final class SessionMessages {
  private SessionMessages() {}

  /** From a node to a server. */
  public interface ToStripe {
    /** Shows that the node can reach the server, and asks for a {@link ToNode#pong}. */
    void ping();

    /** Says that the link to this server has lately stalled, and those to its mirrors have not. */
    void complain();

    void checkIn(CheckIn checkIn);

    /**
     * Ends the check-in. Grants that it did not claim are taken back once its batches are saved.
     */
    void checkedIn();

    /** Asks to extend the lease. The stripe echoes {@code sentAt} and never reads it. */
    void renew(long sentAt);

    /** Ends the incarnation at once. The stripe answers as for any expiry. */
    void leave();

    /** Answers {@link ToNode#inspect} with a {@code NodeReport}. */
    void inspected(long ticket, Input report);
  }

  /** From a server to a node. */
  public interface ToNode {
    /** Sent after the greeting, and on every change. */
    void role(Role role);

    /** Answers a ping. The server's role is as it last said. */
    void pong();

    /** The server will not work with this node, and closes the connection. */
    void rejected(String reason);

    /**
     * Names the saved era that all later stamps come from. A stripe whose data was rolled back
     * reuses stamps but not eras, so the next check-in reports both.
     */
    void era(long era);

    /** Names the stripe's saved level, if that is above the first. Every member speaks it. */
    void level(int level);

    /**
     * The incarnation is live, and its join is saved. Only {@linkplain ResumeMessages.ToNode#kept
     * kept} copies are followed.
     *
     * @param lastBatch every batch up to this one is saved, unless it was just named as refused
     * @param through as in {@link CopyMessages.ToNode#through}
     */
    void welcome(long lastBatch, long leaseNanos, long through, ActiveClock clock);

    /** The stripe no longer knows what became of an expired incarnation's batches. */
    long FORGOTTEN = -1;

    /**
     * The incarnation has ended, and that is saved. Batches above {@code lastBatch} never take
     * effect.
     *
     * @param lastBatch as in {@link #welcome}, or {@link #FORGOTTEN}
     * @param through at or above the stamp of each of its batches
     */
    void expired(long lastBatch, long through);

    /** A mirror has confirmed the view since the renewal that carried {@code sentAt} arrived. */
    void renewed(long sentAt);

    /** Asks for a {@code NodeReport}, with or without threads, for an operator. */
    void inspect(long ticket, boolean threads);
  }
}
