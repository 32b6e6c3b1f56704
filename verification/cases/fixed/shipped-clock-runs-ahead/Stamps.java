package check;

import io.oneheap.Heap;

/** Reads the time of day in a hot section, and again just after it. */
public final class Stamps {
  long lastMillis;

  synchronized long stamp() {
    return lastMillis = System.currentTimeMillis();
  }

  public static void main(String[] arguments) {
    Kit.main(
        () -> {
          Stamps stamps = Kit.root(arguments[1], Stamps::new);
          for (int call = 0; arguments[0].equals("busy"); call++) {
            stamps.stamp();
            if (call == 20) {
              Kit.say("busy");
            }
            Thread.sleep(2);
          }
          long calls = 0, ahead = 0, most = 0;
          for (long end = Kit.after(10); System.nanoTime() < end; calls++) {
            long lead = stamps.stamp() - System.currentTimeMillis();
            if (lead > 0) {
              ahead++;
            }
            most = Math.max(most, lead);
            Thread.sleep(2);
          }
          Kit.say(
              ahead
                  + " of "
                  + calls
                  + " times lay in the future, by up to "
                  + most
                  + " ms. Shipped "
                  + Heap.connect().statistics().sectionsShipped());
          Kit.expect("a section's time is never ahead of its caller's clock", ahead == 0);
        });
  }
}
