package check;

import io.oneheap.Heap;
import jakarta.persistence.Entity;
import jakarta.persistence.FetchType;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.hibernate.LazyInitializationException;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

/** Uses a lazy reference after its transaction. With an argument, it joins the heap first. */
public class Payments {
  /** Is never loaded. */
  @Entity(name = "Customer")
  public static class Customer {
    @Id Long id = 1L;
    String name = "Pat";

    public Long getId() {
      return id;
    }
  }

  /** Has the lazy reference. */
  @Entity(name = "Payment")
  public static class Payment {
    @Id Long id = 1L;

    @ManyToOne(fetch = FetchType.LAZY)
    Customer customer;
  }

  public static void main(String[] args) {
    Logger.getLogger("").setLevel(Level.OFF);
    if (args.length > 0) {
      Heap.connect().root("notes", () -> new ArrayList<String>());
    }
    SessionFactory database =
        new Configuration()
            .addAnnotatedClass(Customer.class)
            .addAnnotatedClass(Payment.class)
            .setProperty("hibernate.connection.url", "jdbc:h2:mem:rail;DB_CLOSE_DELAY=-1")
            .setProperty("hibernate.hbm2ddl.auto", "create")
            .buildSessionFactory();
    database.inTransaction(
        session -> {
          Payment payment = new Payment();
          session.persist(payment.customer = new Customer());
          session.persist(payment);
        });
    Map<String, Consumer<Customer>> uses = new LinkedHashMap<>();
    uses.put("its id", Customer::getId);
    uses.put(
        "a parallel stream of ids",
        customer -> List.of(customer, customer).parallelStream().map(Customer::getId).toList());
    uses.put(
        "synchronized",
        customer -> {
          synchronized (customer) {
            customer.getId();
          }
        });
    uses.put("identityHashCode", customer -> System.identityHashCode(customer));
    uses.put("a field's reflective read", Payments::reflect);
    uses.forEach(
        (name, use) -> {
          Customer lazy = database.fromSession(session -> session.find(Payment.class, 1L).customer);
          String outcome = "ok: " + name + " works";
          try {
            use.accept(lazy);
          } catch (LazyInitializationException e) {
            Kit.say("  " + e);
            outcome = "NOT SO: " + name + " works";
          }
          Kit.say(outcome);
        });
    System.exit(0);
  }

  private static void reflect(Customer customer) {
    try {
      Customer.class.getDeclaredField("name").get(customer);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
