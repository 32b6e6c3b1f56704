package com.example;

import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Code for the weaver's tests. */
public class Samples implements IntSupplier, Supplier<String> {
  private final int[] numbers = new int[1];

  @Override
  public int getAsInt() {
    synchronized (numbers) {
      return ++numbers[0];
    }
  }

  @Override
  public String get() {
    return "woven";
  }
}
