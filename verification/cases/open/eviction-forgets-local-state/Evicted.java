package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.lang.ref.Cleaner;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The program that {@code run} starts. */
public class Evicted {
  static class User {
    String name = "Ann";
    transient int failedLogins;
  }

  static final Map<User, String> NOTES = new WeakHashMap<>();
  static final AtomicBoolean CLEANED = new AtomicBoolean();

  static int meet(Map<String, User> users) {
    User user = new User();
    users.put("ann", user);
    user.failedLogins = 3; // Under a shared lock this would be refused, and end the case.
    NOTES.put(user, "locked out");
    Cleaner.create().register(user, () -> CLEANED.set(true));
    return user.hashCode();
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Map<String, User> users = root("users", ConcurrentHashMap::new);
          Map<Integer, String> pages = root("pages", ConcurrentHashMap::new);
          int hash;
          try {
            hash = meet(users);
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
            return;
          }
          for (int page = 0; page < 1500; page++) { // 150 MB, each page used a few times.
            pages.put(page, String.valueOf(page % 10).repeat(100_000));
            for (int back = 0; back <= page && back <= 200; back += 40) {
              pages.get(page - back);
            }
          }
          for (int i = 0; i < 5; i++) {
            System.gc();
            Thread.sleep(500);
          }
          User user = users.get("ann");
          synchronized (user) {
            say(
                "failedLogins "
                    + user.failedLogins
                    + ", note "
                    + NOTES.get(user)
                    + ", hash "
                    + hash
                    + " then "
                    + user.hashCode());
            expect("a transient field keeps its value", user.failedLogins == 3);
            expect("hashCode stays the same", user.hashCode() == hash);
            expect("a WeakHashMap keeps a key that is reachable", NOTES.containsKey(user));
            expect("a reachable object is not cleaned up", !CLEANED.get());
          }
        });
  }
}
