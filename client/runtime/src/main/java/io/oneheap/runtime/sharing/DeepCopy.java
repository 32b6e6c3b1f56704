package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.ValueKind;
import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the unshared objects, arrays and plain collections in a value, so that storing the copy
 * leaves them unshared. Any other part is common to both. Not for programs.
 */
public final class DeepCopy {
  /** Spares the stack. Deeper parts are common too. */
  private static final int MOST_DEPTH = 100;

  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();
  private int depth;
  private boolean isWhole = true;

  private DeepCopy() {}

  public static Object of(Object value) {
    return requireNonNull(new DeepCopy().copy(value));
  }

  /** Returns null if an unshared part would be common to both. */
  public static @Nullable Object ofWhole(Object value) {
    DeepCopy copier = new DeepCopy();
    Object copy = copier.copy(value);
    return copier.isWhole ? copy : null;
  }

  private Object leaveCommon(Object part) {
    isWhole = false;
    return part;
  }

  private @Nullable Object copy(@Nullable Object part) {
    if (part == null || Shared.isSlotValue(part) || Shared.handleOf(part) != null) {
      return part;
    } else if (copies.containsKey(part)) {
      return copies.get(part);
    } else if (depth == MOST_DEPTH) {
      return leaveCommon(part);
    }
    depth++;
    Object copy = begin(part, copyUnshared(part));
    depth--;
    return copy;
  }

  /** Precedes the copying of an object's parts, which may lead back to it. */
  private <T> T begin(Object original, T copy) {
    copies.put(original, copy);
    return copy;
  }

  private Object copyUnshared(Object part) {
    Object kind = Graph.kindOf(part);
    if (kind instanceof ValueKind value) {
      return Graph.isConstant(value) ? part : copyValue(part, value.forInstance(part));
    } else if (kind instanceof KindWithFields withFields) {
      Object copy = begin(part, withFields.copyOfUnshared(part));
      withFields.replaceInUnshared(copy, this::copy);
      return copy;
    } else if (part.getClass().isArray()) {
      return copyArray(part);
    } else if (part instanceof Cloneable && part instanceof Collection<?> elements) {
      Collection<@Nullable Object> copy = begin(part, cloneOf(part));
      copy.clear();
      elements.forEach(element -> copy.add(copy(element)));
      return copy;
    } else if (part instanceof Cloneable && part instanceof Map<?, ?> entries) {
      Map<@Nullable Object, @Nullable Object> copy = begin(part, cloneOf(part));
      copy.clear();
      entries.forEach((key, value) -> copy.put(copy(key), copy(value)));
      return copy;
    }
    return leaveCommon(part);
  }

  private Object copyValue(Object value, ValueKind kind) {
    @Nullable Object[] parts = kind.parts(value);
    @Nullable Object[] copied = Arrays.stream(parts).map(this::copy).toArray();
    boolean isSame = IntStream.range(0, parts.length).allMatch(i -> parts[i] == copied[i]);
    return isSame ? value : kind.make(copied);
  }

  private Object copyArray(Object array) {
    int length = Array.getLength(array);
    Object copy = begin(array, Array.newInstance(array.getClass().componentType(), length));
    for (int i = 0; i < length; i++) {
      Array.set(copy, i, copy(Array.get(array, i)));
    }
    return copy;
  }

  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  private static <T> T cloneOf(Object collection) {
    try {
      return (T) collection.getClass().getMethod("clone").invoke(collection);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot clone a " + collection.getClass().getName(), e);
    }
  }
}
