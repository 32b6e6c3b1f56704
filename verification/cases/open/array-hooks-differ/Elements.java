package check;

import static check.Kit.expect;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.util.Arrays;

/** The program that {@code run} starts. */
public class Elements {
  public static void main(String[] args) {
    Kit.main(
        () -> {
          Object first = outcome(10, () -> library.Catalog.items()[0]);
          say("the first element is " + first);
          expect(
              "an element of a class that is not public can be loaded",
              first.toString().equals("item"));

          byte[] buffer = root("buffer", () -> new byte[4]);
          try {
            synchronized (buffer) {
              try {
                new DataInputStream(new ByteArrayInputStream(new byte[] {1, 2})).readFully(buffer);
              } catch (EOFException shortInput) {
                say("the buffer holds " + Arrays.toString(buffer));
              }
              expect("bytes that were read before an exception are kept", buffer[1] == 2);
            }
          } catch (HeapException told) {
            say("refused: " + told.getMessage());
          }
        });
  }
}
