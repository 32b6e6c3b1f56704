package io.oneheap.spring.support;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.commons.logging.Log;
import org.apache.commons.logging.LogFactory;
import org.springframework.scheduling.concurrent.CustomizableThreadFactory;

/** Background work, each piece on a daemon thread of its own. Closing interrupts them. */
public final class Chores implements AutoCloseable {
  private static final Log LOG = LogFactory.getLog(Chores.class);

  private final ExecutorService threads;
  private final List<Runnable> atClose = new CopyOnWriteArrayList<>();

  /** One round of work. */
  public interface Chore {
    void run() throws InterruptedException;
  }

  public Chores(String threadName) {
    CustomizableThreadFactory factory = new CustomizableThreadFactory(threadName + "-");
    factory.setDaemon(true);
    threads = Executors.newCachedThreadPool(factory);
  }

  public ExecutorService threads() {
    return threads;
  }

  public boolean isClosed() {
    return threads.isShutdown();
  }

  /** Runs a chore again and again, with a pause in between, and logs the first of its failures. */
  public void repeat(String what, Duration pause, Chore chore) {
    threads.execute(
        () -> {
          try {
            for (boolean failing = false; !isClosed(); Thread.sleep(pause.toMillis())) {
              failing = fails(what, chore, failing);
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private boolean fails(String what, Chore chore, boolean failing) throws InterruptedException {
    try {
      chore.run();
      return false;
    } catch (RuntimeException | Error e) {
      if (!failing && !isClosed()) {
        LOG.warn(what + " failed, and will start again", e);
      }
      return true;
    }
  }

  public void atClose(Runnable action) {
    atClose.add(action);
  }

  @Override
  public void close() {
    atClose.forEach(Runnable::run);
    threads.shutdownNow();
  }
}
