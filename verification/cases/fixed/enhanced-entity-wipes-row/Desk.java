package check;

import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.UnshareableException;
import java.util.List;
import java.util.logging.LogManager;
import org.hibernate.Hibernate;
import org.hibernate.LazyInitializationException;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

/** The program that {@code run} starts. */
public class Desk {
  Customer serving;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          LogManager.getLogManager().reset();
          SessionFactory database =
              new Configuration()
                  .addAnnotatedClass(Customer.class)
                  .setProperty(
                      "hibernate.connection.url", "jdbc:h2:" + file(args[0]) + ";WRITE_DELAY=0")
                  .setProperty("hibernate.hbm2ddl.auto", "update")
                  .buildSessionFactory();
          Desk desk = root("desk", Desk::new);
          try {
            if (List.of(args).contains("keep")) {
              keep(database, desk);
            }
            if (List.of(args).contains("merge") && desk.serving != null) {
              merge(database, desk);
            }
          } catch (UnshareableException e) {
            say("refused: " + e.getMessage());
          }
          String row =
              database.fromTransaction(session -> session.find(Customer.class, 1L).describe());
          say("the row: " + row);
          expect("the database keeps the row", row.equals("Ann has 500"));
          database.close();
        });
  }

  static void keep(SessionFactory database, Desk desk) {
    Customer ann = new Customer();
    ann.id = 1;
    ann.name = "Ann";
    ann.credit = 500;
    database.inTransaction(session -> session.persist(ann));
    expect("an entity that has been loaded can be stored", canStoreLoaded(database));
    // A lazy @ManyToOne holds the same kind of object.
    Customer reference =
        database.fromTransaction(session -> session.getReference(Customer.class, 1L));
    synchronized (desk) {
      desk.serving = reference;
    }
  }

  static boolean canStoreLoaded(SessionFactory database) {
    Customer found = database.fromTransaction(session -> session.find(Customer.class, 1L));
    Customer initialized =
        database.fromTransaction(
            session -> {
              Customer reference = session.getReference(Customer.class, 1L);
              Hibernate.initialize(reference);
              return reference;
            });
    try {
      Customer[] stored = root("loaded", () -> new Customer[] {found, initialized});
      synchronized (stored) { // Hibernate writes a field back each time that it is read.
        return (stored[0].describe() + stored[1].describe()).equals("Ann has 500".repeat(2));
      }
    } catch (UnshareableException e) {
      return false;
    }
  }

  static void merge(SessionFactory database, Desk desk) {
    String seen;
    try {
      seen = desk.serving.describe();
    } catch (LazyInitializationException e) {
      seen = "not loaded";
    }
    say("the reference: " + seen);
    expect(
        "an entity that was never loaded says so",
        seen.equals("not loaded") || seen.equals("Ann has 500"));
    database.inTransaction(session -> session.merge(desk.serving));
  }
}
