package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.cluster.CommandChannel;

/** A node that removes the bank, which makes garbage of all that the load stored, then says so. */
public final class RemovalMain {
  private RemovalMain() {}

  public static void main(String[] args) {
    CommandChannel parent = CommandChannel.open();
    Heap.connect().removeRoot(Bank.ROOT);
    parent.send("removed");
  }
}
