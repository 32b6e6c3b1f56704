package io.oneheap.unwoven;

import io.oneheap.systemtests.objects.Box;

/** Uses a woven class from outside the named packages. */
public class Neighbour {
  public int own;

  public static void increment(Box box) {
    synchronized (box) {
      box.count++;
    }
  }
}
