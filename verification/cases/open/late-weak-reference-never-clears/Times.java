package check;

import java.lang.ref.WeakReference;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Arguments: how many times to store and read first, and the seconds to wait for the collector. */
public class Times {
  final List<Instant> visits = new ArrayList<>();
  Instant deadline;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Times times = Kit.root("times " + args[0], Times::new);
          times.visit(Integer.parseInt(args[0]));
          WeakReference<Instant> dropped = times.setAndDrop();
          long end = Kit.after(Integer.parseInt(args[1]));
          while (!dropped.refersTo(null) && System.nanoTime() < end) {
            System.gc();
            Thread.sleep(100);
          }
          Kit.expect("a weak reference to a dropped time is cleared", dropped.refersTo(null));
        });
  }

  private void visit(int count) {
    synchronized (this) {
      for (int i = 0; i < count; i++) {
        visits.add(Instant.ofEpochSecond(1000 + i));
      }
    }
    Kit.say("read " + visits.stream().mapToLong(Instant::getEpochSecond).sum());
  }

  private WeakReference<Instant> setAndDrop() {
    synchronized (this) {
      deadline = Instant.ofEpochSecond(8);
    }
    WeakReference<Instant> reference = new WeakReference<>(deadline);
    synchronized (this) {
      deadline = null;
    }
    return reference;
  }
}
