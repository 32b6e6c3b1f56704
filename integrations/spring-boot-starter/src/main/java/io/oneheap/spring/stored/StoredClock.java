package io.oneheap.spring.stored;

import io.oneheap.FrameworkHooks.ServerClock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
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

  /**
   * How far a stripe's elapsed time and its active's date were ahead of this clock. Heaps hold
   * these names.
   *
   * @param process the {@linkplain ServerClock#timeline timeline}
   */
  private record Server(long process, long uptimeLeadMillis, long wallLeadMillis) {}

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
            clock.timeline(), clock.elapsedMillis() - nowMillis, clock.wallMillis() - nowMillis);
  }

  /**
   * Adds the time for which no node ran. The stripe has counted it, unless all its machines have
   * rebooted. Then the wall clocks of the nodes and the server tell it, and outvote a wrong one.
   *
   * @throws IllegalStateException if either this node's clock is wrong or the server's
   */
  public synchronized void addDowntime(ServerClock now) {
    long[] byNodes = downtimesByNodes();
    advanceTo(millis + (server == null ? middleOf(byNodes) : downtime(byNodes, server, now)));
  }

  private long downtime(long[] byNodes, Server then, ServerClock now) {
    if (now.timeline() == then.process) {
      return now.elapsedMillis() - millis - then.uptimeLeadMillis;
    }
    long byWall = now.wallMillis() - millis - then.wallLeadMillis;
    boolean wallsAgree = Arrays.stream(byNodes).anyMatch(each -> agree(each, byWall));
    long ownLead = System.currentTimeMillis() - now.wallMillis();
    if (wallsAgree) {
      return byWall;
    } else if (agree(ownLead, 0)) {
      // So the wrong clock was an earlier one. A single node does not beat the server.
      if (byNodes.length == 1 && byWall >= 0) {
        return byWall;
      }
      return middleOf(LongStream.concat(Arrays.stream(byNodes), LongStream.of(byWall)).toArray());
    }
    throw new IllegalStateException(
        ("This node cannot tell how long web sessions have been idle while no node ran: its clock"
                + " is %d s %s the active server's. Correct the wrong one and restart that"
                + " process, or start a node whose clock is right.")
            .formatted(Math.abs(ownLead) / 1000, ownLead > 0 ? "ahead of" : "behind"));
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
