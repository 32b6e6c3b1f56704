package check;

import java.util.Random;

/** Sells seats under their train's lock. */
public class Seats {
  static class Seat {
    int holder;
  }

  static class Train {
    synchronized boolean turn(Seat seat, int customer) {
      boolean isFree = seat.holder == 0;
      seat.holder = isFree ? customer : 0;
      return isFree;
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Train train = Kit.root("train", Train::new);
          Seat[] seats = new Seat[100];
          for (int i = 0; i < seats.length; i++) {
            seats[i] = Kit.root("seat " + i, Seat::new);
          }
          Kit.say("ready");
          Kit.await("go-" + args[0]);
          Random random = new Random();
          int sold = 0;
          for (long end = Kit.after(15); System.nanoTime() < end; Thread.sleep(2)) {
            sold +=
                train.turn(seats[random.nextInt(seats.length)], 1 + random.nextInt(1000)) ? 1 : 0;
          }
          Kit.say("sold " + sold + ", with no exception");
        });
  }
}
