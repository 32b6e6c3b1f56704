package io.oneheap.runtime.jvm;

import io.oneheap.settings.SavedText;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.net.URL;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Reads a resource that lists classes or their members, as a person may have saved it. */
public final class MemberLines {
  private MemberLines() {}

  /**
   * Returns each line's name and value. A name may come twice. A comment stays part of its value,
   * since a heap may hold data under that very text.
   */
  public static List<Map.Entry<String, String>> read(URL file) throws IOException {
    List<Map.Entry<String, String>> lines = new ArrayList<>();
    Properties parser =
        new Properties() {
          private static final long serialVersionUID = 1;

          @Override
          public synchronized @Nullable Object put(Object name, Object value) {
            lines.add(Map.entry(name.toString(), value.toString().strip()));
            return null;
          }
        };
    try (InputStream in = file.openStream()) {
      parser.load(new StringReader(SavedText.decode(in.readAllBytes())));
    }
    return lines;
  }
}
