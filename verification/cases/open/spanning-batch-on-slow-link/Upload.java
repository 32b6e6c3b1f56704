package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import java.util.ArrayList;
import java.util.List;

/** The program that {@code run} starts. */
public class Upload {
  byte[] bytes;
  int count;

  /**
   * Stores so many megabytes under one root, and in the same batch adds one under so many other
   * roots.
   */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Upload large = root("large", Upload::new);
          List<Upload> others = new ArrayList<>();
          for (int i = Integer.parseInt(args[1]); i > 0; i--) {
            others.add(root("other " + i, Upload::new));
          }
          byte[] bytes = new byte[Integer.parseInt(args[0]) << 20];
          long start = System.nanoTime();
          Object result =
              outcome(
                  60,
                  () -> {
                    synchronized (large) {
                      large.bytes = bytes;
                      for (Upload other : others) {
                        other.count++;
                      }
                    }
                    return "saved";
                  });
          say("After " + (System.nanoTime() - start) / 1_000_000_000 + " s: " + result);
          expect("a batch of " + args[0] + " MB is saved", result.equals("saved"));
        });
  }
}
