package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.UnshareableException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The program that {@code run} starts. */
public class Repeats {
  List<String> letters = new ArrayList<>();
  int count;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Repeats box = root(args[0] + args[1], Repeats::new);
          List<String> many = Collections.nCopies(Integer.parseInt(args[1]), "x".repeat(10_000));
          Object stored =
              outcome(
                  40,
                  () -> {
                    synchronized (box) {
                      if (args[0].equals("list")) {
                        box.letters = new ArrayList<>(many);
                      } else {
                        box.letters.addAll(many);
                      }
                    }
                    return "saved";
                  });
          say("the store: " + stored);
          expect(
              "the " + args[0] + " is saved or refused",
              stored.equals("saved")
                  || stored instanceof BatchRefusedException
                  || stored instanceof UnshareableException);
          Object next =
              outcome(
                  15,
                  () -> {
                    synchronized (box) {
                      return ++box.count;
                    }
                  });
          say("another thread's write: " + next);
          expect("the node goes on after the " + args[0], next.equals(1));
        });
  }
}
