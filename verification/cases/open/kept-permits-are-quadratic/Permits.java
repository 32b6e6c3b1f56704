package check;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/** One method takes the only permit of very many semaphores, and then gives them all back. */
public class Permits {
  static boolean takeAll(int count) {
    List<Semaphore> taken = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Semaphore seat = new Semaphore(1);
      if (seat.tryAcquire()) {
        taken.add(seat);
      }
    }
    for (Semaphore seat : taken) {
      seat.release();
    }
    return taken.size() == count;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Kit.root("joined", () -> new ArrayList<String>());
          Kit.expect("each permit is taken", takeAll(200_000));
        });
  }
}
