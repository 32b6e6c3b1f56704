package promises.judge;

import static promises.judge.Call.NEVER;
import static promises.judge.Record.LEASE;
import static promises.judge.Record.SECOND;
import static promises.judge.Record.TIMEOUT;
import static promises.judge.Window.ALL;

import java.util.List;

/** Who is served, and who is refused, during and after faults. */
final class ServiceChecks {
  /**
   * A lease, a failover and room for a busy machine. The outages that these judge last far longer.
   */
  private static final long STALL = 7 * SECOND;

  /** What a store of 64 MB has room for when the load starts. */
  private static final long MOST_GARBAGE_MEGABYTES = 62;

  private final Record record;
  private final Verdicts verdicts;
  private final List<Window> away, faults, full, apart;
  private final List<Call> ended;

  ServiceChecks(Record record, Verdicts verdicts) {
    this.record = record;
    this.verdicts = verdicts;
    away = Window.away(record);
    faults = Window.plain(record, "fault", 2);
    full = Window.plain(record, "full", 1);
    apart = Window.plain(record, "apart", 1);
    ended = record.calls.values().stream().filter(call -> call.end != NEVER).toList();
  }

  void check() {
    Window.scoped(record, "refuse").forEach(this::checkRefusal);
    for (Call call : ended) {
      if (call.kind.equals("bystander") || call.kind.equals("slow")) {
        checkBystander(call);
      }
    }
    record.all("silent").forEach(this::checkExpiry);
    Window.plain(record, "gentle", 1).forEach(this::checkGentle);
    record.all("evicted").forEach(this::checkEviction);
    Window.scoped(record, "revoked").forEach(this::checkRevoked);
    for (Line kill : record.all("killed-in-move")) {
      verdicts.reach("actives that were killed during a move", kill.flag(1));
    }
    record.all("rang").forEach(this::checkWaking);
    record.all("store").forEach(this::checkGarbage);
    for (Line thread : record.all("ended")) {
      verdicts.that(
          thread.word(1).startsWith("wait") ? "woken" : "recovering",
          thread.flag(2),
          0,
          "it hung",
          thread);
    }
    for (Line line : record.all("holds")) {
      verdicts.that(line.word(1), line.flag(2), line.number(4), line::toString);
    }
  }

  private void checkRefusal(Window outage) {
    for (Call call : ended) {
      if (outage.overlap(call.start, call.end) < 0
          || call.keys.stream().noneMatch(key -> needs(outage, call.node, key))) {
        continue;
      }
      boolean onlyRead =
          call.kind.equals("poach")
              || call.kind.equals("remove") && call.ok() && call.result() == 0;
      if (onlyRead) {
        if (call.ok()) {
          checkRefused(outage, call.answer, call.key(), call.start, call.end);
        }
        continue;
      }
      boolean acknowledged = call.ok() && outage.surrounds(call.start, call.end);
      verdicts.that(
          "refusing",
          !acknowledged,
          call.start,
          () -> "acknowledged during " + outage + ": " + call);
      if (call.kind.equals("bystander")) {
        boolean threw = outage.overlap(call.start, call.end) < LEASE + TIMEOUT + 2500_000;
        verdicts.that(
            "refusing",
            threw,
            call.start,
            () -> "it outlasted the timeout of " + outage + ": " + call);
      }
    }
    for (Line read : record.all("read")) {
      // A map's entry lies where its key hashes to, which need not be its cell's stripe.
      boolean entry = read.word(1).equals("fresh") && read.word(2).startsWith("map");
      checkRefused(outage, read, entry ? "entry" : read.word(2), read.number(5), read.number(6));
    }
    for (Line read : record.all("count")) {
      checkRefused(outage, read, read.word(1), read.number(3), read.number(4));
    }
    for (Line cut : record.all("cut")) {
      if (!outage.surrounds(cut.number(2), cut.number(3))) {
        continue;
      }
      for (String cell : cut.word(4).split(",")) {
        checkRefused(outage, cut, cell.split(":")[0], cut.number(2), cut.number(3));
      }
    }
  }

  private void checkRefused(Window outage, Line read, String key, long start, long end) {
    if (!outage.surrounds(start, end) || !needs(outage, read.node(), key)) {
      return;
    }
    verdicts.that(
        "refusing",
        start < outage.from() + LEASE,
        start,
        () -> "served a lease into " + outage + ": " + read);
  }

  private boolean needs(Window outage, long node, String key) {
    return outage.concerns(node, record.stripeOf(key));
  }

  /** A call that needs one stripe, which its node reaches, is served whatever else is wrong. */
  private void checkBystander(Call call) {
    long stripe = record.stripeOf(call.key());
    if (away.stream().anyMatch(w -> w.excuses(call.node, stripe, call.start, call.end))) {
      return;
    }
    if (full.stream().anyMatch(w -> w.overlap(call.start, call.end) >= 0)) {
      return;
    }
    long inOutage = -1;
    for (Window window : away) {
      if (!window.concerns(ALL, stripe)) {
        inOutage = Math.max(inOutage, window.overlap(call.start, call.end));
      }
    }
    for (Window window : apart) {
      inOutage = Math.max(inOutage, window.overlap(call.start, call.end));
    }
    String took = "it took " + (call.end - call.start) / 1000 + " ms";
    if (call.kind.equals("slow")) {
      if (inOutage >= 0) {
        verdicts.that("spared-while-waiting", call.ok(), took, call);
      }
    } else if (inOutage >= 0) {
      String check = call.key().endsWith(".4") ? "spared" : "spared-beside-writers";
      verdicts.that(check, call.ok() && inOutage < STALL, took, call);
    } else if (faults.stream().anyMatch(w -> w.overlap(call.start, call.end) >= 0)) {
      verdicts.that("failover", call.ok() && call.end - call.start < TIMEOUT, took, call);
    }
  }

  /**
   * A silent node's locks pass on. Calls that take one lock show that, since no convoy delays them.
   */
  private void checkExpiry(Line silent) {
    Window window = new Window(silent.number(1), ALL, silent.number(2), silent.number(3), silent);
    if (window.to() - window.from() < STALL + SECOND) {
      return;
    }
    for (Call call : ended) {
      long waited = window.overlap(call.start, call.end);
      if (waited < 0 || call.node == window.node() || !call.kind.matches("poach|bystander")) {
        continue;
      }
      verdicts.that(
          "expires", waited < STALL, call.start, () -> "it waited out " + silent + ": " + call);
    }
  }

  private void checkGentle(Window window) {
    for (Call call : ended) {
      if (call.start < window.from() || call.start > window.to() || call.kind.equals("slow")) {
        continue;
      }
      verdicts.that("switchover", !call.answer.word(4).endsWith("Exception"), "it failed", call);
    }
  }

  private void checkEviction(Line evicted) {
    boolean told =
        record.all("threw").stream()
            .anyMatch(
                threw ->
                    threw.node() == evicted.number(1)
                        && threw.word(1).startsWith("LeaseExpired")
                        && threw.number(3) > evicted.number(2)
                        && threw.number(3) < evicted.number(3) + 2 * LEASE);
    verdicts.that(
        "evict",
        evicted.flag(4) && told,
        evicted.number(2),
        "it failed, or no thread was told",
        evicted);
  }

  private void checkRevoked(Window window) {
    List<Call> served =
        ended.stream()
            .filter(
                call -> call.node == window.node() && call.ok() && call.kind.equals("bystander"))
            .filter(call -> window.surrounds(call.start, call.end))
            .limit(1)
            .toList();
    verdicts.that("revoked", served.isEmpty(), window.from(), "saved during " + window, served);
  }

  /** The load's live data only grows, so whatever a store later lacks was garbage. */
  private void checkGarbage(Line store) {
    long time = store.number(3);
    long garbage =
        record.all("store").stream()
            .filter(later -> later.number(1) == store.number(1) && later.number(3) >= time)
            .mapToLong(later -> (store.number(2) - later.number(2)) >> 20)
            .max()
            .orElseThrow();
    verdicts.that(
        "freed", garbage < MOST_GARBAGE_MEGABYTES, time, garbage + " MB of garbage", store);
    verdicts.reached.merge("MB of garbage in one store, at the most", garbage, Math::max);
  }

  /** Time inside faults does not count here. A wait that outlasts its fault breaks "recovering". */
  private void checkWaking(Line rang) {
    Call wait = record.calls.get(rang.number(1));
    if (wait.end == NEVER) {
      return;
    }
    long from = rang.number(2), calm = wait.end - from;
    for (Window fault : faults) {
      calm -= Math.max(0, fault.overlap(from, wait.end));
    }
    verdicts.that("woken", calm < STALL, from, () -> "it slept on after " + rang + ": " + wait);
  }
}
