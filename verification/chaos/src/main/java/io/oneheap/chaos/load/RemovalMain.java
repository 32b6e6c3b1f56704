package io.oneheap.chaos.load;

import io.oneheap.Heap;
import io.oneheap.cluster.CommandChannel;
import java.util.List;

/** A node that removes the bank, which makes garbage of all that the load stored, then says so. */
public final class RemovalMain {
  private RemovalMain() {}

  public static void main(String[] args) {
    CommandChannel parent = CommandChannel.open();
    Heap heap = Heap.connect();
    Placement placement = Placement.given();
    List<Branch> branches = Branch.all(heap, placement);
    for (int stripe = 0; stripe < branches.size(); stripe++) {
      Branch branch = branches.get(stripe);
      synchronized (branch) {
        branch.next = branches.get((stripe + 1) % branches.size());
      }
      heap.removeRoot(Branch.root(placement, stripe));
    }
    heap.removeRoot(Bank.ROOT);
    heap.removeRoot("oneheap/executor/" + Desk.EXECUTOR);
    heap.removeRoot("oneheap/cache/" + Quoter.CACHE);
    heap.removeRoot("oneheap/clock");
    parent.send("removed");
  }
}
