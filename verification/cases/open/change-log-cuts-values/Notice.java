package check;

import io.oneheap.Heap;

/** Stores a text of the given length, which ends in its price. */
public class Notice {
  private String text;

  public static void main(String[] args) {
    Kit.main(
        () ->
            Heap.connect()
                .root(
                    args[0],
                    () -> {
                      Notice notice = new Notice();
                      notice.text = "x".repeat(Integer.parseInt(args[1])) + " costs 40";
                      return notice;
                    }));
  }
}
