package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.FillingCode;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.StableHash;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A hash of what a transient cache is made from. While that stays the same, two values differ only
 * by what each JVM may choose, such as the order of a {@code Set.of}.
 *
 * <p>It goes by contents alone, so sharing does not change it. It takes no lock, and runs none of
 * the program's code. For one thread.
 */
final class SourceDigest {
  private static final int MOST_PARTS = 2000;
  private static final int MOST_DEPTH = 32;
  private static final Set<String> HOMES_OF_VALUES = Set.of("java.lang", "java.math", "java.time");

  /** These are read with no lock and no scan. */
  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile("java\\.util\\.(concurrent\\.CopyOnWrite)?\\w+(List|Set|Map|Deque|Queue)");

  private final FillingCode code;
  private final Set<Object> path = Collections.newSetFromMap(new IdentityHashMap<>());
  private int partsLeft = MOST_PARTS;

  private SourceDigest(FillingCode code) {
    this.code = code;
  }

  /** There is none if the sources are too many, or include a clock or a concurrent object. */
  static OptionalInt of(Object instance, FillingCode code) {
    if (code.hasVaryingCall()) {
      return OptionalInt.empty();
    }
    SourceDigest walk = new SourceDigest(code);
    try {
      long hash = walk.hashOf(instance);
      return walk.partsLeft < 0 ? OptionalInt.empty() : OptionalInt.of(Long.hashCode(hash));
    } catch (UnshareableException | ConcurrentModificationException e) {
      return OptionalInt.empty(); // The fill itself has avoided that field, or that moment.
    }
  }

  private long hashOf(@Nullable Object source) {
    if (source == null || Shared.isSlotValue(source) || source instanceof Enum) {
      return ValueDigest.of(source);
    } else if (partsLeft < 0 || !path.add(source)) {
      return 0;
    }
    boolean hasOrder = !hasOrderOfHashes(source);
    long hash = 0;
    for (Object part : path.size() > MOST_DEPTH ? giveUp() : partsOf(source)) {
      partsLeft--;
      long next = hashOf(part);
      hash = hasOrder ? StableHash.combine(hash, next) : hash + next;
    }
    path.remove(source);
    return hash;
  }

  private static boolean hasOrderOfHashes(Object source) {
    return (source instanceof Set || source instanceof Map)
        && !(source instanceof LinkedHashSet || source instanceof LinkedHashMap);
  }

  private List<?> partsOf(Object source) {
    Object kind = Kinds.of(source.getClass());
    if (source.getClass().isArray()) {
      int length = Array.getLength(source);
      return length > partsLeft
          ? giveUp()
          : IntStream.range(0, length).mapToObj(i -> Array.get(source, i)).toList();
    } else if (kind instanceof ValueKind own) {
      return Arrays.asList(own.forInstance(source).parts(source));
    } else if (source instanceof Collection<?> all) {
      return isPlain(kind) && all.size() <= partsLeft ? Arrays.asList(all.toArray()) : giveUp();
    } else if (source instanceof Map<?, ?> map) {
      return isPlain(kind) && map.size() <= partsLeft
          ? map.entrySet().stream().map(it -> new Object[] {it.getKey(), it.getValue()}).toList()
          : giveUp();
    } else if (kind instanceof Layout layout) {
      boolean isOwner = path.size() == 1;
      return layout.valuesWhere(source, it -> code.mayRead(it) || (!isOwner && holdsValue(it)));
    }
    return giveUp();
  }

  private static boolean isPlain(Object kind) {
    return kind instanceof Kind own && PLAIN_COLLECTION.matcher(own.name()).matches();
  }

  /** Such a field costs no fetch, so it counts in case code that was not followed reads it. */
  private static boolean holdsValue(Field field) {
    Class<?> type = field.getType();
    return type.isEnum()
        || (!type.isArray()
            && type != Object.class
            && HOMES_OF_VALUES.contains(type.getPackageName()));
  }

  private List<?> giveUp() {
    partsLeft = -1;
    return List.of();
  }
}
