package io.oneheap.runtime.sharing;

import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.types.JoinedHeap;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Finds the decimals, UUIDs and the like that a static field holds at any depth. It runs none of
 * the program's code. Not for programs.
 */
public final class HeldValues {
  private static final Set<Class<?>> TYPES =
      Set.of(BigDecimal.class, BigInteger.class, UUID.class, URI.class, Locale.class);

  /** A field may lead to all of the program's objects. */
  private static final int MOST_PARTS = 65_536;

  /** These few are not hashed: one may yet become a constant, whose hash comes from its name. */
  private static final int MOST_UNHASHED = 256;

  private static final ClassValue<List<Field>> REFERENCE_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          for (Class<?> each = type; each != null; each = each.getSuperclass()) {
            fields.addAll(referenceFields(each, false));
          }
          return fields;
        }
      };

  private final Class<?> declarer;
  private final List<Object> values = new ArrayList<>();
  private final List<Object> holders = new ArrayList<>();
  private final Set<Object> hashed = Collections.newSetFromMap(new IdentityHashMap<>(2));

  private HeldValues(Class<?> declarer) {
    this.declarer = declarer;
  }

  static boolean isOne(Object object) {
    return TYPES.contains(object.getClass());
  }

  /** Returns the values that a field of this class leads to. One may be listed twice. */
  static List<Object> in(@Nullable Object held, Class<?> declarer) {
    HeldValues walk = new HeldValues(declarer);
    walk.add(held);
    for (int i = 0; i < walk.holders.size(); i++) {
      Object holder = walk.holders.get(i);
      if (holder instanceof Object[] array) {
        Arrays.stream(array).limit(MOST_PARTS).forEach(walk::add);
      } else {
        for (Field field : referenceFieldsOf(holder)) {
          walk.add(JdkInternals.get(holder, field));
        }
      }
    }
    return walk.values;
  }

  public static List<Field> referenceFieldsOf(Object holder) {
    return REFERENCE_FIELDS.get(holder.getClass());
  }

  public static List<Field> staticFields(Class<?> type) {
    return referenceFields(type, true);
  }

  private static List<Field> referenceFields(Class<?> type, boolean areStatic) {
    List<Field> fields = new ArrayList<>();
    try {
      for (Field field : type.getDeclaredFields()) {
        if (Modifier.isStatic(field.getModifiers()) == areStatic
            && !field.getType().isPrimitive()) {
          fields.add(field);
        }
      }
    } catch (LinkageError absent) {
      return List.of(); // A field's class is in a library that the program does without.
    }
    return fields;
  }

  private void add(@Nullable Object part) {
    if (part != null && isOne(part)) {
      values.add(part);
    } else if (part != null
        && holders.size() < MOST_PARTS
        && mayHoldValue(part)
        && !(JoinedHeap.exists() && Shared.handleOf(part) != null)
        && isNew(part)) {
      holders.add(part);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isNew(Object holder) {
    for (int i = 0; i < Math.min(holders.size(), MOST_UNHASHED); i++) {
      if (holders.get(i) == holder) {
        return false;
      }
    }
    return holders.size() < MOST_UNHASHED || hashed.add(holder);
  }

  /** Leaves out another package's services, such as a logger or an executor. */
  private boolean mayHoldValue(Object part) {
    return part instanceof Object[]
        || part instanceof Shareable
        || part instanceof Record
        || part instanceof Collection
        || part instanceof Map
        || part instanceof Map.Entry
        || part instanceof Optional
        || part instanceof AtomicReference
        || isNodeOfJdk(part.getClass())
        || part.getClass().getPackageName().equals(declarer.getPackageName());
  }

  private static boolean isNodeOfJdk(Class<?> type) {
    return type.getName().startsWith("java.util.") && type.getName().endsWith("$Node");
  }
}
