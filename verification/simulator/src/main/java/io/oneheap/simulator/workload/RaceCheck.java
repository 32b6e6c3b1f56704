package io.oneheap.simulator.workload;

import io.oneheap.simulator.cluster.SimulatedCluster;
import io.oneheap.simulator.cluster.SimulatedNode;
import io.oneheap.simulator.model.HeapLayout;
import io.oneheap.simulator.trace.Promise;
import io.oneheap.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks the data that {@link Racer}s update under the wrong locks. Each write names the one that
 * its thread read, and those that take effect must still form a single chain.
 */
public final class RaceCheck {
  /** All values have one length, so that a write never grows a full store. */
  private static final int NO_LEADING_ZEROS = 100_000;

  private static final int WRITES_A_SECOND = 80;

  /** The lock, of those that all racers take, that a write may be saved under. */
  enum Common {
    NONE("R"),
    INNER("I"),
    HOT("H");

    private final String prefix;

    Common(String prefix) {
      this.prefix = prefix;
    }
  }

  /** One update. The first of each chain has no parent. */
  static final class Write {
    final String value;
    final @Nullable Write parent;
    boolean refused;
    @Nullable Write next;

    Write(String value, @Nullable Write parent) {
      this.value = value;
      this.parent = parent;
    }

    @Override
    public String toString() {
      return value;
    }
  }

  private final SimulatedCluster cluster;
  private final List<Racer> racers = new ArrayList<>();
  private final Map<String, Write> writes = new HashMap<>();
  private final Map<Long, Write> origins = new HashMap<>();
  private long rushEndNanos;
  private boolean open;
  private boolean ships;
  private boolean hasServices;

  public RaceCheck(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public void open() {
    open = true;
    hasServices = cluster.world.oneIn(3);
  }

  /** Lets shipped sections carry some writes. The nodes must have cashiers. */
  public void ship() {
    ships = true;
  }

  boolean ships() {
    return ships;
  }

  /** Returns whether only the racers that use a service update the list. */
  boolean hasServices() {
    return hasServices;
  }

  static boolean haveOneLock(String value, String other) {
    return value.charAt(0) == other.charAt(0);
  }

  public void close() {
    open = false;
  }

  public void staff(SimulatedNode node) {
    for (long count = open ? cluster.world.between(1, 2) : 0; count > 0; count--) {
      racers.add(new Racer(cluster, node, this, hasServices && count == 1));
    }
  }

  public void rush(long nanos) {
    rushEndNanos = Math.max(rushEndNanos, cluster.world.nowNanos() + nanos);
    racers.forEach(Racer::rouse);
  }

  /** The budget grows with time, so that late faults also meet races. */
  boolean isRush() {
    long nowNanos = cluster.world.nowNanos();
    return open
        && nowNanos < rushEndNanos
        && writes.size() < WRITES_A_SECOND * nowNanos / World.SECOND;
  }

  /** Starts the update of a thread that has read this value in an object. */
  Write newWrite(long object, @Nullable Object read, Common lock) {
    Write parent =
        HeapLayout.FIRST_RACED_VALUE.equals(read)
            ? origins.computeIfAbsent(
                object, unused -> new Write(HeapLayout.FIRST_RACED_VALUE, null))
            : Objects.requireNonNull(writes.get(read));
    Write write = new Write(lock.prefix + (NO_LEADING_ZEROS + 1 + writes.size()), parent);
    writes.put(write.value, write);
    return write;
  }

  /** Notes that a write's release returned, so that all which it built on is saved too. */
  void saved(Write last) {
    for (Write write = last;
        write.parent != null && write.parent.next != write;
        write = write.parent) {
      Promise.HONEST_FAILURES.check(!write.refused, "%s was refused, but is saved", write);
      Promise.NO_LOST_UPDATE.check(
          write.parent.next == null,
          "%s and %s both replace %s",
          write.parent.next,
          write,
          write.parent);
      write.parent.next = write;
    }
  }

  void refused(Write write) {
    write.refused = true;
    Promise.HONEST_FAILURES.check(
        write.parent == null || write.parent.next != write, "%s is saved, but was refused", write);
  }
}
