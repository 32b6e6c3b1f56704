package check;

/** The next version has two more fields. */
public class Account {
  String name = "Ada";
  boolean active = true;
  int limit = 100;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Account account = Kit.root(args[0], Account::new);
          synchronized (account) {
            Kit.say("reads " + account.active + " " + account.limit);
          }
        });
  }
}
