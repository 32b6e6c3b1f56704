package io.oneheap.bench.workload;

import com.larkspur.Page;
import com.larkspur.Seat;
import com.larkspur.Session;

/** A hash of the fields of a session that no request changes. */
final class Fingerprint implements Page {
  private long hash;

  static long of(Session session) {
    Fingerprint fingerprint = new Fingerprint();
    session.show(fingerprint);
    return fingerprint.hash;
  }

  @Override
  public void showProgress(long revision, long lastSeenMillis, long step) {}

  @Override
  public void showInCart(Seat seat) {}

  @Override
  public void show(String label, String text) {
    show(label, text.hashCode());
  }

  @Override
  public void show(String label, long number) {
    hash = hash * 1_000_003 + number;
  }
}
