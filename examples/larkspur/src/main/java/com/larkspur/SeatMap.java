package com.larkspur;

import io.oneheap.Delegated;

/**
 * Who holds each seat of one train. Its monitor guards it. A delegated method is an ordinary one to
 * a thread that holds that monitor already.
 */
public final class SeatMap {
  public static final int SEATS = 600;

  /** The holder of a seat that anyone may take. Sessions have positive ids. */
  public static final int FREE = 0;

  /** The holder of a seat that staff have taken out of sale. */
  public static final int BLOCKED = -1;

  private final int[] holders = new int[SEATS];
  private int freeCount = SEATS;
  private long revision;

  /** How many seats anyone may take. It is read without the lock, so it may be a moment old. */
  public int freeCount() {
    return freeCount;
  }

  /** How many times a seat has changed hands. */
  public synchronized long revision() {
    return revision;
  }

  /** A copy of each seat's holder. */
  public synchronized int[] holders() {
    return holders.clone();
  }

  /** Takes a free seat out of sale, or puts a blocked one back. A customer's seat stays theirs. */
  @Delegated
  public synchronized void toggleBlocked(int number) {
    int holder = holders[number];
    if (holder == FREE || holder == BLOCKED) {
      assign(number, holder == FREE ? BLOCKED : FREE);
    }
  }

  /** Gives a session the first free seat from {@code preferred} on, or -1 if the train is full. */
  @Delegated
  synchronized int take(int preferred, int session) {
    for (int offset = 0; offset < SEATS; offset++) {
      int number = Math.floorMod(preferred + offset, SEATS);
      if (holders[number] == FREE) {
        assign(number, session);
        return number;
      }
    }
    return -1;
  }

  /** Frees a seat, and returns true, if this session has it. */
  @Delegated
  synchronized boolean free(int number, int session) {
    boolean held = holders[number] == session;
    if (held) {
      assign(number, FREE);
    }
    return held;
  }

  private void assign(int number, int holder) {
    freeCount += (holder == FREE ? 1 : 0) - (holders[number] == FREE ? 1 : 0);
    holders[number] = holder;
    revision++;
  }
}
