package io.oneheap.protocol;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The format of the heap's list of types, which is the bucket {@link Ids#TYPE_TABLE}. Entry
 * <i>n</i>, counting from 1, has the name of type <i>n</i> as its key and the type's fields as its
 * value. A field's place in that list is its slot.
 */
public final class TypeTableFormat {
  /** The version of a list of fields, which it carries as its composite's type. */
  private static final int VERSION = 1;

  /** Where data format 4 kept an object's identity hash. No Java field can have this name. */
  public static final Field IDENTITY_HASH = new Field("[hash]", "int");

  /** Ends the type's name for arrays of data format 4, whose identity hash follows the elements. */
  public static final String WITH_HASH = "+hash";

  /** The type of an enum's "fields". They are its constants, which only operators look up. */
  public static final String ENUM_CONSTANT = "enum constant";

  /** Ends the stored type of a field that is {@linkplain Field#isAlwaysFilled always filled}. */
  private static final String FILLED = "+filled";

  /**
   * A field's name, and the name of its declared type.
   *
   * @param isAlwaysFilled whether every class with the field puts a value in its slot, even for a
   *     null. The node that first lists the field decides. Before data format 5, none was.
   */
  public record Field(String name, String type, boolean isAlwaysFilled) {
    public Field(String name, String type) {
      this(name, type, false);
    }

    /** Returns the place of the field with this name and type, or -1. */
    public int slotIn(List<Field> fields) {
      return Math.max(
          fields.indexOf(new Field(name, type, false)),
          fields.indexOf(new Field(name, type, true)));
    }
  }

  private TypeTableFormat() {}

  /** Returns how many slots that hash takes in a body of some {@linkplain Body width}. */
  public static int hashSlots(int width) {
    return width == Body.VALUES ? 1 : Math.max(1, Integer.BYTES / width);
  }

  /** Returns the slot that refers to {@link Ids#TYPES}. */
  public static int ownerSlot(int type) {
    return slot(type, BucketLayout.OWNER);
  }

  public static int nameSlot(int type) {
    return slot(type, BucketLayout.KEY);
  }

  public static int fieldsSlot(int type) {
    return slot(type, BucketLayout.VALUE);
  }

  /** For a type that no table could hold, it returns a slot beyond the end of any table. */
  private static int slot(int type, int offset) {
    long slot = (type - 1L) * BucketLayout.ENTRY_SLOTS + offset;
    return type > 0 && slot < Limits.OBJECT_SLOTS ? (int) slot : Limits.OBJECT_SLOTS;
  }

  public static Composite encode(List<Field> fields) {
    List<String> parts = new ArrayList<>();
    for (Field field : fields) {
      parts.addAll(List.of(field.name(), field.type() + (field.isAlwaysFilled() ? FILLED : "")));
    }
    return new Composite(VERSION, parts.toArray());
  }

  /** Returns whether the value of a {@link #fieldsSlot} was written by a newer release. */
  public static boolean isNewer(@Nullable Object value) {
    return value instanceof Composite list && list.type() != VERSION;
  }

  /** Returns a new list of the fields in the value of a {@link #fieldsSlot}, which may be null. */
  public static List<Field> decode(@Nullable Object value) {
    List<Field> fields = new ArrayList<>();
    if (value instanceof Composite list) {
      List<@Nullable Object> parts = list.parts();
      for (int i = 0; i + 1 < parts.size(); i += 2) {
        String type = String.valueOf(parts.get(i + 1));
        fields.add(
            new Field(
                String.valueOf(parts.get(i)), type.replace(FILLED, ""), type.endsWith(FILLED)));
      }
    }
    return fields;
  }
}
