package io.oneheap.transport;

import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test hangs if a write is left in the queue. */
@Timeout(60)
class SocketHelpersTest {
  private final SocketHelpers helpers = new SocketHelpers("test-socket", 3);
  private final Semaphore done = new Semaphore(0);

  @AfterEach
  void stop() {
    helpers.shutdown();
  }

  @Test
  void noWriteIsLostAsTheThreadStopsLingering() throws InterruptedException {
    Random random = new Random(1);
    for (int round = 0; round < 1500; round++) {
      helpers.setLingering(round % 4 > 0);
      int count = 1 + random.nextInt(3);
      for (int i = 0; i < count; i++) {
        helpers.execute(done::release);
      }
      done.acquire(count);
      LockSupport.parkNanos(random.nextInt(450_000, 750_000));
    }
  }

  @Test
  void aLongWriteHoldsUpNoOther() throws InterruptedException {
    Semaphore end = new Semaphore(0);
    helpers.execute(
        () -> {
          done.release();
          end.acquireUninterruptibly();
        });
    done.acquire();
    Thread.sleep(1);

    helpers.execute(done::release);

    done.acquire();
    end.release();
  }
}
