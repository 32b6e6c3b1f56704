package io.oneheap.node.engine.cache;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Standing;
import java.util.ArrayDeque;

/**
 * The handles that have earned a place in the cache. They go round, and each use buys one more
 * round.
 *
 * <p>If more objects are in steady use than fit, swapping one for another gains no hit, and the
 * JVM's collector must move each. So a newcomer turns the queue only at a pace that is far slower
 * than its own uses, which finds no victim among its equals.
 */
final class MainQueue {
  /** The rounds that a handle can have in hand. */
  static final int MAX_ROUNDS = 3;

  /** A round lasts at least this many of the gaps between a newcomer's uses. */
  private static final int GAPS_IN_ROUND = 16;

  /** A longer probation must serve objects that are used this many times as often as victims. */
  private static final int GAPS_OUTDONE = 8;

  /** After this many turns with no victim, all that is here counts as being in use. */
  private static final int MAX_FRUITLESS_TURNS = 4096;

  final ArrayDeque<Handle> queue = new ArrayDeque<>();

  /** For how long the last victim is known to have been unused. */
  private int idleTicks = Integer.MAX_VALUE;

  private int fruitlessTurns;

  void add(Handle handle, int tick) {
    handle.standing = Standing.IN_MAIN;
    handle.queuedAtTick = tick;
    queue.add(handle);
  }

  /** Takes one of the handle's rounds, and has its next use noted. */
  static void spendRound(Handle handle) {
    handle.uses = (byte) Math.max(0, Math.min(MAX_ROUNDS, handle.uses) - 1);
    handle.watched = true;
  }

  /** Sends a handle that has had its turn round again. */
  void spare(Handle handle, int tick) {
    spendRound(handle);
    add(handle, tick);
    if (++fruitlessTurns == MAX_FRUITLESS_TURNS) {
      idleTicks = 0;
    }
  }

  void evicted(Handle handle, int tick) {
    idleTicks = tick - handle.queuedAtTick;
    fruitlessTurns = 0;
  }

  boolean mayTurnFor(Handle newcomer, int tick) {
    Handle next = queue.peek();
    return next != null && tick - next.queuedAtTick >= GAPS_IN_ROUND * newcomer.gapTicks;
  }

  /**
   * Returns whether a handle came back from an eviction far sooner than the victims here are used.
   */
  boolean isOutdoneBy(Handle handle) {
    return handle.gapTicks != Handle.NO_GAP && GAPS_OUTDONE * handle.gapTicks <= idleTicks;
  }
}
