package promises.load;

import static promises.load.Load.heap;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** Builds the world. An object goes to the stripe of the first that refers to it: here, a home. */
final class Setup {
  static final int CANDIDATE_HOMES = 48, LARGE = Keys.WRITERS, GATES = 4, TRIED = 6, BELLS = 12;

  private final List<List<Object>> homes = new ArrayList<>();
  private final World world = new World();
  private final Map<String, Integer> stripeOfCell = new HashMap<>();
  private int turn;

  static void makeHomes() {
    for (int i = 0; i < CANDIDATE_HOMES; i++) {
      heap.root("home" + i, ArrayList::new);
    }
  }

  /** The homes are named in the order of their stripes. */
  static void build(String[] homeNames) {
    Setup setup = new Setup();
    for (String name : homeNames) {
      setup.homes.add(heap.root(name, ArrayList::new));
    }
    setup.cells();
    setup.groups();
    setup.sheets();
    setup.others();
    setup.banks();
    setup.waitingPlaces();
    setup.bookings();
    setup.add("listing", setup.nextStripe(), new ConcurrentHashMap<Long, Long>());
    setup.add("chain", setup.stripeOfCell.get("chain0"), new Chain());
    setup.add("futures", setup.nextStripe(), new ConcurrentHashMap<Integer, Chores.Stored>());
    heap.root("world", () -> setup.world);
    for (int i = 0; i < CANDIDATE_HOMES; i++) {
      heap.removeRoot("home" + i);
    }
  }

  private <T> T place(int stripe, T object) {
    List<Object> home = homes.get(stripe % homes.size());
    synchronized (home) {
      home.add(object);
    }
    return object;
  }

  /** Deals the stripes in turn, and then gives the first an extra share. */
  private int nextStripe() {
    return turn++ % (homes.size() + 1) % homes.size();
  }

  private void add(String name, int stripe, Object thing) {
    world.things.put(name, place(stripe, thing));
  }

  private void cells() {
    Map<String, Cell> cold = new ConcurrentHashMap<>();
    Map<String, Long> counts = new ConcurrentHashMap<>();
    for (String key : Keys.all(homes.size())) {
      String kind = Keys.kind(key);
      if (kind.equals("cold")) {
        Cell cell = new Cell(key, new Cell.Part());
        if (cold.size() % 2 == 0) {
          Constants.noteHashes(key, cell);
        }
        cold.put(key, cell);
        continue;
      }
      boolean pinned = key.contains(".");
      int stripe = pinned ? Integer.parseInt(key.replaceAll("[a-z]|\\..*", "")) : nextStripe();
      boolean spans = !pinned && key.charAt(key.length() - 1) % 2 == 1;
      Cell.Part far = spans ? place(stripe + 1, new Cell.Part()) : new Cell.Part();
      world.cells.put(key, place(stripe, new Cell(key, far)));
      if (kind.equals("map")) {
        counts.put(key, 0L);
      }
      stripeOfCell.put(key, stripe);
      Journal.log("place", key, stripe);
    }
    add("cold", nextStripe(), cold);
    add("counts", nextStripe(), counts);
  }

  private void group(String name, List<String> keys) {
    World.Group group = new World.Group();
    for (String key : keys) {
      group.cells.add(world.cells.get(key));
    }
    add(name, nextStripe(), group);
  }

  private void groups() {
    group(
        "wide",
        List.of(
            "hot0",
            "hot1",
            "hot2",
            "busy0",
            "own0",
            "own1",
            "own2",
            "own3",
            "own5",
            "group0",
            "group1",
            "group2",
            "group3",
            "map0",
            "roam0",
            "roam1",
            "rw0",
            "explicit0"));
    group("rendered", Renderings.MIXED);
    group("shown", Renderings.SHOWN);
    for (int node = 0; node < Keys.WRITERS; node++) {
      group("board" + node, Fares.board(node, homes.size()));
    }
    for (int first = 0; first < homes.size(); first++) {
      World.Group solos = new World.Group();
      for (int stripe = 0; stripe < homes.size(); stripe++) {
        solos.cells.add(world.cells.get(Keys.solo((first + stripe) % homes.size(), 9)));
      }
      add("solos" + first, first, solos);
    }
  }

  private void sheets() {
    for (int number = 0; number < LARGE; number++) {
      World.Sheet sheet = new World.Sheet(1);
      for (int stripe = 0; stripe < homes.size(); stripe++) {
        sheet.parts.add(world.cells.get(Keys.side(number, stripe)).near);
      }
      sheet.parts.add(world.cells.get(List.of("hot0", "own0", "rw0", "map0").get(number)).near);
      add("sheet" + number, number + 1, sheet);
    }
    World.Sheet large = new World.Sheet(40_000);
    for (int share = 0; share < 8; share++) {
      List<Cell.Part> parts = new ArrayList<>();
      for (int i = 0; i < 150; i++) {
        parts.add(new Cell.Part());
      }
      large.parts.addAll(parts);
      place(nextStripe(), parts);
    }
    add("sheet" + LARGE, nextStripe(), large);
  }

  /** Half of the counters lie on another stripe than their cells. */
  private void banks() {
    for (int i = 0; i < Additions.BANKS; i++) {
      String key = "banked" + i;
      int stripe = stripeOfCell.get(key);
      Object counter = place(stripe + (i + i / Additions.KINDS) % 2, Additions.newCounter(i));
      add("bank-" + key, stripe, new Additions.Bank(world.cells.get(key), counter));
    }
  }

  private void addAndNote(String name, int stripe, Object thing) {
    add(name, stripe, thing);
    Journal.log("place", name, stripe);
  }

  private void waitingPlaces() {
    int stripe = nextStripe();
    addAndNote(FairTurns.LOCK, stripe, new ReentrantLock(true));
    add("turns", stripe, new World.Tally());
    addAndNote(FairTurns.PERMITS, nextStripe(), new Semaphore(0, true));
    for (int i = 0; i < homes.size(); i++) {
      addAndNote("stocked" + i, i, new LinkedBlockingQueue<>(Collections.nCopies(Polls.STOCK, 0L)));
    }
    for (int node = 0; node < Keys.WRITERS; node++) {
      add("poller" + node, node + 1, new World.Tally());
    }
  }

  private void bookings() {
    world.things.put("born", Journal.now());
    add("bookings", nextStripe(), new ConcurrentHashMap<Integer, Booking>());
    add("purses", nextStripe(), new ConcurrentHashMap<Integer, Purses.Purse>());
    add("seats", nextStripe(), new ConcurrentHashMap<Integer, SeatMap>());
    for (int i = 0; i < Seats.LOCKS; i++) {
      add("seat-lock" + i, nextStripe(), new ReentrantLock());
    }
  }

  private void others() {
    add("cache", nextStripe(), new ConcurrentHashMap<Integer, Long>());
    add("version", nextStripe(), new AtomicLong());
    add("counters", nextStripe(), new World.Counters());
    add("tally", nextStripe(), new World.Tally());
    add("entries", nextStripe(), new ConcurrentHashMap<String, Long>());
    add("members", nextStripe(), new ConcurrentHashMap<Long, Long>());
    for (int i = 0; i < homes.size(); i++) {
      add("ballast" + i, i, new long[40_000]);
    }
    add("queue0", 0, new LinkedBlockingQueue<World.Parcel>(20));
    add("queue1", 1, new ArrayBlockingQueue<World.Parcel>(3));
    for (int i = 0; i < GATES; i++) {
      add("gate" + i, i, new ReentrantReadWriteLock());
    }
    for (int i = 0; i < TRIED; i++) {
      add("tried" + i, i, new ReentrantReadWriteLock());
    }
    for (int i = 0; i < BELLS; i++) {
      add("bell" + i, nextStripe(), new World.Bell());
    }
    for (int node = 0; node < Keys.WRITERS; node++) {
      add("cleared" + node, node, new ConcurrentHashMap<Integer, Long>());
      add("filling" + node, node, new Object());
      for (int i = 0; i < 3; i++) {
        add("wrong" + node + i, node + i, new Object());
      }
      for (int i = 0; i < homes.size(); i++) {
        add("shelf" + node + "." + i, i, new World.Shelf());
      }
    }
  }
}
