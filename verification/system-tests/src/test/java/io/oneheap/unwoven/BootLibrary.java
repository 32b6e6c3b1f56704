package io.oneheap.unwoven;

import java.util.Arrays;

/** A test puts this class on the boot class path. */
public final class BootLibrary {
  private BootLibrary() {}

  public static void doubleAndSort(int[] numbers) {
    synchronized (numbers) {
      for (int i = 0; i < numbers.length; i++) {
        numbers[i] *= 2;
      }
      Arrays.sort(numbers);
    }
  }
}
