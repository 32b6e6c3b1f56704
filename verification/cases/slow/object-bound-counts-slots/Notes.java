package check;

import io.oneheap.HeapException;
import java.util.ArrayList;
import java.util.List;

/** Grows a list of texts, or reads it. */
public class Notes {
  final List<String> texts = new ArrayList<>();

  public static void main(String[] args) {
    Kit.main(
        () -> {
          try {
            Notes notes = Kit.root(args[0], Notes::new);
            if (args[1].equals("read")) {
              synchronized (notes) {
                Kit.say(
                    "read "
                        + notes.texts.stream().filter(text -> text.length() == 1000).count()
                            / 1000);
              }
              return;
            }
            int megabytes = 0;
            try {
              for (; megabytes < Integer.parseInt(args[2]); megabytes++) {
                synchronized (notes) {
                  for (int i = 0; i < 1000; i++) {
                    notes.texts.add("%01000d".formatted(megabytes * 1000 + i));
                  }
                }
              }
            } finally {
              Kit.say("saved " + megabytes);
            }
          } catch (HeapException e) {
            Kit.say("threw " + e);
          }
        });
  }
}
