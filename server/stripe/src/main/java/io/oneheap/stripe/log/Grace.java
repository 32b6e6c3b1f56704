package io.oneheap.stripe.log;

import io.oneheap.protocol.Input;
import io.oneheap.protocol.Output;

/**
 * The time that expired nodes have left to rejoin, as it is saved.
 *
 * @param holdNanos the part of it that holds up the verdict on the saved doubts
 * @param doubtsStand whether no member can hold anything that is doubted
 */
public record Grace(long leftNanos, long holdNanos, boolean doubtsStand) {
  /** One with no standing doubts, which is all that earlier releases saved. */
  public Grace(long leftNanos) {
    this(leftNanos, leftNanos, false);
  }

  /** Writes what follows {@link #leftNanos}. */
  public void writeRest(Output out) {
    out.writeVar(holdNanos).writeBoolean(doubtsStand);
  }

  public static Grace readRest(long leftNanos, Input in) {
    return in.hasRemaining()
        ? new Grace(leftNanos, in.readVar(), in.readBoolean())
        : new Grace(leftNanos);
  }
}
