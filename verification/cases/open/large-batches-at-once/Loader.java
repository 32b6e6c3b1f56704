package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;

/** The program that {@code run} starts. */
public class Loader {
  final List<byte[]> parts = new ArrayList<>();

  /** Publishes one batch of so many megabytes, when it is told to. */
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Loader own = root(args[0], Loader::new);
          HeapException end = null;
          try {
            synchronized (own) {
              for (int i = Integer.parseInt(args[1]); i > 0; i--) {
                own.parts.add(new byte[1 << 20]);
              }
              say("ready");
              await(args[2]);
            }
          } catch (HeapException e) {
            end = e;
          }
          say(end == null ? "saved" : "threw " + end);
          expect(
              "each batch is saved or refused",
              end == null || end instanceof BatchRefusedException);
        });
  }
}
