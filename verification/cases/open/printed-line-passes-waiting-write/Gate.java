package check;

import io.oneheap.Heap;
import java.io.FileOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * One node opens a gate and says so, inside a block. Another follows that output, and then reads
 * the gate.
 */
public class Gate {
  private volatile boolean open;

  public static void main(String[] args) throws Exception {
    String channel = args[0];
    Gate gate = Heap.connect().root(channel, Gate::new);
    Path output =
        Path.of(
            System.getProperty("check.dir"), channel.equals("file") ? "gate.txt" : "opener.log");
    if (args[1].equals("open")) {
      try (FileOutputStream file =
          channel.equals("file") ? new FileOutputStream(output.toFile()) : null) {
        synchronized (gate) {
          gate.open = true;
          if (file != null) {
            file.write("opened\n".getBytes());
          } else {
            System.out.println("opened");
          }
          Thread.sleep(600);
        }
      }
    } else {
      System.out.println("before " + gate.open);
      while (!Files.exists(output) || !Files.readString(output).contains("opened")) {
        Thread.sleep(2);
      }
      System.out.println("after " + gate.open);
    }
  }
}
