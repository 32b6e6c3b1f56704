package com.example;

import java.util.function.ToIntFunction;

/** Its empty catch clause compiles to the same instructions as the block's own handler. */
public class Swallowing implements ToIntFunction<String> {
  @Override
  public int applyAsInt(String text) {
    int number = -1;
    synchronized (this) {
      try {
        number = Integer.parseInt(text);
      } catch (NumberFormatException expected) {
        // The default stays.
      }
    }
    return number;
  }
}
