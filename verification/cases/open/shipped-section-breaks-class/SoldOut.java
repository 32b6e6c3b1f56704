package web;

/** Part of the application, but never shared, so its package is not named. */
public final class SoldOut extends RuntimeException {
  private static final String TEXT = check.Stall.setting("text.sold-out");

  public SoldOut() {
    super(TEXT);
  }
}
