package io.oneheap.stripe.member;

import org.jspecify.annotations.Nullable;

/**
 * An incarnation that has joined, as the active knows it during one view. None of this is saved.
 * Each feature keeps its own state about the node in an object of its own.
 */
public final class MemberNode {
  private enum Life {
    LIVE,
    /** Its expiry is logged. Nothing that it says counts, but its locks are still its own. */
    EXPIRING,
    /** Its expiry is saved. Its locks may go to other nodes. */
    EXPIRED
  }

  public final long incarnation;
  public final String name;

  /** Stands for this member in tables. Not reused within a view. */
  public final int number;

  /** The highest stamp as of which this view has let the node read its covered copies. */
  public long coverLimit;

  /** For how long nothing has come from the node. A healthy one renews four times a second. */
  public long silentNanos;

  private Life life = Life.LIVE;
  private @Nullable NodeStream stream;
  private boolean hasBeenWelcomed;

  public MemberNode(long incarnation, String name, int number) {
    this.incarnation = incarnation;
    this.name = name;
    this.number = number;
  }

  /** Returns true until its expiry is logged. */
  public boolean isLive() {
    return life == Life.LIVE;
  }

  /** Returns true once its expiry is saved. */
  public boolean hasExpired() {
    return life == Life.EXPIRED;
  }

  public void expiryLogged() {
    life = Life.EXPIRING;
  }

  public void expirySaved() {
    life = Life.EXPIRED;
  }

  /** Returns the stream to the node, or null unless it has an open, welcomed connection. */
  public @Nullable NodeStream stream() {
    return stream;
  }

  public void setStream(@Nullable NodeStream stream) {
    this.stream = stream;
    hasBeenWelcomed |= stream != null;
  }

  /** Returns whether this view has ever served it. */
  public boolean hasBeenWelcomed() {
    return hasBeenWelcomed;
  }

  @Override
  public String toString() {
    return name + " (" + Long.toHexString(incarnation) + ")";
  }
}
