package io.oneheap.bench.workload;

import com.larkspur.Page;
import com.larkspur.Seat;
import java.util.ArrayList;
import java.util.List;

/** What the audit needs of a session: its revision, its cart, and a hash of what never changes. */
final class Fingerprint implements Page {
  private final List<Seat> cart = new ArrayList<>();
  private long revision;
  private long hash;

  /** Reads a session, and reports it if it does not hold the data that the seed gives. */
  static Fingerprint audit(BookingDesk desk, long seed, int id, Findings findings) {
    Fingerprint stored = new Fingerprint();
    desk.view(id, stored);
    Fingerprint created = new Fingerprint();
    desk.showAsCreated(id, seed, created);
    if (stored.hash != created.hash) {
      findings.problem("damaged: session " + id + " does not hold the data it was created with");
    }
    return stored;
  }

  long revision() {
    return revision;
  }

  List<Seat> cart() {
    return cart;
  }

  @Override
  public void showProgress(long revision, long lastSeenMillis, long step) {
    this.revision = revision;
  }

  @Override
  public void showInCart(Seat seat) {
    cart.add(seat);
  }

  @Override
  public void show(String label, String text) {
    show(label, text.hashCode());
  }

  @Override
  public void show(String label, long number) {
    hash = hash * 1_000_003 + number;
  }
}
