package io.oneheap.compatibility;

import com.shop.Shop;

/** An agent whose jar adds one class to the boot loader, and a program that calls that class. */
public final class BootTracer {
  private BootTracer() {}

  /** The class in the boot loader. */
  public static final class Probe {
    private Probe() {}

    public static int first(int[] array) {
      return array[0];
    }
  }

  public static void premain(String options) {}

  public static void main(String[] arguments) {
    Shop shop = Shop.open();
    int[] stamps = shop.customer().getStamps();
    synchronized (shop) {
      stamps[0] = 7;
    }
    System.out.println("shared " + Probe.first(stamps) + ", copy " + Probe.first(stamps.clone()));
  }
}
