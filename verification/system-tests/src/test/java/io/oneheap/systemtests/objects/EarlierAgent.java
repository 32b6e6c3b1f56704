package io.oneheap.systemtests.objects;

import io.oneheap.unwoven.Library;

/** An agent that starts before OneHeap's, and loads classes of its own. */
public final class EarlierAgent {
  int count;

  public static void premain(String options) {
    Library.sum(new int[0]);
  }

  synchronized void increment(Object object) {
    Box box = (Box) object;
    synchronized (box) {
      Library.scribble(box.value);
      box.value = ((int[]) box.value)[0] + ++count;
    }
  }
}
