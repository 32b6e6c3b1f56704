package io.oneheap.replication.link;

import io.oneheap.protocol.net.Address;
import io.oneheap.replication.base.StampDates;
import io.oneheap.replication.base.Uptime;
import io.oneheap.replication.block.Point;
import io.oneheap.replication.storage.DiskTrust;
import java.util.List;

/**
 * What servers say to each other, one to a frame. The only other frames are blocks, whose first
 * byte tells them apart.
 */
public sealed interface Message {
  /**
   * Each side's first message. The dialer sends nothing more until it has the other's.
   *
   * @param process the random id that the sender drew at its start
   */
  record Hello(int servers, int from, int to, long heap, long process) implements Message {}

  /** The only message of a {@link Knock}. It asks the receiver to dial the sender there. */
  record Whereabouts(int from, long heap, Address address) implements Message {}

  /** Other processes have taken the places of these, which may include the receiver. */
  record Replaced(List<Long> processes) implements Message {}

  /**
   * The heartbeat, also sent whenever the report changes.
   *
   * @param end where the sender's log ends
   * @param saved how much of it the sender knows to be saved
   * @param keepFrom where the mirror that is furthest behind needs it from
   */
  record State(SelfReport report, Point end, long saved, long keepFrom) implements Message {}

  /**
   * The owner of {@code view} asks for a vote from servers whose logs end no later than its own.
   */
  record VoteRequest(long view, Point end) implements Message {}

  /** The sender has forced its promise to follow no view below {@code view}. */
  record Vote(long view, boolean good, DiskTrust trust) implements Message {}

  /**
   * The sender leads {@code view}.
   *
   * @param end where its log ends, which a restarted server must reach to be in good standing
   * @param unanimous whether all three servers voted for the view
   */
  record Offer(long view, long heap, long end, boolean unanimous) implements Message {}

  /** Accepts an offer, or goes on after a snapshot, and says where each view ends in the log. */
  record Follow(long view, List<Point> ends) implements Message {}

  /** Blocks follow: the log's after {@code point}, or if there are snapshot bytes, a snapshot's. */
  record Start(long view, Point point, long snapshotBytes) implements Message {}

  /**
   * The active of {@code view} has sent its whole log, and asks this mirror to stand now.
   *
   * @param slow whether that is because the active is slow
   */
  record Invite(long view, boolean slow) implements Message {}

  /**
   * Asks for a {@link Pong}, and gives the {@link AverageDelay}s that the sender sees: of its own
   * disk, of the receiver, and of the third server.
   *
   * @param sentMillis the sender's {@link Uptime}, which the answer repeats
   */
  record Ping(long diskNanos, long receiverNanos, long otherNanos, long sentMillis)
      implements Message {}

  /** Answers a {@link Ping} at once. Replication itself uses neither time. */
  record Pong(long pingSentMillis, Uptime uptime) implements Message {}

  /** The sender is in one long pass. It says nothing else, and may come at any time. */
  record Busy() implements Message {}

  /** A mirror asks for the samples that it lacks. The active answers once there are some. */
  record AskDates(long view) implements Message {}

  /** Answers {@link AskDates}. The first answer to an offer's mirror has all that are kept. */
  record Dates(long view, List<StampDates.Sample> samples) implements Message {}

  /** The mirror has forced the log, or the snapshot that it is being sent, at least up to here. */
  record Progress(long view, long forced, boolean good) implements Message {}

  /** Asks a mirror how much of the log it has in memory. Only one in good standing answers. */
  record AskHeld(long view) implements Message {}

  /** Answers {@link AskHeld} at once, ahead of the mirror's disk. */
  record Held(long view, long end) implements Message {}
}
