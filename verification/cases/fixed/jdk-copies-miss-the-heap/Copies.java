package check;

import static check.Kit.Body;
import static check.Kit.expect;
import static check.Kit.root;
import static check.Kit.say;

import io.oneheap.HeapException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;

/** The program that {@code run} starts. */
public class Copies {
  static class Page implements Cloneable {
    int version = 1;

    Page copy() throws Exception {
      try {
        return (Page)
            MethodHandles.lookup()
                .findVirtual(Object.class, "clone", MethodType.methodType(Object.class))
                .invoke(this);
      } catch (Exception e) {
        throw e;
      } catch (Throwable e) {
        throw new AssertionError(e);
      }
    }
  }

  static class Desk {
    final String[] fromList = new String[2];
    final String[] fromStream = new String[2];
    final Page page = new Page();
    Page backup;
    final boolean[] returned = new boolean[3];
  }

  static void write(Desk desk, int step, Body body) throws Exception {
    try {
      synchronized (desk) {
        body.run();
        desk.returned[step] = true;
      }
    } catch (HeapException told) {
      say("refused: " + told.getMessage());
    }
  }

  static void check(Desk desk, int step, String what, String got, String wanted) {
    if (desk.returned[step]) {
      expect(what + " is " + wanted + " (it is " + got + ")", got.equals(wanted));
    }
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Desk desk = root("desk", Desk::new);
          if (!args[0].equals("read")) {
            write(desk, 0, () -> List.of("a", "b").toArray(size -> desk.fromList));
            write(desk, 1, () -> List.of("a", "b").stream().toArray(size -> desk.fromStream));
            write(
                desk,
                2,
                () -> {
                  desk.backup = desk.page.copy();
                  desk.page.version++;
                });
          }
          if (!args[0].equals("write")) {
            check(
                desk, 0, "the array that a list filled", Arrays.toString(desk.fromList), "[a, b]");
            check(
                desk,
                1,
                "the array that a stream filled",
                Arrays.toString(desk.fromStream),
                "[a, b]");
            check(
                desk,
                2,
                "the saved clone's version",
                desk.backup == null ? "none" : "" + desk.backup.version,
                "1");
          }
        });
  }
}
