package io.oneheap.runtime.jvm;

import io.oneheap.settings.SavedText;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Reads a resource that lists classes or their members, as a person may have saved it. */
public final class MemberLines {
  private MemberLines() {}

  /**
   * Tells whether any resource of a name gives a member this value. People write a nested class
   * with a dot or with a dollar sign.
   */
  public static boolean say(String resource, Class<?> declarer, String member, String value) {
    String key = (declarer.getName() + "#" + member).replace('$', '.');
    ClassLoader loader =
        Objects.requireNonNullElse(declarer.getClassLoader(), ClassLoader.getSystemClassLoader());
    try {
      for (URL file : Collections.list(loader.getResources(resource))) {
        for (Map.Entry<String, String> line : read(file)) {
          if (line.getKey().replace('$', '.').equals(key) && line.getValue().equals(value)) {
            return true;
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + resource, e);
    }
    return false;
  }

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
