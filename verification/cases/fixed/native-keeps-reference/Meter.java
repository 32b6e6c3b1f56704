package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;

/** The program that {@code run} starts. */
public class Meter {
  int count;

  static native void keep(Meter meter);

  /** Adds one to the kept meter's count, and returns what it was. */
  static native int addOne();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          System.loadLibrary("meter");
          Meter made = new Meter();
          keep(made);
          try {
            Meter meter = root("meter", () -> made);
            synchronized (meter) {
              meter.count = 5;
              int read = addOne();
              say("native code read " + read + " and left " + meter.count);
              expect("native code reads the present value", read == 5);
              expect("its write is kept", meter.count == 6);
            }
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
          }
        });
  }
}
