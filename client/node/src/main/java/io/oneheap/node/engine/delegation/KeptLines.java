package io.oneheap.node.engine.delegation;

import io.oneheap.node.engine.link.Membership;
import io.oneheap.protocol.Limits;
import io.oneheap.protocol.Release;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The log lines of the sections that this node has run and sent to be saved. Their callers print
 * them. This node keeps them, with no lock held, and prints those whose caller is gone.
 *
 * <p>The stripe has saved all that decides this, so the node simply asks it again and again. A line
 * is <i>orphaned</i> if its section took effect, and its caller expired without confirming it.
 */
public final class KeptLines {
  /** A caller that was only paused has this long to return. A stripe keeps its answers for 30 s. */
  static final long GRACE_NANOS = 10_000_000_000L;

  private static final long INTERVAL_NANOS = 500_000_000;
  private static final System.Logger LOG = System.getLogger(KeptLines.class.getName());

  private record Caller(Membership owner, long incarnation) {}

  private static final class Lines {
    /** By the number of the call, in the order in which the sections ran. */
    final Long2ObjectLinkedOpenHashMap<Runnable> printers = new Long2ObjectLinkedOpenHashMap<>();

    /** The calls that the stripe has found orphaned, each with when it first did. */
    final Map<Long, Long> orphanedSince = new LinkedHashMap<>(0);
  }

  private final Map<Caller, Lines> byCaller = new LinkedHashMap<>();
  private final StrayLines strays;
  private final LongSupplier clock;
  private long dueNanos;

  public KeptLines(StrayLines strays, LongSupplier clock) {
    this.strays = strays;
    this.clock = clock;
    this.dueNanos = clock.getAsLong();
  }

  /** Takes a call whose run has just left. */
  void keep(ServedCall call) {
    if (call.lines != null && call.membership.level() >= Release.THIRD_LEVEL) {
      byCaller
          .computeIfAbsent(new Caller(call.membership, call.caller), first -> new Lines())
          .printers
          .put(call.number, call.lines);
    }
  }

  public void tick() {
    long now = clock.getAsLong();
    if (byCaller.isEmpty() || now - dueNanos < 0) {
      return;
    }
    dueNanos = now + INTERVAL_NANOS;
    byCaller
        .entrySet()
        .removeIf(each -> each.getValue().printers.isEmpty() || each.getKey().owner.isStopped());
    byCaller.forEach(KeptLines::ask);
  }

  private static void ask(Caller caller, Lines lines) {
    long[] all = caller.owner.isWelcomed() ? lines.printers.keySet().toLongArray() : new long[0];
    for (int from = 0; from < all.length; from += Limits.IDS_PER_MESSAGE) {
      long[] some =
          Arrays.copyOfRange(all, from, Math.min(all.length, from + Limits.IDS_PER_MESSAGE));
      caller.owner.link.send(stripe -> stripe.askCallFates(caller.incarnation, some));
    }
  }

  public void onCallFates(Membership owner, long caller, long[] done, long[] orphaned) {
    Lines lines = byCaller.get(new Caller(owner, caller));
    if (lines == null) {
      return;
    }
    for (long number : done) {
      lines.printers.remove(number);
      lines.orphanedSince.remove(number);
    }
    long now = clock.getAsLong();
    List<Long> overdue = new ArrayList<>();
    for (long number : orphaned) {
      if (lines.printers.containsKey(number)
          && now - lines.orphanedSince.computeIfAbsent(number, first -> now) >= GRACE_NANOS) {
        overdue.add(number);
      }
    }
    print(lines, overdue);
  }

  /** The node is leaving, and cannot wait for the callers to return. */
  public void printOrphaned() {
    byCaller.values().forEach(lines -> print(lines, List.copyOf(lines.orphanedSince.keySet())));
  }

  private void print(Lines lines, List<Long> numbers) {
    if (numbers.isEmpty()) {
      return;
    }
    String notice =
        "A node has gone that had %s of its sections saved by this one. Their log lines follow."
                .formatted(numbers.size())
            + " It may have printed some of them itself.";
    strays.add(() -> LOG.log(System.Logger.Level.WARNING, notice));
    for (long number : numbers) {
      lines.orphanedSince.remove(number);
      strays.add(lines.printers.remove(number));
    }
  }
}
