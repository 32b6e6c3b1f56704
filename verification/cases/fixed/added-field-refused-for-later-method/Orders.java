package check;

/** The first release lacks the lines that are marked as new. */
public class Orders {
  static class Order {
    final Line first = new Line(this);
    int cancellations; // New
  }

  static class Line {
    final Order order;

    Line(Order order) {
      this.order = order;
    }

    void cancel() {
      order.cancellations++; // New
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Order order = Kit.root(args[0], Order::new);
          Object read = Kit.outcome(60, () -> order.cancellations); // New
          Kit.say("The read gives " + read); // New
          Kit.expect("the added field reads 0", read.equals(0)); // New
        });
  }
}
