package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The program that {@code run} starts. */
public class Shards {
  static class Seat {}

  final List<Seat> seats = new ArrayList<>();
  final List<Set<Seat>> sold = new ArrayList<>();
  boolean filled;

  Shards() {
    for (int i = 0; i < 100; i++) {
      seats.add(new Seat());
    }
    for (int i = 0; i < 16; i++) {
      sold.add(new HashSet<>());
    }
  }

  /** Each shard has its own lock. Returns false if the seat was sold already. */
  boolean sell(Seat seat) {
    Set<Seat> shard = sold.get(Math.floorMod(seat.hashCode(), sold.size()));
    synchronized (shard) {
      return shard.add(seat);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Shards train = root("train", Shards::new);
          try {
            if (List.of(args).contains("write")) {
              train.seats.forEach(train::sell);
              synchronized (train) {
                train.filled = true;
              }
            }
            if (List.of(args).contains("read") && train.filled) {
              long again = train.seats.stream().filter(train::sell).count();
              say(again + " of 100 seats were sold a second time");
              expect("no seat is sold twice", again == 0);
            }
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
          }
        });
  }
}
