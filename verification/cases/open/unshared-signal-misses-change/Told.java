package check;

import static check.Kit.after;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;
import static check.Kit.start;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;

/** The program that {@code run} starts. */
public class Told {
  static class Visits {
    long count;

    synchronized void add() {
      count++;
    }
  }

  static class Order {
    int version;

    synchronized void change(int next) {
      version = next;
    }

    /** One call, which reads the counter first. */
    int show(Visits visits) {
      return visits.count < 0 ? -1 : version;
    }
  }

  record News(Order order, int version) {}

  static volatile News inField;
  static News underMonitor;
  static final Map<String, News> inMap = new ConcurrentHashMap<>();
  static final BlockingQueue<News> inQueue = new LinkedBlockingQueue<>();
  static volatile int heard;

  static void tell(String way, News news) {
    switch (way) {
      case "volatile" -> inField = news;
      case "monitor" -> {
        synchronized (Told.class) {
          underMonitor = news;
        }
      }
      case "map" -> inMap.put("news", news);
      default -> inQueue.add(news);
    }
  }

  static News listen(String way) throws InterruptedException {
    switch (way) {
      case "volatile":
        return inField;
      case "monitor":
        synchronized (Told.class) {
          return underMonitor;
        }
      case "map":
        return inMap.get("news");
      default:
        return inQueue.take();
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String way = args[0];
          Visits visits = root("visits", Visits::new);
          List<Order> orders =
              new ArrayList<>(); // Some of them lie on another stripe than the counter.
          for (int i = 0; i < 8; i++) {
            orders.add(root(way + i, Order::new));
          }
          start(
              () -> {
                while (true) {
                  visits.add();
                }
              });
          start(
              () -> {
                for (int version = 1; ; version++) {
                  Order order = orders.get(version % orders.size());
                  order.change(version); // This returns once it is saved.
                  tell(way, new News(order, version));
                  while (heard != version) {
                    Thread.yield();
                  }
                }
              });
          int rounds = 0, stale = 0, threw = 0;
          for (long end = after(8); System.nanoTime() - end < 0 && rounds < 3000; ) {
            News news = listen(way);
            if (news == null || news.version == heard) {
              Thread.yield();
              continue;
            }
            try {
              int shown = news.order.show(visits);
              if (shown != news.version && stale++ == 0) {
                say("told of version " + news.version + ", and read " + shown);
              }
            } catch (HeapException e) {
              if (threw++ == 0) {
                say("threw " + e);
              }
            }
            rounds++;
            heard = news.version;
          }
          say(rounds + " rounds, " + stale + " stale, " + threw + " threw");
          if (rounds < 100) {
            say("BROKEN: too few rounds");
          }
          expect("a thread that is told through a " + way + " sees the saved change", stale == 0);
        });
  }
}
