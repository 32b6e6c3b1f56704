package io.oneheap.protocol;

import java.util.Arrays;

/** An experiment's switches. The variants in LAB_PLAN take turns of half a second. */
public final class Lab {
  public static final int MUTEX_SLEEPS = 1;
  public static final int RELAY = 2;
  public static final int NO_WAKING_AHEAD = 4;
  public static final int HOLDER_DOES_NO_CHORES = 8;
  public static final int HOLDER_SPINS = 16;
  public static final int RELAY_IN_TURN = 32;
  public static volatile long turnEndNanos;

  private static final int[] PLAN =
      Arrays.stream(System.getenv().getOrDefault("LAB_PLAN", "0").split(","))
          .mapToInt(Integer::parseInt)
          .toArray();
  private static volatile int bits = PLAN[0];

  private Lab() {}

  public static void tick() {
    long slot = System.nanoTime() / 500_000_000;
    // With a prime number of variants, each follows every other as often.
    long step = 1 + slot / PLAN.length % Math.max(1, PLAN.length - 1);
    bits = PLAN[(int) (slot * step % PLAN.length)];
  }

  public static boolean is(int bit) {
    return (bits & bit) != 0;
  }
}
