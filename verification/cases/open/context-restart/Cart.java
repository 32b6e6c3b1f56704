package check;

/** The program that {@code run} starts. */
public class Cart {
  int starts;

  public static void start() {
    Cart cart = Kit.root("cart", Cart::new);
    synchronized (cart) {
      cart.starts++;
    }
  }
}
