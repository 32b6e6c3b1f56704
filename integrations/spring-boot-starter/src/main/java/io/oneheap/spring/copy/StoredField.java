package io.oneheap.spring.copy;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;

/**
 * A field's names in a copy. Of several fields with one name, the lowest class's has it bare, and
 * the hidden ones after their class's. So a release can change which field a name means.
 *
 * @param first its bare name before any rename
 * @param firstLong that after its class's first name
 * @param longName the same in today's code, which is what earlier releases stored
 */
record StoredField(Field field, String first, String firstLong, String longName, boolean isHidden) {
  /** If the field was hidden when the copy was made, the bare name was another's, now removed. */
  void claimLongName(Map<String, @Nullable Object> stored) {
    for (String name : isHidden ? List.<String>of() : List.of(longName, firstLong)) {
      if (stored.containsKey(name)) {
        stored.put(first, stored.remove(name));
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if the field's value may be under another's name. */
  void requireClearMatch(
      Map<String, @Nullable Object> known, Map<String, @Nullable Object> unknown) {
    if (isHidden) {
      if (!known.containsKey(firstLong) && !known.containsKey(longName) && fits(known.get(first))) {
        throw new IllegalArgumentException(
            ("%s is hidden by a field of the same name, and the copy has one field for the two."
                    + " Give the one that is new another name.")
                .formatted(longName));
      }
    } else if (!known.containsKey(first) && !known.containsKey(field.getName())) {
      List<String> unread = unknown.keySet().stream().filter(it -> fits(unknown.get(it))).toList();
      if (!unread.isEmpty() && (isRenamed() || isCaptured())) {
        throw new IllegalArgumentException(
            "The copy lacks %s, the stored name of %s, and has %s. List the field's first name."
                .formatted(first, longName, unread));
      }
    }
  }

  private boolean isRenamed() {
    return !first.equals(field.getName());
  }

  /** A variable that an anonymous or a local class captures may be renamed without a thought. */
  private boolean isCaptured() {
    return field.isSynthetic() && field.getName().startsWith("val$");
  }

  private boolean fits(@Nullable Object value) {
    return value != null && ClassUtils.isAssignableValue(field.getType(), value);
  }
}
