package io.oneheap.spring.stored;

import io.oneheap.FrameworkHooks.ServerClock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The last published reading of the clock by which sessions expire. Its monitor guards it. */
public final class StoredClock {
  /** How often each node notes its wall clock. */
  public static final long NOTE_MILLIS = 60_000;

  /** Clocks that are this close count as agreeing. */
  private static final long TOLERANCE_MILLIS = 10_000;

  private long millis = System.currentTimeMillis();

  /** The wall clock of the node that published the reading. */
  private long wallMillis = millis;

  /**
   * The wall clocks of the nodes that ran lately. Null in a clock that an earlier release stored.
   */
  private @Nullable Map<String, WallClock> wallClocks;

  /** How far a node's wall clock was ahead of this clock, at some reading. */
  private record WallClock(long leadMillis, long notedMillis) {}

  /** The active that last served this clock. Null until a node has noted one. */
  private @Nullable Server server;

  /** How far a server's two clocks were ahead of this one. */
  private record Server(long process, long uptimeLeadMillis, long wallLeadMillis) {}

  /** How far the date of that active's mirrors was ahead of this clock, if they showed one. */
  private @Nullable Long mirrorsLeadMillis;

  /** Needs no lock. */
  public long millis() {
    return millis;
  }

  /** Never sets the clock back. */
  public synchronized void advanceTo(long reading) {
    millis = Math.max(millis, reading);
    wallMillis = System.currentTimeMillis();
  }

  public synchronized void noteWallClock(String node, long leadMillis) {
    if (wallClocks == null) {
      wallClocks = new HashMap<>();
    }
    wallClocks.values().removeIf(clock -> !isRecent(clock));
    wallClocks.put(node, new WallClock(leadMillis, millis));
  }

  private boolean isRecent(WallClock clock) {
    return millis - clock.notedMillis < 3 * NOTE_MILLIS;
  }

  public synchronized void noteServer(ServerClock clock, long nowMillis) {
    server =
        new Server(
            clock.process(), clock.uptimeMillis() - nowMillis, clock.wallMillis() - nowMillis);
    OptionalLong mirrors = mirrorsDateBy(clock);
    mirrorsLeadMillis = mirrors.isPresent() ? mirrors.getAsLong() - nowMillis : null;
  }

  /**
   * Adds the time for which no node ran. The nodes' wall clocks tell it, and so do the server's
   * clocks, so one wrong clock is outvoted.
   *
   * @throws IllegalStateException if either this node's clock is wrong or the server's
   */
  public synchronized void addDowntime(ServerClock now) {
    long[] byNodes = downtimesByNodes();
    advanceTo(millis + (server == null ? middleOf(byNodes) : downtime(byNodes, server, now)));
  }

  private long downtime(long[] byNodes, Server then, ServerClock now) {
    long byWall = now.wallMillis() - millis - then.wallLeadMillis;
    long byUptime = now.uptimeMillis() - millis - then.uptimeLeadMillis;
    boolean wallsAgree = Arrays.stream(byNodes).anyMatch(each -> agree(each, byWall));
    long ownLead = System.currentTimeMillis() - now.wallMillis();
    if (now.process() == then.process) {
      // A monotonic clock stands still while its machine is suspended.
      return wallsAgree && byWall > byUptime + TOLERANCE_MILLIS ? byWall : byUptime;
    } else if (wallsAgree) {
      return byWall;
    } else if (agree(ownLead, 0)) {
      // So the wrong clock was an earlier one. A single node needs the mirrors to beat the server.
      if (byNodes.length == 1 && byWall >= 0) {
        return mirrorsConfirm(byNodes[0], now) ? byNodes[0] : byWall;
      }
      return middleOf(LongStream.concat(Arrays.stream(byNodes), LongStream.of(byWall)).toArray());
    }
    throw new IllegalStateException(
        ("This node cannot tell how long web sessions have been idle while no node ran: its clock"
                + " is %d s %s the active server's. Correct the wrong one and restart that"
                + " process, or start a node whose clock is right.")
            .formatted(Math.abs(ownLead) / 1000, ownLead > 0 ? "ahead of" : "behind"));
  }

  /** Their date is compared only with their own earlier one, so a steady error cancels out. */
  private boolean mirrorsConfirm(long downtime, ServerClock now) {
    OptionalLong date = mirrorsDateBy(now);
    return date.isPresent()
        && mirrorsLeadMillis != null
        && agree(downtime, date.getAsLong() - millis - mirrorsLeadMillis);
  }

  private static OptionalLong mirrorsDateBy(ServerClock clock) {
    return clock.mirrorsLeadMillis().stream().map(lead -> clock.wallMillis() + lead).findAny();
  }

  private static boolean agree(long one, long other) {
    return Math.abs(one - other) <= TOLERANCE_MILLIS;
  }

  /** Compares this node's wall clock with each of the last nodes'. */
  private long[] downtimesByNodes() {
    long lead = System.currentTimeMillis() - millis;
    long[] times =
        (wallClocks == null ? Map.<String, WallClock>of() : wallClocks)
            .values().stream()
                .filter(this::isRecent)
                .mapToLong(clock -> lead - clock.leadMillis)
                .toArray();
    return times.length > 0 ? times : new long[] {System.currentTimeMillis() - wallMillis};
  }

  /** Of two in the middle, the shorter ends no session early. A negative one is plainly wrong. */
  private static long middleOf(long[] times) {
    Arrays.sort(times);
    long shorter = times[(times.length - 1) / 2];
    return shorter > -TOLERANCE_MILLIS ? shorter : times[times.length / 2];
  }
}
