package check;

import io.oneheap.BatchRefusedException;
import java.util.ArrayList;
import java.util.List;

/** Stores arrays of the given size until it is refused. */
public class Fill {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          int bytes = Integer.parseInt(args[0]);
          List<byte[][]> pages = Kit.root("pages", ArrayList::new);
          try {
            while (true) {
              synchronized (pages) {
                pages.add(new byte[Math.min(5000, 500_000 / bytes)][bytes]);
              }
            }
          } catch (BatchRefusedException e) {
            Kit.say("refused: " + e.getMessage());
          }
        });
  }
}
