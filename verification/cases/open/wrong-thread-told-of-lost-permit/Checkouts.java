package check;

import io.oneheap.Heap;
import io.oneheap.HeapException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Two permits. The front thread takes them for a worker to release, and the payer takes and
 * releases its own.
 */
public class Checkouts {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Semaphore permits = Heap.connect().permits(args[0], 2);
          if (args.length > 1) {
            permits.acquire(2);
            Kit.say("took both");
            Thread.sleep(60_000);
          }
          ExecutorService worker = Executors.newSingleThreadExecutor(),
              payer = Executors.newSingleThreadExecutor();
          permits.acquire();
          if (args[0].equals("worker")) {
            worker.submit(() -> permits.release()).get();
          } else {
            permits.release();
          }
          payer.submit(() -> permits.acquireUninterruptibly()).get();
          Kit.say("holding");
          Kit.await(args[0]);
          Thread.sleep(1000);
          permits.acquire();
          String fresh = release(permits), lost = payer.submit(() -> release(permits)).get();
          Kit.say("The release of the permit that was taken after the pause " + fresh);
          Kit.say("The release of the permit that another node has had meanwhile " + lost);
          Kit.expect("the release of the live permit returns", fresh.equals("returned"));
          Kit.expect(
              "the release of the lost permit throws", lost.contains("PartlySavedException"));
        });
  }

  static String release(Semaphore permits) {
    try {
      permits.release();
      return "returned";
    } catch (HeapException e) {
      return "threw " + e;
    }
  }
}
