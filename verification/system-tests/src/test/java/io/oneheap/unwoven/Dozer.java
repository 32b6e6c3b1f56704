package io.oneheap.unwoven;

/** A library whose only use of OneHeap's hooks is that it sleeps. */
public final class Dozer {
  private Dozer() {}

  public static void doze() throws InterruptedException {
    Thread.sleep(1);
  }
}
