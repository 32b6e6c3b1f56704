package check;

import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;

/** Nothing here waits for the reader, and one JVM gives it one of the two states. */
public class Desk {
  static class Train {
    int sold;
  }

  static class Booking {
    String state = "new";
  }

  static final AtomicLong CALLS = new AtomicLong();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Train train = Kit.root(args[0] + "/train", Train::new);
          Booking booking = Kit.root(args[0] + "/booking", Booking::new);
          if (args[1].equals("hold")) {
            synchronized (train) {
              Kit.say("holding");
              Kit.await(args[0]);
              Thread.sleep(8000);
            }
            Thread.sleep(60_000);
          }
          Future<?> page =
              Kit.start(
                  () -> {
                    Kit.await(args[0]);
                    Thread.sleep(1000);
                    Kit.say("The page is call " + CALLS.incrementAndGet());
                    return booking.state;
                  });
          java.nio.file.Files.writeString(Kit.file(args[0] + ".signal"), "");
          long call = args[0].equals("before") ? CALLS.incrementAndGet() : 0;
          synchronized (booking) {
            booking.state = "paying";
            if (args[0].equals("inside")) {
              call = CALLS.incrementAndGet();
            }
            synchronized (train) {
              train.sold++;
            }
          }
          Kit.say("The booking was call " + call);
          Object shown = Kit.outcome(20, page);
          Kit.say("The page got " + shown);
          Kit.expect(
              "a plain read with no fault gives a value",
              shown.equals("new") || shown.equals("paying"));
        });
  }
}
