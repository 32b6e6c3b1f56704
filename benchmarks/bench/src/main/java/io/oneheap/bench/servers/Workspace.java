package io.oneheap.bench.servers;

import io.oneheap.cluster.ClusterException;
import io.oneheap.cluster.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A directory, and the processes that work in it. Closing it removes them all, and so does Ctrl-C.
 * Whatever makes a file or a process is synchronized, so nothing appears behind the clean-up.
 */
public final class Workspace implements AutoCloseable {
  private final boolean keep;
  private final Thread onExit = new Thread(this::dismantle, "clean-up");
  private final Deque<Runnable> endings = new ArrayDeque<>();
  private final Path directory;
  private boolean dismantled;

  public Workspace(Path parent, boolean keep) {
    this.keep = keep;
    Runtime.getRuntime().addShutdownHook(onExit);
    this.directory = start(() -> makeDirectory(parent), this::remove);
  }

  public Path directory() {
    return directory;
  }

  /** Starts something that {@code end} will end, before anything that was started earlier. */
  public synchronized <T> T start(Supplier<T> start, Consumer<T> end) {
    if (dismantled) {
      throw new ClusterException("The run was interrupted");
    }
    T started = start.get();
    endings.push(() -> end.accept(started));
    return started;
  }

  @Override
  public void close() {
    dismantle();
    try {
      Runtime.getRuntime().removeShutdownHook(onExit);
    } catch (IllegalStateException exiting) {
      // Ctrl-C took the processes from under this thread. What it saw of that is no news.
      while (true) {
        LockSupport.park();
      }
    }
  }

  private synchronized void dismantle() {
    dismantled = true;
    while (!endings.isEmpty()) {
      endings.pop().run();
    }
  }

  private static Path makeDirectory(Path parent) {
    try {
      return Files.createTempDirectory(Files.createDirectories(parent), "oneheap-").toRealPath();
    } catch (IOException e) {
      throw new ClusterException("Could not make a directory in " + parent, e);
    }
  }

  private void remove(Path made) {
    if (!keep) {
      Directories.delete(made);
    }
  }
}
