package io.oneheap.admin.inspect;

import static java.util.stream.Collectors.joining;

import io.oneheap.admin.inspect.Browser.Entry;
import io.oneheap.admin.inspect.Browser.Reference;
import io.oneheap.admin.inspect.Browser.Value;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Browser}'s values for people. Control characters are left to the printer. */
public final class Texts {
  private static final int MAX_CHARS = 200;

  private Texts() {}

  public static String of(@Nullable Object value) {
    if (value instanceof String string) {
      return '"' + string.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    } else if (value instanceof Character character) {
      return "'" + character + "'";
    } else if (value instanceof Reference reference) {
      return (reference.type() + " " + reference.id() + " " + ofFields(reference.fields())).strip();
    } else if (Browser.NOT_STORED.equals(value)) {
      return "(not stored)";
    } else if (value instanceof Value composite) {
      return composite.parts().stream()
          .map(Texts::of)
          .collect(joining(", ", composite.type() + "(", ")"));
    }
    return String.valueOf(value);
  }

  /** A field's name needs no quotes, and neither does a key that looks like one. */
  public static String ofKey(@Nullable Object key) {
    return key instanceof String name && name.matches("[A-Za-z_$][\\w$.]*") ? name : of(key);
  }

  /** Returns a cell as a step in a path: {@code .seat} or {@code ["IC 7"]}. */
  public static String ofStep(Browser browser, Cell cell) throws IOException {
    return cell.field() != null ? "." + cell.key() : "[" + briefly(browser.showKey(cell)) + "]";
  }

  static String ofFields(List<Entry> fields) {
    return fields.isEmpty()
        ? ""
        : fields.stream()
            .map(field -> field.key() + "=" + briefly(field.value()))
            .collect(joining(", ", "{", "}"));
  }

  /** Leaves out the classes, which would fill the line. */
  static String briefly(@Nullable Object value) {
    if (value instanceof Reference reference) {
      return reference.fields().isEmpty() ? reference.id() : ofFields(reference.fields());
    } else if (value instanceof Value composite && !Browser.NOT_STORED.equals(value)) {
      List<@Nullable Object> parts = composite.parts();
      return parts.size() == 1
          ? briefly(parts.get(0))
          : parts.stream().map(Texts::briefly).collect(joining(", ", "(", ")"));
    }
    return of(value);
  }

  /** Shortens a long text, and ends it with a mark. */
  public static String cut(String text, String mark) {
    return text.length() <= MAX_CHARS ? text : text.substring(0, MAX_CHARS) + mark;
  }
}
