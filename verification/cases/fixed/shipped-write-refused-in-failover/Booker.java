package check;

import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The program that {@code run} starts. */
public class Booker {
  static class Line {
    int count;
  }

  static class Session {
    int step;
    final Line fare = new Line(), extras = new Line();
    final long[] notes = new long[200];

    int advance() {
      fare.count = extras.count = ++step;
      notes[step % notes.length] = step;
      return step;
    }
  }

  static class SeatMap {
    int sold;
  }

  static void book(Session session, SeatMap seats) {
    synchronized (session) {
      int written;
      synchronized (seats) {
        seats.sold++;
        written = session.advance();
      }
      int next = session.advance();
      if (next != written + 1) {
        say("wrong: the thread wrote " + written + ", and then read " + (next - 1));
      }
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          SeatMap seats = root("seats", SeatMap::new);
          List<Session> sessions = new ArrayList<>();
          for (int i = 0; i < 40; i++) {
            sessions.add(root(args[0] + i, Session::new));
          }
          for (int i = 0; i < 30; i++) {
            Random random = new Random(i);
            start(
                () -> {
                  while (true) {
                    try {
                      book(sessions.get(random.nextInt(sessions.size())), seats);
                    } catch (HeapException e) {
                      say("wrong: " + e);
                    }
                  }
                });
          }
          while (true) {
            Thread.sleep(500);
            say("shipped " + Heap.connect().statistics().sectionsShipped());
          }
        });
  }
}
