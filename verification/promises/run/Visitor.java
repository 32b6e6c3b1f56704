package promises.run;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static promises.run.Shell.holds;
import static promises.run.Shell.now;
import static promises.run.Shell.record;
import static promises.run.Shell.sleep;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import promises.run.Browser.Answer;

/** One thread that uses web sessions over HTTP. A cart is a ledger, like a cell. */
final class Visitor {
  private interface Step {
    void run(Visitor visitor, Browser browser) throws IOException, InterruptedException;
  }

  private record Cart(String key, String cookie) {}

  private static final List<String> ADDS =
      List.of("/add", "/add", "/add-and-linger", "/add-on-another-thread");
  private static final List<Cart> carts = new CopyOnWriteArrayList<>();
  private static final AtomicInteger opened = new AtomicInteger();
  static volatile boolean stopping;

  private final WebNode node;
  private final Random random;

  private Visitor(WebNode node, String name) {
    this.node = node;
    random = new Random(Run.seed * 31 + node.slot * 1009L + name.hashCode());
  }

  static void start(WebNode node) {
    for (int i = 0; i < 3; i++) {
      start(node, "shopper" + i, 80, Visitor::shop);
    }
    start(node, "seller", 20, Visitor::sell);
    start(node, "leaver", 600, Visitor::leave);
  }

  private static void start(WebNode node, String name, int pauseMillis, Step step) {
    node.served.put(name, 0L);
    Thread thread = new Thread(() -> new Visitor(node, name).repeat(name, pauseMillis, step));
    thread.setDaemon(true);
    thread.start();
  }

  private void repeat(String name, int pauseMillis, Step step) {
    try {
      while (!stopping) {
        long start = now();
        if (attempt(step)) {
          node.served.put(name, start);
        }
        sleep(1 + random.nextInt(1 + 2 * pauseMillis));
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    node.served.remove(name);
  }

  private boolean attempt(Step step) throws InterruptedException {
    Browser browser = node.browser;
    try {
      if (browser.process.isAlive()) {
        step.run(this, browser);
        return true;
      }
      return false;
    } catch (IOException recorded) {
      return false;
    }
  }

  private void shop(Browser browser) throws IOException, InterruptedException {
    int count = carts.size();
    if (count < 2 * WebNode.COUNT || random.nextInt(100) == 0) {
      String key = "cart" + opened.incrementAndGet();
      carts.add(new Cart(key, change(browser, "/open", new Cart(key, null)).cookie()));
      return;
    }
    // New carts far more often than old ones, and mostly those that stick to this node.
    int index = count - (int) Math.pow(count, random.nextDouble());
    boolean strays = index % WebNode.COUNT != node.slot % WebNode.COUNT;
    Cart cart = carts.get(strays && random.nextInt(3) > 0 ? index - 1 : index);
    if (random.nextInt(5) < 3) {
      change(browser, ADDS.get(random.nextInt(ADDS.size())), cart);
      return;
    }
    long start = now();
    Answer answer = expectSession(browser, "/look", cart.cookie);
    String[] look = answer.line().split(" ");
    browser.log("read", "fresh", cart.key, look[0], look[1], start, answer.time(), 0, 0, look[2]);
  }

  /** Each node sells from one of the oldest carts, which the shoppers seldom want. */
  private void sell(Browser browser) throws IOException, InterruptedException {
    if (carts.size() >= WebNode.COUNT) {
      change(browser, "/add-and-sell", carts.get(node.slot % WebNode.COUNT));
      browser.log(
          "statistics", "webSectionsShipped", browser.post("/sections-shipped", null).line());
    }
  }

  /** A request that fails has no known outcome. */
  private static Answer change(Browser browser, String path, Cart cart)
      throws IOException, InterruptedException {
    long id = browser.begin(cart.key);
    Answer answer = expectSession(browser, path + "?id=" + id, cart.cookie);
    browser.log("done", id, "ok", answer.time(), cart.key + ":" + answer.line() + ":0");
    return answer;
  }

  private static Answer expectSession(Browser browser, String path, String cookie)
      throws IOException, InterruptedException {
    long start = now();
    Answer answer = browser.post(path, cookie);
    browser.log(
        "holds", "web-kept", answer.foundSession(), start, now(), path, "found no session", cookie);
    if (!answer.foundSession()) {
      throw new IOException("no session");
    }
    return answer;
  }

  /** A session that every node has served gets a new id, and then ends. */
  private void leave(Browser browser) throws IOException, InterruptedException {
    String cookie = browser.post("/open?id=1", null).cookie();
    for (String path : List.of("/rename", "/logout")) {
      for (Browser each : running()) {
        expectSession(each, "/look", cookie);
      }
      String next = expectSession(browser, path, cookie).cookie();
      for (Browser each : running()) {
        long start = now();
        boolean found = each.post("/look", cookie).foundSession();
        holds("web-ended", !found, start, cookie + " still worked after " + path);
      }
      cookie = next;
    }
  }

  private static List<Browser> running() {
    return WebNode.all().stream()
        .map(each -> each.browser)
        .filter(each -> each.process.isAlive())
        .toList();
  }

  /** Reads every cart through a new node, which has nothing cached, into a file of the record. */
  static void audit(String servers, String file) throws Exception {
    if (carts.isEmpty()) {
      return;
    }
    WebNode fresh = new WebNode(WebNode.FIRST_SLOT);
    fresh.start(servers);
    List<String> ledgers = new ArrayList<>();
    for (Cart cart : carts) {
      Answer answer = fresh.browser.post("/ledger", cart.cookie);
      if (answer.foundSession()) {
        ledgers.add("ledger " + cart.key + " " + answer.line());
      }
    }
    Files.write(record.resolve(file), ledgers, CREATE, APPEND);
    fresh.end();
  }
}
