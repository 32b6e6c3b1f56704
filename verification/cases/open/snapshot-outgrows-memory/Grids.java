package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;

/** Replaces a long text again and again, so that the log grows and the servers write snapshots. */
public class Grids {
  final List<byte[]> grids = new ArrayList<>();
  String text;

  /**
   * The arguments are the number of arrays, how many of them each batch marks, and the number of
   * batches.
   */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          int marked = Integer.parseInt(args[1]);
          Grids shared = root("grids", Grids::new);
          HeapException end = null;
          int saved = 0;
          try {
            for (int i = Integer.parseInt(args[0]); i > 0; i--) {
              synchronized (shared) {
                shared.grids.add(new byte[(1 << 20) - 100]);
              }
            }
            for (; saved < Integer.parseInt(args[2]); saved++) {
              synchronized (shared) {
                shared.text = String.valueOf(saved % 10).repeat(400_000);
                for (int i = 0; i < marked; i++) {
                  shared.grids.get(i)[0]++;
                }
              }
            }
          } catch (HeapException e) {
            end = e;
          }
          say(saved + " batches were saved" + (end == null ? "." : ", and then: " + end));
          expect(
              "all are saved, or a batch is refused",
              end == null || end instanceof BatchRefusedException);
        });
  }
}
