package check;

import static check.Kit.await;
import static check.Kit.expect;
import static check.Kit.file;
import static check.Kit.outcome;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.BatchRefusedException;
import io.oneheap.Heap;
import java.nio.file.Files;

/** The program that {@code run} starts. */
public class Upload {
  /** Roots go to stripes by their names, so some of these folders lie apart from the counter. */
  static final int FOLDERS = 6;

  static class Counter {
    int uploads;
  }

  static class Folder {
    byte[] file;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          int bytes = Integer.parseInt(args[1]);
          Counter counter = root("counter", Counter::new);
          if (args[0].equals("rival")) {
            rival(counter, bytes);
          } else {
            uploader(counter, bytes);
          }
        });
  }

  /** Adds one to the counter between the uploader's read and its write. */
  static void rival(Counter counter, int bytes) throws Exception {
    for (int i = 0; i < FOLDERS; i++) {
      await("read-" + bytes + "-" + i);
      synchronized (counter) {
        counter.uploads++;
      }
      Files.writeString(file("changed-" + bytes + "-" + i + ".signal"), "");
    }
  }

  static void uploader(Counter counter, int bytes) throws Exception {
    for (int i = 0; i < FOLDERS; i++) {
      Folder folder = root("folder" + i, Folder::new);
      String turn = bytes + "-" + i;
      synchronized (counter) {
        counter.uploads++;
      } // So that this node's copy is the latest.
      long sentBefore = Heap.connect().statistics().bytesSent();
      Object outcome =
          outcome(
              20,
              () -> {
                synchronized (folder) {
                  int uploads = counter.uploads;
                  counter.uploads = uploads + 1;
                  Files.writeString(file("read-" + turn + ".signal"), "");
                  await("changed-" + turn);
                  folder.file = new byte[bytes];
                }
                return "saved";
              });
      long sent = Heap.connect().statistics().bytesSent() - sentBefore;
      say("folder " + i + ": " + sent + " bytes sent, " + outcome);
      if (!expect(
          "a lost update beside " + bytes + " bytes is refused",
          outcome instanceof BatchRefusedException)) {
        return;
      }
    }
  }
}
