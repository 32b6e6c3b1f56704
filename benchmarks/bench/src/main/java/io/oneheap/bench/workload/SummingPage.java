package io.oneheap.bench.workload;

import com.larkspur.Page;
import com.larkspur.Seat;

/**
 * Uses every field that it is shown, as cheaply as it can. The sum is kept in a field of an object
 * that outlives the request, so the compiler can drop none of the reads.
 */
public final class SummingPage implements Page {
  private long sum;

  public long sum() {
    return sum;
  }

  @Override
  public void showProgress(long revision, long lastSeenMillis, long step) {
    sum += revision + lastSeenMillis + step;
  }

  @Override
  public void showInCart(Seat seat) {
    sum += seat.train() + seat.number();
  }

  @Override
  public void show(String label, String text) {
    sum += text.length();
  }

  @Override
  public void show(String label, long number) {
    sum += number;
  }
}
