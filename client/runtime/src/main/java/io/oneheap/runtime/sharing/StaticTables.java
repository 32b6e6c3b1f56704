package io.oneheap.runtime.sharing;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One JVM would have each static string or box once, but each node works out its own. Another node
 * may have stored its instance, so this node's counts as stored too, and is {@code ==} to the
 * heap's. That holds for the static field itself, for the fields of an enum constant or another
 * object in it, and for the elements of a table in it. Other values in those places are stored with
 * a name.
 */
final class StaticTables {
  /** Each string is interned, so a dictionary is left out. */
  private static final int MOST_ELEMENTS = 1024;

  private static final Class<?> ARRAY_AS_LIST = Arrays.asList().getClass();
  private static final Class<?> IMMUTABLE_COLLECTIONS = List.of().getClass().getNestHost();

  private final Class<?> declarer;

  /** What its parts are stored under. Their data tells them from one another. */
  private final String nameOfParts;

  StaticTables(Class<?> declarer, String field) {
    this.declarer = declarer;
    this.nameOfParts = field + "[]";
  }

  /** Precedes a static initializer's store. It runs none of the program's code. */
  void note(Object value) {
    Class<?> type = value.getClass();
    if (value instanceof String) {
      notePart(value);
    } else if (value instanceof Object[] array) {
      noteAll(Arrays.asList(array));
    } else if (declarer.isInstance(value)) {
      noteFields(value);
    } else if (type == ARRAY_AS_LIST
        || (type.getClassLoader() == null && type.getNestHost() == IMMUTABLE_COLLECTIONS)) {
      if (value instanceof Map<?, ?> map) {
        noteAll(map.keySet());
        noteAll(map.values());
      } else if (value instanceof Collection<?> elements) {
        noteAll(elements);
      }
    }
  }

  private void noteAll(Collection<?> elements) {
    if (elements.size() <= MOST_ELEMENTS) {
      for (Object element : elements) {
        notePart(element);
      }
    }
  }

  @SuppressWarnings("EmptyCatch")
  private void noteFields(Object constant) {
    try {
      for (Field field : declarer.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())
            && !field.getType().isPrimitive()
            && field.trySetAccessible()) {
          notePart(field.get(constant));
        }
      }
    } catch (LinkageError | IllegalAccessException e) {
      // A field's class may be in a library that is absent, which is no harm to the program.
    }
  }

  private void notePart(@Nullable Object part) {
    if (part instanceof String text) {
      if (!Sentinels.contain(text)) {
        HeapStrings.noteConstant(text);
      }
    } else if (Shared.isSlotValue(part)) {
      HeapBoxes.meet(part);
    } else if (part != null && !HeldValues.isOne(part) && !ValueInstances.hasBeenInHeap(part)) {
      ConstantValues.note(part, declarer, nameOfParts);
    }
  }
}
