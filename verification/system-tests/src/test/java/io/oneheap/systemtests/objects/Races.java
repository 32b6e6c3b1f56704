package io.oneheap.systemtests.objects;

import static org.assertj.core.api.Assertions.assertThat;

import io.oneheap.UnlockedWriteException;
import io.oneheap.UnshareableException;
import java.lang.reflect.Field;
import java.util.ConcurrentModificationException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * Has one thread write to an object while the current thread shares it, and counts the rounds in
 * which they met. Every fifth round is staged: the sharer is held up after it has read the object
 * and before it gives it a handle, and a write falls in between. The scheduler times the others.
 */
final class Races {
  /** Shares no factor with the number of kinds of object that a test takes in turn. */
  private static final int STAGED_EVERY = 5;

  private static final String SHARING = "io.oneheap.runtime.sharing.Sharing";

  private final Box root;
  private final Thread sharer = Thread.currentThread();
  private final Object sharingLock;
  private final AtomicInteger met = new AtomicInteger();
  private int rounds;
  private int enough;

  Races(Box root) throws ReflectiveOperationException {
    this.root = root;
    Field lock = Class.forName(SHARING).getDeclaredField("LOCK");
    lock.setAccessible(true);
    sharingLock = lock.get(null);
  }

  void run(Object object, IntConsumer write, IntSupplier read) throws Exception {
    run(task -> new Thread(task).start(), object, write, read);
  }

  /** Writes 1, 2, 3 and so on, each of which must read back, until the object has been shared. */
  void run(Executor thread, Object object, IntConsumer write, IntSupplier read) throws Exception {
    boolean staged = ++rounds % STAGED_EVERY == 0;
    AtomicBoolean stop = new AtomicBoolean();
    CountDownLatch started = new CountDownLatch(1);
    FutureTask<Boolean> writer =
        new FutureTask<>(
            () -> {
              int last = 0;
              try {
                if (staged) {
                  synchronized (sharingLock) {
                    started.countDown();
                    if (holdsUpTheSharer(stop)) {
                      met.incrementAndGet();
                      write.accept(1);
                      last = 1;
                    }
                  }
                }
                while (!stop.get() && read.getAsInt() == last) {
                  if (!staged) {
                    write.accept(last + 1);
                    last++;
                  }
                  started.countDown();
                }
              } catch (UnlockedWriteException refused) {
                // Nothing changed, so the last write must still be there.
              } catch (UnshareableException | ConcurrentModificationException told) {
                return true;
              }
              return read.getAsInt() == last;
            });
    thread.execute(writer);
    started.await();
    boolean sharerWasTold = false;
    try {
      root.set(object);
    } catch (UnshareableException e) {
      assertThat(e).hasMessageContaining("while another was sharing it");
      sharerWasTold = true;
    }
    stop.set(true);
    assertThat(writer.get() || sharerWasTold).as("a write was lost, and nobody was told").isTrue();
  }

  /**
   * Whether to play another round: the planned ones, and then more until half as many have met as
   * those staged. One misses if the sharer first stops elsewhere, as it does for a new class.
   */
  boolean needs(int round, int planned) {
    if (round == planned) {
      enough = rounds / STAGED_EVERY / 2;
    }
    assertThat(round).as("rounds until enough writes met a sharing").isLessThan(20 * planned);
    return round < planned || met.get() <= enough;
  }

  private boolean holdsUpTheSharer(AtomicBoolean stop) {
    while (sharer.getState() != Thread.State.BLOCKED && !stop.get()) {
      Thread.yield();
    }
    return sharer.getStackTrace()[0].getClassName().equals(SHARING);
  }
}
