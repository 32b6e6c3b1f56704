package io.oneheap.transport;

/** Switches that a file sets while the node runs. */
public final class Lab {
  public static volatile int flags;
  public static volatile Runnable poll = () -> {};
  public static final String FILE = System.getProperty("lab.flag");
  public static Runnable after;
  static long readAt;

  public static boolean on(int bit) {
    return (flags & bit) != 0;
  }

  public static void refresh() {
    if (FILE != null && System.nanoTime() - readAt > 50_000_000) {
      readAt = System.nanoTime();
      try (var in = new java.io.FileInputStream(FILE)) {
        flags = Integer.parseInt(new String(in.readAllBytes()).trim());
      } catch (Exception e) {
        // It is being written.
      }
    }
  }
}
