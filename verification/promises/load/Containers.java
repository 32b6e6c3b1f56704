package promises.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static promises.load.Journal.begin;
import static promises.load.Journal.caught;
import static promises.load.Journal.failed;
import static promises.load.Journal.log;
import static promises.load.Journal.now;
import static promises.load.Journal.ok;
import static promises.load.Load.loop;
import static promises.load.Load.random;
import static promises.load.Load.sleep;

import io.oneheap.HeapUnavailableException;
import io.oneheap.LeaseExpiredException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import promises.load.World.Parcel;
import promises.load.World.Shelf;

/** Concurrent maps, queues, and parcels that only this node holds while garbage is collected. */
final class Containers {
  record Held(Parcel parcel, long id, long until) {}

  private static final BlockingQueue<Held> held = new ArrayBlockingQueue<>(300);
  private static final Deque<Long> myMembers = new ArrayDeque<>();

  static void start() {
    loop("entries", 25, Containers::changeEntry);
    loop("members", 30, Containers::changeMembers);
    loop("scan", 60, Containers::scan);
    loop("parcels", 0, Containers::openParcel);
    for (String name : List.of("queue0", "queue1")) {
      BlockingQueue<Parcel> queue = World.thing(name);
      loop(
          "offer-" + name,
          80,
          () -> {
            long id = begin("offer", name);
            if (Journal.timed(() -> queue.offer(new Parcel(id, 2), 300, MILLISECONDS))) {
              ok(id, 0);
            } else {
              failed(id, "full");
            }
          });
      loop("take-" + name, 80, () -> take(name, queue));
    }
  }

  /** Each value is its put's id. A call's result is the value that it displaced, or 0. */
  private static void changeEntry() {
    Map<String, Long> entries = World.thing("entries");
    String key = "entry" + random(1 + random(4));
    int dice = random(6);
    if (dice == 0) {
      long start = now();
      Long value = entries.get(key);
      if (value != null) {
        log("got", key, value, start, now());
      }
      return;
    }
    long id = begin(dice < 4 ? "put" : "remove", key);
    Long[] old = {null};
    switch (dice) {
      case 1 -> old[0] = entries.put(key, id);
      case 2 ->
          entries.merge(
              key,
              id,
              (present, value) -> {
                old[0] = present;
                return value;
              });
      case 3 -> {
        if (entries.putIfAbsent(key, id) == null) {
          break;
        }
        failed(id, "present");
        return;
      }
      case 4 -> old[0] = entries.remove(key);
      default ->
          entries.computeIfPresent(
              key,
              (same, present) -> {
                old[0] = present;
                return null;
              });
    }
    ok(id, old[0] == null ? 0 : old[0]);
  }

  /** Each member is its put's id, and is removed at most once. */
  private static void changeMembers() {
    Map<Long, Long> members = World.thing("members");
    if (myMembers.size() > random(12)) {
      long member = myMembers.remove(), id = begin("leave", "members", member);
      ok(id, members.remove(member) == null ? 0 : member);
    } else {
      long id = begin("join", "members");
      members.put(id, id);
      ok(id, 0);
      myMembers.add(id);
    }
  }

  private static void scan() {
    Map<Long, Long> members = World.thing("members");
    List<Long> found = new ArrayList<>();
    long start = now();
    switch (random(4)) {
      case 0 -> {
        long size = members.size();
        log("size", size, start, now());
        return;
      }
      case 1 -> members.forEach((key, value) -> found.add(key));
      case 2 -> found.addAll(members.values().stream().toList());
      default -> {
        for (Long key : members.keySet()) {
          found.add(key);
        }
      }
    }
    log("scan", start, now(), Audit.words(found));
  }

  private static void take(String name, BlockingQueue<Parcel> queue) throws InterruptedException {
    long id = begin("take", name);
    Parcel parcel = Journal.timed(() -> queue.poll(300, MILLISECONDS));
    if (parcel == null) {
      failed(id, "empty");
      return;
    }
    for (; ; sleep(100)) { // The take has returned, so no later exception may be put down to it.
      long start = now();
      try {
        long taken = parcel.id;
        ok(id, taken);
        held.offer(new Held(parcel, taken, now() + 9_000_000));
        return;
      } catch (LeaseExpiredException | HeapUnavailableException again) {
        caught(again, start, "take", 0);
      }
    }
  }

  /**
   * Opens a parcel that has been unlinked for 9 s. Some are linked again, and opened much later.
   */
  private static void openParcel() {
    Held next = held.peek();
    if (next == null || now() < next.until) {
      sleep(50);
      return;
    }
    held.remove();
    long start = now();
    Parcel old = null;
    if (random(4) == 0) {
      Shelf shelf = Tickets.shelf(random(Keys.WRITERS));
      synchronized (shelf) {
        old = shelf.parcel;
        shelf.parcel = next.parcel;
      }
    }
    boolean whole =
        Parcel.isWhole(next.parcel, next.id, 2) && (old == null || Parcel.isWhole(old, old.id, 2));
    log("holds", "intact", whole, start, now(), "parcel " + next.id + " is damaged");
  }
}
