package io.oneheap.replication.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A real disk, with a thread for each lane. Its user bounds the tasks that it has queued. */
public final class FileDisk implements Disk, Closeable {
  private static final long CLOSE_WAIT_SECONDS = 2;

  private final FileDirectory directory;
  private final Executor owner;
  private final Map<Lane, ExecutorService> lanes = new EnumMap<>(Lane.class);
  private volatile boolean closed;

  private FileDisk(FileDirectory directory, Executor owner) {
    this.directory = directory;
    this.owner = owner;
    for (Lane lane : Lane.values()) {
      String name = "oneheap-disk-" + lane.name().toLowerCase(Locale.ROOT);
      lanes.put(lane, Executors.newSingleThreadExecutor(work -> daemon(work, name)));
    }
  }

  /** Opens and locks a directory. Callbacks run through {@code owner}. */
  public static FileDisk open(Path path, Executor owner) throws IOException {
    return new FileDisk(FileDirectory.open(path), owner);
  }

  private static Thread daemon(Runnable work, String name) {
    Thread thread = new Thread(work, name);
    thread.setDaemon(true);
    return thread;
  }

  @Override
  public Directory directory() {
    return directory;
  }

  @Override
  public <T> void submit(Lane lane, Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    Objects.requireNonNull(lanes.get(lane))
        .execute(
            () -> {
              Runnable callback = run(task, done, failed);
              if (!closed) {
                owner.execute(callback);
              }
            });
  }

  private <T> Runnable run(Task<T> task, Consumer<T> done, Consumer<IOException> failed) {
    try {
      T result = task.run(directory);
      return () -> done.accept(result);
    } catch (IOException e) {
      return () -> failed.accept(e);
    } catch (RuntimeException | Error e) {
      return () -> {
        throw e; // A bug must stop the owner, not just this lane.
      };
    }
  }

  /** Lets queued tasks finish, without their callbacks, and then unlocks the directory. */
  @Override
  public void close() throws IOException {
    closed = true;
    lanes.values().forEach(ExecutorService::shutdown);
    try {
      for (ExecutorService lane : lanes.values()) {
        if (!lane.awaitTermination(CLOSE_WAIT_SECONDS, TimeUnit.SECONDS)) {
          throw new IOException(directory + " is stuck, and stays locked until this process ends.");
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("Interrupted while closing " + directory, e);
    }
    directory.close();
  }
}
