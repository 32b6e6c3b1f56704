package check;

import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/** A stream waits for another thread to change the array that it is writing out. */
public class Stale {
  private final byte[] data = new byte[1];

  private synchronized void fill() {
    data[0] = 7;
  }

  public static void main(String[] arguments) {
    Stale doc = Kit.root("doc", Stale::new);
    OutputStream stream =
        new OutputStream() {
          @Override
          public void write(int value) {}

          @Override
          public void write(byte[] bytes, int from, int count) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            CompletableFuture.runAsync(doc::fill).join();
            Kit.expect("the buffer shows the task's write", buffer.get(0) == 7);
          }
        };
    Kit.main(() -> stream.write(doc.data, 0, 1));
  }
}
