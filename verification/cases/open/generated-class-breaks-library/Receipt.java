package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.say;

import com.esotericsoftware.kryo.Kryo;
import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.module.afterburner.AfterburnerModule;
import java.util.concurrent.Callable;
import org.apache.fory.Fory;

/** The program that {@code run} starts. */
public class Receipt {
  public int pence;

  static void copies(String library, Callable<Receipt> copy) throws InterruptedException {
    Object got = outcome(40, copy);
    while (got instanceof Throwable e && e.getCause() != null) {
      got = e.getCause();
    }
    if (!expect(
        library + " copies an unshared object",
        got instanceof Receipt receipt && receipt.pence == 250)) {
      say("  " + got);
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Receipt receipt = new Receipt();
          receipt.pence = 250;
          copies(
              "Kryo",
              () -> {
                Kryo kryo = new Kryo();
                kryo.register(Receipt.class);
                Output bytes = new Output(100);
                kryo.writeObject(bytes, receipt);
                return kryo.readObject(new Input(bytes.toBytes()), Receipt.class);
              });
          copies(
              "Jackson with Afterburner",
              () -> {
                ObjectMapper mapper = new ObjectMapper().registerModule(new AfterburnerModule());
                return mapper.readValue(mapper.writeValueAsString(receipt), Receipt.class);
              });
          copies(
              "Fory",
              () -> {
                Fory fory = Fory.builder().build();
                fory.register(Receipt.class);
                return (Receipt) fory.deserialize(fory.serialize(receipt));
              });
        });
  }
}
