package library;

/** The program that {@code run} starts. */
public class Catalog {
  static class Item {
    @Override
    public String toString() {
      return "item";
    }
  }

  public static Item[] items() {
    return new Item[] {new Item()};
  }
}
