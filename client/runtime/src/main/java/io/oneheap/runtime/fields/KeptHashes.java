package io.oneheap.runtime.fields;

import static org.objectweb.asm.Opcodes.ACC_STATIC;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.jvm.OwnCode;
import io.oneheap.runtime.sharing.Shared;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.MethodNode;

/**
 * Keeps hashes that differ between JVMs out of the heap. A woven class can keep a hash in two ways:
 * a key in a field, and a table in where it puts a key. Not for programs.
 */
public final class KeptHashes {
  /** By class name: what some instance has worked out its hash from. */
  private static final Map<String, String> FLAWED_KEYS = new ConcurrentHashMap<>();

  private static final String BY_IDENTITY = "an object's identity";

  private static final ClassValue<Table> TABLES =
      new ClassValue<>() {
        @Override
        protected Table computeValue(Class<?> type) {
          return tableIn(OwnCode.of(type));
        }
      };

  /** What a container places by hash. */
  private enum Table {
    NOTHING,
    KEYS,
    KEYS_AND_VALUES,
    IDENTITIES
  }

  private KeptHashes() {}

  /** Precedes a key's hashing of a part, for the hash that it keeps. */
  public static void remembering(@Nullable Object part, @Nullable Object key, Class<?> keyClass) {
    Class<?> varying = Hashes.varyingPartOf(part);
    if (varying != null) {
      FLAWED_KEYS.put(keyClass.getName(), varying.getName());
      if (key != null && Shared.handleOf(key) != null) {
        throw new UnshareableException(
            "Cannot hash this shared " + keyClass.getName() + ". " + keyFlaw(varying.getName()));
      }
    }
  }

  /** Adds {@link #remembering} to a method reference that hashes a key's parts. */
  public static <T> ToIntFunction<T> watch(ToIntFunction<T> hasher, Class<?> keyClass) {
    return part -> {
      remembering(part, null, keyClass);
      return hasher.applyAsInt(part);
    };
  }

  public static <T> Function<T, Integer> watchBoxing(
      Function<T, Integer> hasher, Class<?> keyClass) {
    return KeptHashes.<T>watch(hasher::apply, keyClass)::applyAsInt;
  }

  /** Precedes a container's hashing of a key. */
  public static void placing(@Nullable Object key, Object container) {
    if (key != null && Shared.handleOf(container) != null) {
      String varying = varyingPartOfKey(key);
      if (varying != null) {
        throw new UnshareableException(
            "Cannot use this key in a shared %s. %s"
                .formatted(container.getClass().getName(), tableFlaw(varying)));
      }
    }
  }

  /** Throws unless every hash that an unshared instance keeps would hold on other nodes. */
  static void requireStable(Object instance, Layout layout) {
    if (!FLAWED_KEYS.isEmpty()) {
      for (Class<?> each = instance.getClass(); each != null; each = each.getSuperclass()) {
        String varying = FLAWED_KEYS.get(each.getName());
        if (varying != null) {
          throw new UnshareableException(keyFlaw(varying));
        }
      }
    }
    Table table = layout.isContainer() ? TABLES.get(instance.getClass()) : Table.NOTHING;
    if (table == Table.IDENTITIES) {
      throw new UnshareableException(tableFlaw(BY_IDENTITY));
    } else if (table != Table.NOTHING) {
      for (Object key : keysOf(instance, layout, table)) {
        // A table may put an object of its own in the place of null.
        String varying = key == null ? "a null key" : varyingPartOfKey(key);
        if (varying != null) {
          throw new UnshareableException(tableFlaw(varying));
        }
      }
    }
  }

  private static @Nullable String varyingPartOfKey(Object key) {
    Class<?> varying = key.getClass().isArray() ? key.getClass() : Hashes.varyingPartOf(key);
    return varying == null ? null : varying.getTypeName();
  }

  private static List<@Nullable Object> keysOf(Object container, Layout layout, Table table) {
    List<@Nullable Object> keys = new ArrayList<>();
    if (container instanceof Map<?, ?> map) {
      keys.addAll(map.keySet());
      if (table == Table.KEYS_AND_VALUES) {
        keys.addAll(map.values());
      }
    } else if (container instanceof Iterable<?> elements) {
      elements.forEach(keys::add);
    } else {
      for (Object value : layout.realValues(container)) {
        if (value instanceof Object[] elements) {
          Arrays.stream(elements).filter(each -> each != null).forEach(keys::add);
        }
      }
    }
    return keys;
  }

  /** Static methods count only beside an array: a base class has the factories of all its kin. */
  private static Table tableIn(OwnCode code) {
    Set<MethodNode> counted = code.reachedFrom(method -> (method.access & ACC_STATIC) == 0);
    code.classes().stream()
        .filter(
            each ->
                each.fields.stream()
                    .anyMatch(
                        field -> (field.access & ACC_STATIC) == 0 && field.desc.startsWith("[")))
        .forEach(each -> counted.addAll(each.methods));
    List<MethodNode> placing = code.placingMethods().stream().filter(counted::contains).toList();
    if (placing.isEmpty()) {
      return Table.NOTHING;
    } else if (placing.stream().flatMap(OwnCode::stepsOf).anyMatch(Hashes::hashesIdentity)) {
      return Table.IDENTITIES;
    }
    return code.methods().anyMatch(method -> method.name.startsWith("inverse"))
        ? Table.KEYS_AND_VALUES
        : Table.KEYS;
  }

  private static String keyFlaw(String varying) {
    return "Its class keeps a hash in a field, and works it out from that of a "
        + varying
        + ", which differs between JVMs. Hash a name or an id instead, or work out the hash on each"
        + " call.";
  }

  private static String tableFlaw(String varying) {
    return "It places its entries by their hashes, and that of "
        + varying
        + " differs between JVMs. Use a HashMap or a HashSet, or keys that hash a name or an id.";
  }
}
