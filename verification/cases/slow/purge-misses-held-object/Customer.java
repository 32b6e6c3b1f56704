package check;

import io.oneheap.Heap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A worker goes on with a customer who has been removed. It adds an order, and takes that away
 * again.
 */
public class Customer {
  static final class Order {
    Customer customer;
  }

  private final String mail;
  private final List<Order> orders = new ArrayList<>();

  Customer(String mail) {
    this.mail = mail;
  }

  synchronized Order add() {
    Order order = new Order();
    order.customer = this;
    orders.add(order);
    return order;
  }

  synchronized void remove(Order order, boolean clearsLink) {
    orders.remove(order);
    if (clearsLink) {
      order.customer = null;
    }
  }

  public static void main(String[] args) throws Exception {
    Map<String, Customer> all = Heap.connect().root("customers", ConcurrentHashMap::new);
    if (all.isEmpty()) { // Enough that marking takes a moment.
      for (int i = 0; i < 10; i++) {
        Customer other = new Customer("other");
        for (int n = 0; n < 10_000; n++) {
          other.add();
        }
        all.put("other " + i, other);
      }
    }
    all.put("erased", new Customer(args[0] + "@example.com"));
    Customer customer = all.remove("erased");
    System.out.println("removed");
    while (true) {
      customer.remove(customer.add(), args[0].equals("clears"));
      Thread.sleep(5);
    }
  }
}
