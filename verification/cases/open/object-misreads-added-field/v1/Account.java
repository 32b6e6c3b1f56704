package check;

/** The class before the deploy. */
public class Account {
  String name = "Ada";

  public static void main(String[] args) {
    Kit.main(() -> Kit.root(args[0], Account::new));
  }
}
