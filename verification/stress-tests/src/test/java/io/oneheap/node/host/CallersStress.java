package io.oneheap.node.host;

import static org.openjdk.jcstress.annotations.Expect.ACCEPTABLE;
import static org.openjdk.jcstress.annotations.Expect.FORBIDDEN;

import io.oneheap.node.engine.core.Environment;
import io.oneheap.node.engine.core.NodeCore;
import io.oneheap.node.engine.core.NodeSettings;
import io.oneheap.node.engine.garbage.JvmCollector;
import io.oneheap.node.section.Strand;
import io.oneheap.protocol.net.Address;
import io.oneheap.transport.Security;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Arbiter;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.II_Result;

/**
 * Calls are queued with no mutex, while its holder serves others and lets go. No thread sleeps
 * here; {@code CallersTest} has those that do.
 */
public final class CallersStress {
  /** The calls only ask it whether it waits for a lock. */
  private static final Strand STRAND =
      new NodeCore(
              new NodeSettings(
                  List.of(new Address("127.0.0.1", 1)),
                  1 << 20,
                  Duration.ofSeconds(1),
                  Duration.ofSeconds(1),
                  "",
                  Security.LOOPBACK),
              new Environment(
                  (address, listener) -> {
                    throw new UnsupportedOperationException();
                  },
                  () -> 0,
                  () -> 0,
                  new SplittableRandom(0),
                  new JvmCollector()))
          .newStrand(() -> {});

  private CallersStress() {}

  /** Uses the mutex and the queue as a {@link CoreRunner} does. */
  private static final class Host {
    final Mutex mutex = new Mutex();
    final Callers callers = new Callers(new Breakdown());
    int attempts;

    void call(Caller caller) {
      caller.beServed(STRAND, () -> ++attempts);
      callers.enqueue(caller);
      if (mutex.lockIfFree()) {
        unlock();
      }
    }

    void unlock() {
      do {
        callers.serve();
        mutex.unlock();
      } while (callers.hasQueued() && mutex.lockIfFree());
    }

    /** Returns which attempt ended the call, or 0 if none has. */
    static int resultOf(Caller caller) {
      return caller.state == Caller.DONE ? (Integer) caller.takeResult() : 0;
    }
  }

  /** Each thread queues a call, and serves both if it gets the mutex. */
  @JCStressTest
  @Outcome(
      id = {"1, 2", "2, 1"},
      expect = ACCEPTABLE,
      desc = "Each call was made once.")
  @Outcome(expect = FORBIDDEN, desc = "A call was left in the queue, or was made twice.")
  @State
  public static class TwoCalls {
    private final Host host = new Host();
    private final Caller first = new Caller(1);
    private final Caller second = new Caller(2);

    @Actor
    public void first() {
      host.call(first);
    }

    @Actor
    public void second() {
      host.call(second);
    }

    @Arbiter
    public void after(II_Result result) {
      result.r1 = Host.resultOf(first);
      result.r2 = host.attempts == 2 ? Host.resultOf(second) : -1;
    }
  }

  /** A thread that finds its call over makes the next at once, while the holder may still serve. */
  @JCStressTest
  @Outcome(id = "0, 1", expect = ACCEPTABLE, desc = "The thread looked too early.")
  @Outcome(id = "1, 2", expect = ACCEPTABLE, desc = "Each call gave its own result.")
  @Outcome(expect = FORBIDDEN, desc = "A call was lost, or was made twice.")
  @State
  public static class NextCall {
    private final Host host = new Host();
    private final Caller caller = new Caller(1);

    public NextCall() {
      host.mutex.lock();
      host.call(caller);
    }

    @Actor
    public void holder() {
      host.unlock();
    }

    @Actor
    public void thread(II_Result result) {
      result.r1 = Host.resultOf(caller);
      if (result.r1 != 0) {
        host.call(caller);
      }
    }

    @Arbiter
    public void after(II_Result result) {
      result.r2 = Host.resultOf(caller);
    }
  }
}
