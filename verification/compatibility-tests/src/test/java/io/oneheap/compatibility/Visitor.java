package io.oneheap.compatibility;

import com.shop.Shop;

/** Visits the shop from the class path, and dies with no chance to save anything more. */
public final class Visitor {
  private Visitor() {}

  public static void main(String[] arguments) {
    System.out.println(Shop.open().visit());
    Runtime.getRuntime().halt(0);
  }
}
