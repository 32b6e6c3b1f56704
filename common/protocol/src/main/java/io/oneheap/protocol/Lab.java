package io.oneheap.protocol;

import java.util.Arrays;

/** An experiment's switches. The variants in LAB_PLAN take turns of half a second. */
public final class Lab {
  public static final int FRAMES_TOGETHER = 1;
  public static final int RELAY = 2;
  public static final int ANY_HOLDER_FIRST = 4;
  public static final int MUTEX_SLEEPS = 8;
  public static final int NO_STAND_BY = 16;
  public static final int HOLDER_SPINS = 32;
  public static final int CALLERS_READ = 64;
  public static final int ONE_AT_A_TIME = 128;
  public static volatile Runnable poll = () -> {};
  public static volatile Runnable after;
  public static volatile Thread poller;

  private static final int[] PLAN =
      Arrays.stream(System.getenv().getOrDefault("LAB_PLAN", "0").split(","))
          .mapToInt(Integer::parseInt)
          .toArray();
  private static volatile int bits = PLAN[0];

  private Lab() {}

  public static void tick() {
    long slot = System.nanoTime() / 500_000_000;
    bits = PLAN[(int) ((slot + slot / PLAN.length) % PLAN.length)];
  }

  public static boolean is(int bit) {
    return (bits & bit) != 0;
  }
}
