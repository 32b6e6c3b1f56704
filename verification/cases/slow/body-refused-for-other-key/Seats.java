package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Each node sells the seats of its own coach, under that coach's lock. No seat has two writers. */
public class Seats {
  static final int SEATS = 60;

  /** As an IDE writes it. Seat 32 of coach 1 has the hash of seat 1 of coach 2. */
  static final class Seat {
    final int coach;
    final int number;

    Seat(int coach, int number) {
      this.coach = coach;
      this.number = number;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Seat seat && seat.coach == coach && seat.number == number;
    }

    @Override
    public int hashCode() {
      return Objects.hash(coach, number);
    }
  }

  public static void main(String[] args) {
    Kit.main(() -> sell(args[0], Integer.parseInt(args[1])));
  }

  static void sell(String train, int coach) throws Exception {
    Heap heap = Heap.connect();
    Map<Object, String> sold = root(train, ConcurrentHashMap::new);
    say("ready");
    Kit.await(train);
    int refused = 0;
    for (int i = 0; i < 29; i++) {
      int number = coach == 1 ? 32 + i : 1 + i;
      Object seat = train.equals("texts") ? coach + "/" + number : new Seat(coach, number);
      try {
        heap.atomically(
            List.of(heap.lock("coach " + coach)),
            () -> {
              if (!sold.containsKey(seat)) {
                price();
                sold.put(seat, "sold");
              }
            });
      } catch (BatchRefusedException e) {
        if (refused++ == 0) {
          say(e.toString());
        }
      }
    }
    expect("no sale in coach " + coach + " is refused (" + refused + " were)", refused == 0);
  }

  static void price() {
    try {
      Thread.sleep(50);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
