package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import library.Probe;

/** The program that {@code run} starts. */
public class Meter {
  int count;

  /** Each method adds one to a meter's count, and returns what it was, or -1 if Java threw. */
  static class Driver {
    static native int addOne(Supplier<Meter> source);

    static native int addOneOnOwnThread(Supplier<Meter> source);
  }

  static class Keeper {
    static Meter meter;

    static native int addOne();
  }

  static class Source implements Supplier<Meter> {
    static Meter meter;

    @Override
    public Meter get() {
      return meter;
    }
  }

  static Meter shared() {
    return Source.meter;
  }

  static void tryOne(String way, IntSupplier call) {
    Meter meter = shared();
    try {
      synchronized (meter) {
        meter.count = 5;
        int read = call.getAsInt();
        expect(way + ": native code uses the present value", read == -1 || meter.count == 6);
      }
    } catch (HeapException told) {
      say(way + " refused: " + told.getMessage());
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          System.loadLibrary("meter");
          Source.meter = root("meter", Meter::new);
          Keeper.meter = Source.meter;
          tryOne("a call back", () -> Driver.addOne(new Source()));
          tryOne("a method reference", () -> Driver.addOne(Meter::shared));
          tryOne("a native thread", () -> Driver.addOneOnOwnThread(Meter::shared));
          tryOne("a static field", Keeper::addOne);

          Supplier<Meter> copying =
              () -> {
                Meter copy = new Meter();
                copy.count = shared().count;
                return copy;
              };
          expect("a call back may return a copy", Driver.addOne(copying) >= 5);
          expect("also on a native thread", Driver.addOneOnOwnThread(copying) >= 5);
          if (args.length > 0) {
            expect("a limit: what a library finds by itself has its old state", Probe.count() == 0);
          }
        });
  }
}
