package io.oneheap.unwoven;

import java.util.concurrent.CompletableFuture;

/** An agent outside the named packages, whose thread is in a call before OneHeap's agent starts. */
public final class EarlyWorker implements Runnable {
  private static final CompletableFuture<Boolean> STARTED = new CompletableFuture<>();
  private static final CompletableFuture<int[]> ASKED = new CompletableFuture<>();
  private static final CompletableFuture<Boolean> DONE = new CompletableFuture<>();

  private EarlyWorker() {}

  public static void premain(String options) {
    Thread thread = new Thread(new EarlyWorker());
    thread.setDaemon(true);
    thread.start();
    STARTED.join();
  }

  @Override
  public void run() {
    STARTED.complete(true);
    int[] array = ASKED.join();
    synchronized (array) {
      array[0]++;
    }
    DONE.complete(true);
  }

  /** Has that thread raise an array's first element. It does so once. */
  public static void raiseFirst(int[] array) {
    ASKED.complete(array);
    DONE.join();
  }
}
