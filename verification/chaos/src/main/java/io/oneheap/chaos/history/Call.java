package io.oneheap.chaos.history;

import java.util.List;

/**
 * What one caller sent and got back.
 *
 * @param id unique in a run; in decimal, the node, two digits of thread and eight of sequence
 * @param targets the ledgers or the key that it changes; a transfer pays the first from the second
 * @param held a time within which it believed that it held all its locks
 * @param token the fencing token of its first target, or {@link #NO_TOKEN}
 * @param acknowledgedMicros when the release that published its changes returned, if it did
 * @param seen its reads, in order
 */
public record Call(
    long id,
    Kind kind,
    List<Integer> targets,
    Span span,
    Span held,
    long token,
    long acknowledgedMicros,
    Outcome outcome,
    List<Sighting> seen) {
  /** The writer of what no call has written. */
  public static final long NOBODY = 0;

  public static final long NO_TOKEN = Long.MIN_VALUE;

  private static final long CALLS_PER_THREAD = 100_000_000;
  private static final long THREADS_PER_NODE = 100;

  /** The id of a thread's first call. Its later calls count up from there. */
  public static long firstId(int node, int thread) {
    return (node * THREADS_PER_NODE + thread) * CALLS_PER_THREAD + 1;
  }

  /** What the call with this id adds to the balance of its first target, or its second. */
  public static long payment(long id, boolean first) {
    long amount = 1 + id % 97;
    return first ? amount : -amount;
  }

  /** A number for the calling thread that is unique in the run. */
  public long thread() {
    return id / CALLS_PER_THREAD;
  }

  public int node() {
    return (int) (thread() / THREADS_PER_NODE);
  }

  public boolean isAcknowledged() {
    return acknowledgedMicros != Clock.NEVER;
  }

  public boolean returned() {
    return outcome == Outcome.RETURNED;
  }

  /** Returns whether the caller was told that the call had no effect. */
  public boolean isDenied() {
    return outcome.promisesNoEffect() && !isAcknowledged();
  }

  @Override
  public String toString() {
    return "%s %d %s (%s us, saw %s, %s)".formatted(kind, id, targets, span, seen, outcome);
  }
}
