package check;

import io.oneheap.BatchRefusedException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.Future;

/**
 * Each thread sets one high bit in a BitSet of its own. The batch has a few bytes, and the object
 * grows by 8 MB.
 */
public class Bits {
  static final int THREADS = 48;
  final BitSet bits = new BitSet();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          boolean together = args[0].equals("together");
          CyclicBarrier all = new CyclicBarrier(together ? THREADS : 1);
          List<Bits> sets = new ArrayList<>();
          for (int i = 0; i < THREADS; i++) {
            sets.add(Kit.root("bits " + i, Bits::new));
          }
          List<Future<?>> calls = new ArrayList<>();
          for (Bits own : sets) {
            Future<?> call =
                Kit.start(
                    () -> {
                      synchronized (own) {
                        own.bits.set(512_000_000);
                        all.await();
                      }
                      return "saved";
                    });
            calls.add(call);
            if (!together) {
              Kit.outcome(30, call);
            }
          }
          Map<String, Integer> counts = new TreeMap<>();
          boolean answered = true;
          for (Future<?> call : calls) {
            Object outcome = Kit.outcome(30, call);
            counts.merge(
                outcome instanceof Throwable
                    ? outcome.getClass().getSimpleName()
                    : outcome.toString(),
                1,
                Integer::sum);
            answered &= outcome.equals("saved") || outcome instanceof BatchRefusedException;
          }
          Kit.say("outcomes " + counts);
          Kit.expect("each release is saved or refused", answered);
        });
  }
}
