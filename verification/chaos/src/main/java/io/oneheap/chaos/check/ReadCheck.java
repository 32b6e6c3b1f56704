package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Sighting;

/**
 * Checks each read against the versions that were saved, and against its thread's earlier reads.
 */
record ReadCheck(Evidence evidence, Verdicts verdicts) {
  void run() {
    for (var thread : evidence.threads()) {
      Horizon horizon = new Horizon(evidence);
      for (Call call : thread) {
        if (call.kind().usesLedgers()) {
          check(call, horizon);
        }
      }
    }
  }

  private void check(Call call, Horizon horizon) {
    call.seen().forEach(read -> checkAge(call, read));
    if (call.kind() == Kind.SNAPSHOT) { // One moment: each read must agree with the later ones too.
      Evidence.reliableReads(call).forEach(read -> horizon.see(read.target(), read.writer()));
    }
    for (Sighting read : Evidence.reliableReads(call)) {
      Ledger ledger = evidence.ledger(read.target());
      int version = ledger.versionOf(read.writer());
      verdicts.expect(
          Promise.CLEAN, version != Ledger.ABSENT, () -> call + ": " + read + " was never saved");
      if (version != Ledger.ABSENT) {
        int due = horizon.due[ledger.number];
        verdicts.expect(
            Promise.WHOLE,
            version >= due,
            () -> call + ": " + read + " came after part of batch " + ledger.writer(due));
        horizon.see(read.target(), read.writer());
      }
    }
    if (call.kind() == Kind.MOMENT) {
      checkMoment(call, horizon);
    }
    if ((call.kind() == Kind.READ || call.kind() == Kind.WRITE) && call.returned()) {
      verdicts.expect(
          Promise.EXCLUSIVE,
          call.seen().stream().map(Sighting::target).distinct().count() == call.seen().size(),
          () -> call + " saw a ledger change while it held the lock");
    }
    if (call.isAcknowledged()) {
      call.targets().forEach(target -> horizon.see(target, call.id()));
    }
  }

  /** The horizon now has all the call's reads, so each must agree with the later ones too. */
  private void checkMoment(Call call, Horizon horizon) {
    for (Sighting read : Evidence.reliableReads(call)) {
      Ledger ledger = evidence.ledger(read.target());
      int version = ledger.versionOf(read.writer());
      int due = horizon.due[ledger.number];
      verdicts.expect(
          Promise.MOMENT,
          version == Ledger.ABSENT || version >= due,
          () -> call + ": " + read + " lacks batch " + ledger.writer(due) + ", which it saw too");
    }
  }

  private void checkAge(Call call, Sighting read) {
    Ledger ledger = evidence.ledger(read.target());
    int version = ledger.versionOf(read.writer());
    if (version != Ledger.ABSENT) {
      boolean current = call.kind() != Kind.WATCH && call.kind() != Kind.MOMENT;
      long sinceMicros = call.span().fromMicros() - (current ? 0 : Checker.LEASE_MICROS);
      verdicts.expect(
          current ? Promise.FRESH : Promise.RECENT,
          !ledger.wasReplacedBefore(version, sinceMicros),
          () -> call + ", but " + ledger.replacement(version));
    }
  }

  /** What one thread has seen of each ledger, and so what it must see from now on. */
  private static final class Horizon {
    private final Evidence evidence;
    private final int[] seen;
    private final int[] due;

    Horizon(Evidence evidence) {
      this.evidence = evidence;
      seen = new int[evidence.ledgers.size()];
      due = new int[seen.length];
    }

    /** A version shows part of every batch up to it, so the rest of each is due. */
    void see(int number, long lastWriter) {
      Ledger ledger = evidence.ledger(number);
      int version = ledger.versionOf(lastWriter);
      while (seen[ledger.number] < version) {
        long writer = ledger.writer(++seen[ledger.number]);
        Call batch = evidence.sent(Kind.WRITE, writer, ledger.number);
        if (batch != null) {
          for (int target : batch.targets()) {
            due[target] = Math.max(due[target], evidence.ledger(target).versionOf(writer));
          }
        }
      }
    }
  }
}
