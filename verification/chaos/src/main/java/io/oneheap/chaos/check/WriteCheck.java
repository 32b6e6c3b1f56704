package io.oneheap.chaos.check;

import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import io.oneheap.chaos.history.Sighting;
import io.oneheap.chaos.history.Span;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares the writes that callers sent with the ledgers in the final heap. */
record WriteCheck(Evidence evidence, Verdicts verdicts) {
  private record Claim(int ledger, long token) {}

  void run() {
    Map<Claim, Call> claims = new HashMap<>();
    for (Call call : evidence.history.calls()) {
      if (call.kind() == Kind.WRITE) {
        checkOutcome(call);
        checkClaim(call, claims);
      }
    }
    evidence.ledgers.forEach(this::replay);
  }

  private void checkOutcome(Call call) {
    long effects = call.targets().stream().filter(t -> evidence.ledger(t).has(call.id())).count();
    boolean all = effects == call.targets().size();
    if (call.isAcknowledged()) {
      Promise promise = call.outcome() == Outcome.OVERFLOWED ? Promise.SOUND : Promise.SAVED;
      verdicts.expect(promise, all, () -> call + " is missing from the final heap");
    }
    if (call.isDenied()) {
      verdicts.expect(Promise.TRUTHFUL, effects == 0, () -> call + " is in the final heap");
    }
    if (call.targets().size() > 1) {
      verdicts.expect(Promise.WHOLE, all || effects == 0, () -> call + " reached one ledger only");
    }
  }

  /** Refused calls count too: an outside resource saw their tokens. */
  private void checkClaim(Call call, Map<Claim, Call> claims) {
    if (call.token() == Call.NO_TOKEN) {
      return;
    }
    Call first = claims.computeIfAbsent(new Claim(call.targets().get(0), call.token()), c -> call);
    verdicts.expect(
        Promise.FENCED,
        first.node() == call.node(),
        () -> first + " and " + call + " both had token " + call.token());
  }

  private void replay(Ledger ledger) {
    long balance = 0;
    Call previous = null;
    Call lastFenced = null;
    for (int version = 1; version <= ledger.lastVersion(); version++) {
      long id = ledger.writer(version);
      Call call = evidence.sent(Kind.WRITE, id, ledger.number);
      boolean sentOnce = call != null && ledger.versionOf(id) == version;
      verdicts.expect(
          Promise.ONCE,
          sentOnce,
          () -> "ledger " + ledger.number + " holds " + id + " more often than it was sent");
      if (call == null || !sentOnce) {
        continue;
      }
      boolean first = call.targets().get(0) == ledger.number;
      balance += Call.payment(id, first);
      checkTurn(call, new Sighting(ledger.number, ledger.writer(version - 1)), previous);
      previous = call;
      if (first && call.token() != Call.NO_TOKEN) {
        if (lastFenced != null) {
          checkRise(lastFenced, call);
        }
        lastFenced = call;
      }
    }
    checkBalance(ledger.number, balance);
  }

  /**
   * A write must have read what it replaced, after the previous writer let go. A delegated call
   * knows what it read only once it has returned, and never when its turn was.
   */
  private void checkTurn(Call call, Sighting replaced, @Nullable Call previous) {
    boolean delegated = call.held().equals(Span.NONE);
    Span before = previous == null || delegated ? Span.NONE : previous.held();
    verdicts.expect(
        Promise.EXCLUSIVE,
        (call.seen().contains(replaced) || (delegated && !call.isAcknowledged()))
            && (before.equals(Span.NONE) || before.untilMicros() <= call.held().fromMicros()),
        () -> call + " took effect on " + replaced + ", and its turn overlaps that of " + previous);
  }

  private void checkRise(Call earlier, Call later) {
    verdicts.expect(
        Promise.FENCED,
        earlier.token() <= later.token(),
        () ->
            "%s had token %d, then %s had %d"
                .formatted(earlier, earlier.token(), later, later.token()));
  }

  private void checkBalance(int ledger, long expected) {
    Long found = evidence.history.heap().balances().get(ledger);
    if (found != null) {
      verdicts.expect(
          Promise.WHOLE,
          found == expected,
          () -> "ledger " + ledger + " adds up to " + expected + ", but its balance is " + found);
    }
  }
}
