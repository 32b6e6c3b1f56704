package io.oneheap.protocol;

import io.oneheap.protocol.TypeTableFormat.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a recovery leaves unused in the {@linkplain TypeTableFormat type table}, since other stripes
 * may hold types and fields that the table has lost. Skipped types are entries with no name. A list
 * of fields ends in the number of slots to skip before its next field, so only a class that gains a
 * field pays for them.
 */
public final class TypeTableGaps {
  public static final int TYPES = 8192;

  private static final int FIELDS = 64;
  private static final String LOST = "[lost]";

  private TypeTableGaps() {}

  /** Returns an encoded list of fields with a gap at its end, or a longer one. */
  public static Composite withGap(Composite fields) {
    List<@Nullable Object> parts = new ArrayList<>(fields.parts());
    int gap = gapOf(fields);
    if (gap > 0) {
      parts.remove(parts.size() - 1);
    }
    parts.add(gap + FIELDS);
    return new Composite(fields.type(), parts.toArray());
  }

  /** Returns what must come between an encoded list of fields and a new one. */
  public static List<Field> fillers(@Nullable Object fields) {
    return Collections.nCopies(gapOf(fields), new Field(LOST, LOST));
  }

  private static int gapOf(@Nullable Object fields) {
    return fields instanceof Composite list
            && !list.parts().isEmpty()
            && list.parts().get(list.parts().size() - 1) instanceof Integer gap
        ? gap
        : 0;
  }
}
