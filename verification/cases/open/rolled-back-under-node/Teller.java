package check;

import io.oneheap.Heap;

/** The old node outlives the rollback. The new node starts after it, and keeps the heap busy. */
public class Teller {
  static class Note {
    final String text;

    Note(String text) {
      this.text = text;
    }
  }

  static class Desk {
    long count;
    Note old, young;
  }

  public static void main(String[] args) {
    Kit.main(
        () -> {
          Desk desk = Heap.connect().root("desk", Desk::new);
          switch (args[0]) {
            case "open" -> {}
            case "old" -> old(desk);
            case "young" -> young(desk);
            default -> audit(desk);
          }
        });
  }

  static void old(Desk desk) throws Exception {
    Note first = new Note("the old node's first");
    synchronized (desk) {
      desk.old = first;
    }
    for (int i = 0; i < 100; i++) {
      synchronized (desk) {
        desk.count++;
      }
    }
    Kit.say("working");
    Kit.await("back");
    for (long end = Kit.after(15); System.nanoTime() < end; Thread.sleep(200)) {
      try {
        synchronized (desk) {
          Kit.say(
              "sees "
                  + desk.count
                  + ", and as the young node's note "
                  + (desk.young == null ? null : desk.young.text));
          desk.old = new Note("the old node's second");
        }
        Kit.say("served");
        return;
      } catch (RuntimeException e) {
        Kit.say("threw " + e);
      }
    }
  }

  static void young(Desk desk) {
    for (int i = 0; i < 300; i++) {
      synchronized (desk) {
        desk.young = new Note("the young node's");
      }
    }
  }

  static void audit(Desk desk) {
    synchronized (desk) {
      Kit.say(
          "audit "
              + desk.count
              + " "
              + (desk.old == null ? null : desk.old.text)
              + " / "
              + desk.young.text);
    }
  }
}
