package tickets;

import io.oneheap.Heap;

public class Tickets {
  private int sold;

  public static void main(String[] args) throws InterruptedException {
    Tickets tickets = Heap.connect().root("tickets", Tickets::new); // One object, on every node.
    for (int i = 0; i < 20; i++) {
      int number;
      synchronized (tickets) { // Locks across the cluster.
        number = ++tickets.sold;
      } // Returns once two servers have the change on disk.
      System.out.println("Sold ticket " + number);
      Thread.sleep(250);
    }
  }
}
