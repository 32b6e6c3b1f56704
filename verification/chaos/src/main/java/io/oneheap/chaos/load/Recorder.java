package io.oneheap.chaos.load;

import io.oneheap.BatchRefusedException;
import io.oneheap.CollectedException;
import io.oneheap.HeapException;
import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import io.oneheap.OutcomeUnknownException;
import io.oneheap.PartlySavedException;
import io.oneheap.chaos.history.Call;
import io.oneheap.chaos.history.CallFile;
import io.oneheap.chaos.history.Clock;
import io.oneheap.chaos.history.Kind;
import io.oneheap.chaos.history.Outcome;
import io.oneheap.chaos.history.Sighting;
import io.oneheap.chaos.history.Span;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;

/** Runs one thread's calls and writes down what each did. */
final class Recorder {
  private final CallFile file;
  private final Clock clock;
  private long nextId;
  private volatile long servedSinceMicros = -1;

  /** What a call does. */
  interface Body {
    void run(Attempt call) throws InterruptedException;
  }

  Recorder(CallFile file, Clock clock, long firstId) {
    this.file = file;
    this.clock = clock;
    this.nextId = firstId;
  }

  /** When the last call that returned began. Any thread may ask. */
  long servedSinceMicros() {
    return servedSinceMicros;
  }

  void call(Kind kind, List<Integer> targets, Body body) {
    Attempt attempt = new Attempt(nextId++, kind, targets);
    Outcome outcome = Outcome.RETURNED;
    try {
      body.run(attempt);
    } catch (CancellationException e) {
      outcome = Outcome.ABANDONED;
    } catch (StackOverflowError e) {
      attempt.acknowledged();
      outcome = Outcome.OVERFLOWED;
    } catch (InterruptedException e) {
      throw new AssertionError("Nothing interrupts the load", e);
    } catch (RuntimeException e) {
      outcome = outcomeOf(e);
      System.err.println("Call " + attempt.id + " threw " + e);
      if (outcome == Outcome.UNEXPECTED) {
        e.printStackTrace(System.err);
      }
    }
    attempt.write(outcome, clock.micros());
    if (outcome == Outcome.RETURNED || outcome == Outcome.OVERFLOWED) {
      servedSinceMicros = attempt.beganMicros;
    }
  }

  private static Outcome outcomeOf(RuntimeException e) {
    if (e instanceof CollectedException || String.valueOf(e).contains("collected as garbage")) {
      return Outcome.COLLECTED;
    } else if (e instanceof PartlySavedException && e.getCause() instanceof HeapException cause) {
      return outcomeOf(cause); // Its last batch is not in doubt.
    } else if (e instanceof LeaseExpiredException) {
      return Outcome.LEASE_EXPIRED;
    } else if (e instanceof HeapUnavailableException) {
      return Outcome.UNAVAILABLE;
    } else if (e instanceof BatchRefusedException) {
      return Outcome.REFUSED;
    }
    return e instanceof OutcomeUnknownException ? Outcome.OUTCOME_UNKNOWN : Outcome.UNEXPECTED;
  }

  /** A call under way. */
  final class Attempt {
    final long id;
    private final Kind kind;
    private final List<Integer> targets;
    private final long beganMicros = clock.micros();
    private final List<Sighting> seen = new ArrayList<>();
    private Span held = Span.NONE;
    private long token = Call.NO_TOKEN;
    private long acknowledgedMicros = Clock.NEVER;

    private Attempt(long id, Kind kind, List<Integer> targets) {
      this.id = id;
      this.kind = kind;
      this.targets = targets;
    }

    void locked() {
      long now = clock.micros();
      held = new Span(now, now);
    }

    void fenced(long fencingToken) {
      token = fencingToken;
    }

    /** Notes a read, unless it repeats the one before. */
    void saw(int target, long writer) {
      Sighting sighting = new Sighting(target, writer);
      if (seen.isEmpty() || !seen.get(seen.size() - 1).equals(sighting)) {
        seen.add(sighting);
      }
    }

    /** Must come before the release, since the node may die at any moment after it. */
    void publishing() {
      held = new Span(held.fromMicros(), clock.micros());
      write(Outcome.UNFINISHED, Clock.NEVER);
    }

    /**
     * Must come before a delegated call or a section that may be shipped. Its caller cannot say
     * when the lock is held.
     */
    void delegating() {
      write(Outcome.UNFINISHED, Clock.NEVER);
    }

    void acknowledged() {
      acknowledgedMicros = clock.micros();
    }

    private void write(Outcome outcome, long endedMicros) {
      Span span = new Span(beganMicros, endedMicros);
      file.write(new Call(id, kind, targets, span, held, token, acknowledgedMicros, outcome, seen));
    }
  }
}
