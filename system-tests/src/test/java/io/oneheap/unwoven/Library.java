package io.oneheap.unwoven;

import java.util.Arrays;
import java.util.function.Supplier;

/** Knows no woven class, so the agent leaves it alone. */
public final class Library {
  /** Proves whether a node ran a class's initialiser. */
  public enum Loud {
    ONE;

    static {
      System.setProperty("loud", "initialised");
    }
  }

  private Library() {}

  public static int sum(int[] numbers) {
    return Arrays.stream(numbers).sum();
  }

  public static void scribble(Object numbers) {
    ((int[]) numbers)[0]++;
  }

  public static String describe(Supplier<Object[]> getter) {
    return Arrays.deepToString(getter.get());
  }
}
