package io.oneheap.transport;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/** A helper races a socket's loop for two reads in a row. */
@JCStressTest
@Outcome(id = "12", expect = ACCEPTABLE, desc = "Each read is made once, and delivered in order")
@Outcome(expect = FORBIDDEN)
@State
public class ReadAheadStress {
  private int reads;
  private int delivered;
  private final ReadAhead ahead = new ReadAhead(this::read, failure -> delivered = -1);

  private Runnable read() {
    int number = ++reads;
    return () -> delivered = 10 * delivered + number;
  }

  @Actor
  public void helper() {
    ahead.offerTo(Runnable::run);
  }

  @Actor
  public void loop() {
    for (int turn = 0; turn < 2; turn++) {
      ahead.begin();
      while (!ahead.finish()) {
        Thread.onSpinWait();
      }
    }
  }

  @Arbiter
  public void check(I_Result result) {
    result.r1 = delivered;
  }
}
