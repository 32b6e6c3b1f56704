package check;

import io.oneheap.Heap;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** 400,000 sessions in a concurrent map, and a job that only adds up their sizes. */
public class Nightly {
  static class Session {
    final String text;

    Session(int number) {
      text = number + "x".repeat(600);
    }
  }

  static long sum(Map<Integer, Session> sessions) {
    long sum = 0;
    for (Session session : sessions.values()) {
      sum += session.text.length();
    }
    return sum;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<Integer, Session> sessions = Heap.connect().root("sessions", ConcurrentHashMap::new);
          Future<?> job =
              switch (args[0]) {
                case "fill" -> Kit.start(() -> fill(sessions));
                case "two-threads" ->
                    Executors.newScheduledThreadPool(2).submit(() -> sum(sessions));
                case "one-thread" ->
                    Executors.newScheduledThreadPool(1).submit(() -> sum(sessions));
                default ->
                    Kit.start(
                        () -> {
                          synchronized (Nightly.class) {
                            return sum(sessions);
                          }
                        });
              };
          Object outcome = Kit.outcome(70, job);
          Kit.say(args[0] + " gave " + outcome);
          if (outcome instanceof Number) {
            Kit.say("done");
          }
        });
  }

  static int fill(Map<Integer, Session> sessions) {
    Map<Integer, Session> some = new HashMap<>();
    for (int number = 0; number < 400_000; number++) {
      some.put(number, new Session(number));
      if (some.size() == 2000) {
        sessions.putAll(some);
        some.clear();
      }
    }
    return sessions.size();
  }
}
