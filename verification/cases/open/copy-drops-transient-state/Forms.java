package check;

import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Arrays;
import java.util.Map;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/**
 * Attributes whose Java serialization keeps all their state. A field of a Spring class makes one a
 * copy.
 */
@RestController
public class Forms {
  /** The base class has the transient field, and its subclass has the methods. */
  static class Priced implements Serializable {
    transient long cents;
    Object origin;
  }

  static class Quote extends Priced {
    private void writeObject(ObjectOutputStream out) throws IOException {
      out.defaultWriteObject();
      out.writeLong(cents);
    }

    private void readObject(ObjectInputStream in) throws Exception {
      in.defaultReadObject();
      cents = in.readLong();
    }

    @Override
    public String toString() {
      return "cents " + cents;
    }
  }

  /** The base class has the method, and its subclass has the transient field. */
  abstract static class Restored implements Serializable {
    Object origin;

    abstract void restore();

    private void readObject(ObjectInputStream in) throws Exception {
      in.defaultReadObject();
      in.registerValidation(this::restore, 0);
    }
  }

  static class Basket extends Restored {
    long[] lines = {4000, 200};
    transient long cents = 4200;

    @Override
    void restore() {
      cents = Arrays.stream(lines).sum();
    }

    @Override
    public String toString() {
      return "cents " + cents;
    }
  }

  /** One class has both, which the manual says is refused. */
  static class Both implements Serializable {
    transient long cents = 4200;
    Object origin;

    private void writeObject(ObjectOutputStream out) throws IOException {
      out.defaultWriteObject();
      out.writeLong(cents);
    }

    private void readObject(ObjectInputStream in) throws Exception {
      in.defaultReadObject();
      cents = in.readLong();
    }

    @Override
    public String toString() {
      return "cents " + cents;
    }
  }

  @GetMapping("/store")
  String store(HttpSession session, @RequestParam String kind) throws Exception {
    Object origin = new org.springframework.validation.ObjectError("order", "check the price");
    Quote quote = new Quote();
    quote.cents = 4200;
    quote.origin = origin;
    Basket basket = new Basket();
    basket.origin = origin;
    Both both = new Both();
    both.origin = origin;
    Object value = Map.of("quote", quote, "basket", basket, "both", both).get(kind);
    try {
      session.setAttribute("price", value);
    } catch (io.oneheap.HeapException e) {
      return "refused " + e.getMessage();
    }
    return "stored "
        + value
        + ", serialized "
        + org.springframework.util.SerializationUtils.clone((Serializable) value);
  }

  @GetMapping("/price")
  String price(HttpSession session) {
    return String.valueOf(session.getAttribute("price"));
  }
}
