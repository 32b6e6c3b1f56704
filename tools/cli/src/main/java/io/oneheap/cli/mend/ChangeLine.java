package io.oneheap.cli.mend;

import io.oneheap.admin.inspect.Browser;
import java.io.IOException;
import java.util.stream.Stream;

/** What the {@linkplain Mender#LOG log} says of one change. It has enough to undo that. */
public record ChangeLine(String place, String from, String to) {
  /** A line must fit in one object, however large the value that it is about. */
  private static final int MOST_CHARS = 1_000_000;

  /** A change to the log gets no line, which would quote what the operator wants to erase. */
  public static boolean isLog(Browser browser, long id) throws IOException {
    Browser.Entry root = browser.root(Mender.LOG).orElse(null);
    return root != null
        && root.value() instanceof Browser.Reference log
        && log.id().equals(Browser.text(id));
  }

  public boolean isCut() {
    return Stream.of(place, from, to).anyMatch(part -> part.length() > MOST_CHARS);
  }

  public String text() {
    return cut(place) + ": " + cut(from) + " -> " + cut(to);
  }

  private static String cut(String part) {
    return part.length() <= MOST_CHARS ? part : part.substring(0, MOST_CHARS) + "...";
  }
}
