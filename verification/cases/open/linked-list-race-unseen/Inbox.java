package check;

import static check.Kit.HUNG;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.Heap;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedList;
import java.util.List;
import java.util.regex.Pattern;

/** The program that {@code run} starts. */
public class Inbox {
  static class Filter {
    final Pattern pattern = Pattern.compile(".*");
  }

  final List<String> mails;
  final Filter filter = new Filter();

  Inbox(List<String> mails) {
    this.mails = mails;
  }

  static Runnable meanwhile;
  static Object added;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          String kind = args[0];
          Heap.connect()
              .registerValue(
                  Pattern.class,
                  pattern -> {
                    Runnable once = meanwhile;
                    meanwhile = null;
                    if (once != null) {
                      once.run();
                    }
                    return pattern.pattern();
                  },
                  Pattern::compile);
          Inbox[] home = root(kind, () -> new Inbox[1]);
          if (args[1].equals("read")) {
            if (Files.exists(file(kind + ".told"))) {
              return;
            }
            say("the next JVM reads " + home[0].mails);
            expect(
                "a " + kind + " keeps an element that was added as it became shared",
                home[0].mails.equals(List.of("first", "second", "third")));
            return;
          }
          List<String> mails = kind.equals("LinkedList") ? new LinkedList<>() : new ArrayList<>();
          mails.add("first");
          meanwhile =
              () -> {
                try {
                  added =
                      outcome(
                          10,
                          () -> {
                            synchronized (mails) {
                              return mails.add("second");
                            }
                          });
                } catch (InterruptedException e) {
                  throw new AssertionError(e);
                }
              };
          Object stored =
              outcome(
                  20,
                  () -> {
                    synchronized (home) {
                      home[0] = new Inbox(mails);
                    }
                    return true;
                  });
          say("the store: " + stored + "; the add: " + added);
          if (added == null || added == HUNG || stored == HUNG) {
            say("BROKEN: the two threads did not overlap and end");
          }
          if (stored instanceof Throwable || added instanceof Throwable) {
            Files.createFile(file(kind + ".told"));
          } else {
            synchronized (mails) {
              mails.add("third");
            }
          }
        });
  }
}
