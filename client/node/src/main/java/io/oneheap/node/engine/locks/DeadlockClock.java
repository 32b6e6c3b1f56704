package io.oneheap.node.engine.locks;

import io.oneheap.node.engine.link.Lease;
import io.oneheap.node.engine.link.Memberships;
import io.oneheap.node.object.KeeperWait;
import io.oneheap.node.object.Lock;
import io.oneheap.node.object.Ticks;
import io.oneheap.node.object.Waiter;
import io.oneheap.node.section.Stalls;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.Mode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The time after which the node takes a wait for a deadlock, and so may split a block or fail a
 * call. A fault must do neither. So this clock stands still while the JVM is paused, while a stripe
 * does not answer, and while a thread here waits for a lock in which no thread can be seen, as
 * during a dead node's lease. The node then hides its own threads from other nodes' clocks, so
 * those stand still too, along any chain of waits.
 *
 * <p>A lock is <i>kept</i> for as long as nobody leaves it, by the clock of its holder's node. So a
 * long line of other threads is no deadlock either. The clock costs nothing unless it is read.
 */
public final class DeadlockClock {
  public static final long TICKS_PER_SECOND = 1_000_000_000 / Ticks.NANOS;

  private static final int LOOK_TICKS = 8;

  /** After this long the node asks again whether any thread is in a lock... */
  private static final long SEEN_NANOS = 2 * LOOK_TICKS * Ticks.NANOS;

  /** ...and after this long it takes the holder's node for silent. */
  private static final long SILENT_NANOS = 2 * SEEN_NANOS;

  /** Whoever relies on the clock, or on a lock's count, reads it at least this often. */
  private static final long READ_TICKS = 2 * TICKS_PER_SECOND;

  /** When a lock was first asked about, on this clock, and the tick of the last question. */
  private record Kept(long since, long askedAtTick) {}

  private final Memberships memberships;
  private final Stalls stalls;
  private final Map<Lock, Kept> kept = new HashMap<>();
  private long tick;
  private long readUntilTick;
  private long time;
  private boolean awaitsSilentNode;

  /** How long the clock has been standing still. */
  private long stillTicks;

  public DeadlockClock(Memberships memberships, Stalls stalls) {
    this.memberships = memberships;
    this.stalls = stalls;
  }

  /** Returns the time, in ticks. */
  public long now() {
    readUntilTick = tick + READ_TICKS;
    return time;
  }

  /** Its waiter is woken once it has waited this long, and one thread has kept its lock as long. */
  public KeeperWait newWait(int seconds) {
    if (seconds < 1 || seconds > Probes.MAX_KEPT_SECONDS) {
      throw new IllegalArgumentException("No probe can ask about " + seconds + " s");
    }
    return new KeeperWait(seconds, now() + seconds * TICKS_PER_SECOND);
  }

  /** Tells whether a lock has been kept for this long since it was first asked about. */
  boolean isKept(Lock lock, int seconds) {
    if (!lock.isHeld()) {
      return false;
    }
    Kept earlier = kept.get(lock);
    long since = earlier == null ? time : earlier.since;
    kept.put(lock, new Kept(since, tick));
    return now() - since >= seconds * TICKS_PER_SECOND;
  }

  /**
   * Tells whether this node may itself be waiting for a fault to pass. In a ring of waits each node
   * could keep the next in that belief, so it ends once a failover and a lease must be over.
   */
  boolean isHeldUp() {
    now();
    long leaseNanos =
        memberships.all().stream().mapToLong(each -> each.lease.lengthNanos()).max().orElse(0);
    return stillTicks > 0 && stillTicks * Ticks.NANOS < 2 * leaseNanos + Lease.AWAY_NANOS;
  }

  /** Hears that a thread has left a lock. */
  void left(Lock lock) {
    if (!kept.isEmpty()) {
      kept.remove(lock);
    }
  }

  /** Hears that the lock for which a thread is queued has been kept for this long. */
  void onKept(Waiter waiter, int seconds) {
    KeeperWait wait = waiter.keeperWait;
    if (wait != null && wait.seconds <= seconds && time >= wait.endTime) {
      wait.noteKept();
      waiter.wake();
    }
  }

  public void tick() {
    if (++tick > readUntilTick) {
      kept.clear();
      stillTicks = 0;
      return;
    } else if (tick % LOOK_TICKS == 0) {
      kept.values().removeIf(each -> tick - each.askedAtTick > READ_TICKS);
      lookForHolders();
    }
    if (!awaitsSilentNode && memberships.areAllAnswering()) {
      time++;
      stillTicks = 0;
    } else {
      stillTicks++;
    }
  }

  private void lookForHolders() {
    long nowNanos = memberships.nowNanos();
    Map<Lock, Integer> questions = new LinkedHashMap<>();
    awaitsSilentNode = false;
    for (Strand strand : stalls.strands()) {
      Waiter waiter = strand.waiter;
      Lock lock = queuedAt(waiter);
      KeeperWait wait = waiter.keeperWait;
      readUntilTick = wait == null ? readUntilTick : tick + READ_TICKS;
      if (lock == null) {
        continue;
      }
      long unseenNanos = nowNanos - waiter.holderSeenNanos;
      if (lock.isHeld() || lock.requested() == Mode.NONE) {
        waiter.holderSeenNanos = lock.isHeld() ? nowNanos : waiter.holderSeenNanos;
        if (wait != null && isKept(lock, wait.seconds)) {
          onKept(waiter, wait.seconds);
        }
      } else if (unseenNanos >= SEEN_NANOS) {
        awaitsSilentNode |= unseenNanos >= SILENT_NANOS;
        questions.put(lock, 0);
      } else if (wait != null) {
        questions.merge(lock, wait.seconds, Math::min);
      }
    }
    questions.forEach((lock, seconds) -> Probes.askIfKept(memberships, lock, seconds));
  }

  private static @Nullable Lock queuedAt(Waiter waiter) {
    return waiter.queuedFor == Mode.NONE || waiter.awaited == null ? null : waiter.awaited.lock;
  }
}
