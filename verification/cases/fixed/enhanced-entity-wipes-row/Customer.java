package check;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

/** The program that {@code run} starts. */
@Entity
public class Customer {
  @Id long id;
  String name;
  int credit;

  String describe() {
    return name + " has " + credit;
  }
}
