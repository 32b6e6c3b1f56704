package io.oneheap.admin.inspect;

import io.oneheap.protocol.TypeTableFormat.Field;
import org.jspecify.annotations.Nullable;

/**
 * One field, element or entry, as it was stored when it was read.
 *
 * @param type the class of the object or collection that it belongs to
 * @param holder the id of what has its slots: that object, or a concurrent map's bucket
 * @param entry its first slot
 * @param key a field's name, an element's place, or the slot's value for a key or a set's member
 * @param value the slot's value, which in a primitive array is bits
 * @param field null unless it is a field
 */
public record Cell(
    String type,
    long holder,
    Shape shape,
    int entry,
    @Nullable Object key,
    @Nullable Object value,
    @Nullable Field field) {

  /** Tells whether it is in a set, where its value means nothing. */
  public boolean isMember() {
    return shape.hasKeys() && type.endsWith("Set");
  }

  /** Tells whether the program reads this field's initializer, which only its class knows. */
  boolean isNotStored() {
    return value == null && field != null && field.isAlwaysFilled();
  }

  /** Returns the class that the field or the array declares for it, or null. */
  public @Nullable String declaredType() {
    if (field != null) {
      return field.type();
    }
    return type.endsWith("[]") ? type.substring(0, type.length() - "[]".length()) : null;
  }

  /** Returns the value, with a primitive's bits or an unwritten field's default as a box. */
  public @Nullable Object boxed() {
    String declared = declaredType();
    boolean isBits = field == null ? value instanceof Long : value == null;
    Object box =
        declared != null && isBits
            ? Stored.primitive(declared, value instanceof Long bits ? bits : 0)
            : null;
    return box != null ? box : value;
  }
}
