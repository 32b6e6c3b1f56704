package io.oneheap.bench.workload;

import com.larkspur.bench.HeldSeats;
import io.oneheap.Heap;
import java.time.Duration;
import java.util.SplittableRandom;

/** Every thread holds a free seat of one train, with an expiry, and then gives it back. */
final class Holds implements Workload {
  /** By default no expiry falls due within a run. */
  private static final Duration TIME = Duration.ofSeconds(Long.getLong("holds.seconds", 7200));

  private final Heap heap;
  private final HeldSeats train;

  Holds(Heap heap) {
    this.heap = heap;
    train = heap.root("holds", HeldSeats::new);
  }

  @Override
  public int items() {
    return 1;
  }

  @Override
  public int counters() {
    return 1;
  }

  @Override
  public void load(int item) {}

  @Override
  public Client client(Post post, int thread, SplittableRandom random) {
    String customer = "customer " + post.node() + "/" + thread;
    return () -> {
      while (true) {
        int seat = random.nextInt(HeldSeats.SEATS);
        post.ledger().begin(0);
        HeldSeats.Hold hold = train.hold(heap, seat, customer, TIME);
        if (hold != null) {
          if (!hold.customer().equals(customer)) {
            throw new AssertionError(customer + " was given " + hold);
          }
          train.release(seat, hold);
        }
        post.ledger().end(0, hold != null);
        if (hold != null) {
          return RequestClass.SEAT;
        }
      }
    };
  }

  @Override
  public void audit(int item, Ledgers ledgers, Findings findings) {
    Expected expected = ledgers.expected(0);
    findings.count("the train", train.holdsMade(), expected);
    long held = train.heldSeats();
    if (held > expected.inDoubt()) {
      findings.problem("lost: " + held + " seats that were given back are still held");
    }
  }
}
