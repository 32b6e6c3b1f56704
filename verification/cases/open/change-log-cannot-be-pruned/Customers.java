package check;

import io.oneheap.Heap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Adds a customer, and removes it again if it is told to. */
public class Customers {
  public static void main(String[] args) throws Exception {
    Map<String, String> customers = Heap.connect().root("customers", ConcurrentHashMap::new);
    customers.put(args[0], "gold");
    if (args.length > 1) {
      customers.remove(args[0]);
    }
  }
}
