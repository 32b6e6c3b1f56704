package check;

import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.concurrent.Callable;
import javax.script.ScriptEngine;
import javax.script.ScriptEngineManager;
import javax.script.ScriptException;

/** The program that {@code run} starts. */
public class Scripted {
  /** What the script reads and writes. */
  public static class Fare {
    public int price;
    public int[] seats = new int[2];
  }

  static void check(String what, Callable<Boolean> holds) throws Exception {
    Fare fare = root(what, Fare::new);
    CURRENT[0] = fare;
    try {
      synchronized (fare) {
        fare.price = 40;
        expect(what, holds.call());
      }
    } catch (HeapException | ScriptException e) {
      if (!(e instanceof HeapException || e.getCause() instanceof HeapException)) {
        throw e;
      }
      say("refused: " + e.getMessage());
    }
  }

  static final Fare[] CURRENT = new Fare[1];

  static Object script(String text) throws ScriptException {
    ScriptEngine engine = new ScriptEngineManager().getEngineByName("nashorn");
    engine.put("fare", CURRENT[0]);
    Object result = engine.eval(text);
    say(text + " gave " + result);
    return result;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          check("a script reads a field", () -> script("fare.price").equals(40));
          check(
              "a script's write is kept",
              () -> script("fare.price = 20") != null && CURRENT[0].price == 20);
          check(
              "what MemorySegment.copy writes is kept",
              () -> {
                MemorySegment.copy(
                    Arena.ofAuto().allocateFrom(ValueLayout.JAVA_INT, 7, 8),
                    ValueLayout.JAVA_INT,
                    0,
                    CURRENT[0].seats,
                    0,
                    2);
                return CURRENT[0].seats[1] == 8;
              });
        });
  }
}
