package check;

import java.util.Random;

/** Logs about 2 MB a second. */
public class Writer {
  byte[] data;

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Writer shared = Kit.root("writer", Writer::new);
          for (Random random = new Random(); ; Thread.sleep(50)) {
            byte[] data = new byte[100_000];
            random.nextBytes(data);
            synchronized (shared) {
              shared.data = data;
            }
          }
        });
  }
}
