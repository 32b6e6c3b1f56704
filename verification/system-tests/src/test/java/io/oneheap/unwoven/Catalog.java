package io.oneheap.unwoven;

/** Hands out an array whose element class no other package can name. */
public final class Catalog {
  private Catalog() {}

  static final class Item {}

  @SuppressWarnings("ExposedPrivateType")
  public static Item[][] shelves() {
    return new Item[][] {{new Item()}};
  }

  public static boolean has(Item item) {
    return item != null;
  }
}
