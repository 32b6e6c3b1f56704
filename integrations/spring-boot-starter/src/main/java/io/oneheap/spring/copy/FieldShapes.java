package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.ThrowingSupplier;

/**
 * Takes objects apart field by field. The parts are the number of fields, each one's name and
 * value, and then the state of the JDK class that the object extends. Fields match by name, so a
 * copy outlasts an upgrade of its class. No constructor of the class runs, except a record's.
 */
final class FieldShapes {
  private static final Set<String> HOOKS =
      Set.of("writeObject", "readObject", "writeReplace", "writeExternal");

  /** A failed login's exception holds the attempt, with the password as it was typed. */
  private static final String NEVER_STORED =
      "org.springframework.security.core.AuthenticationException#authenticationRequest";

  private final Class<?> type;
  private final Map<String, Field> fields = new LinkedHashMap<>();
  private final Class<?> base;

  private FieldShapes(Class<?> type) {
    this.type = type;
    Class<?> each = type;
    for (; !Shapes.isJdk(each); each = requireNonNull(each.getSuperclass())) {
      addFieldsOf(each);
    }
    base = each;
  }

  /** Throws {@link IllegalArgumentException}, with the reason, if fields do not tell all. */
  static Shape of(Class<?> type) {
    return new FieldShapes(type).shape();
  }

  private void addFieldsOf(Class<?> owner) {
    boolean hasTransients = false;
    for (Field field : owner.getDeclaredFields()) {
      String longName = owner.getName() + "#" + field.getName();
      if (Modifier.isTransient(field.getModifiers())) {
        hasTransients |= !field.isSynthetic();
      } else if (!Modifier.isStatic(field.getModifiers()) && !longName.equals(NEVER_STORED)) {
        field.setAccessible(true);
        fields.put(fields.containsKey(field.getName()) ? longName : field.getName(), field);
      }
    }
    for (var method : owner.getDeclaredMethods()) {
      String name = method.getName();
      // The agent adds a synthetic field and hook to each class that it weaves.
      if (name.equals("readResolve")
          || (hasTransients && HOOKS.contains(name) && !method.isSynthetic())) {
        throw new IllegalArgumentException(
            "It relies on its method " + name + ", and OneHeap runs no Java serialization.");
      }
    }
  }

  private Shape shape() {
    if (base == Record.class) {
      return Shape.made(type, object -> parts(object), this::newRecord);
    } else if (Throwable.class.isAssignableFrom(base)) {
      // The cause and the stack trace stay behind: they can reach anything.
      Constructor<?> withMessage = baseConstructor(String.class);
      return Shape.<Throwable>made(
          type,
          thrown -> parts(thrown, thrown.getMessage()),
          parts -> setFields(newInstance(withMessage, inherited(parts).get(0)), parts));
    } else if (base == Object.class) {
      Constructor<?> plain = baseConstructor();
      return Shape.filled(type, object -> parts(object), () -> newInstance(plain), this::setFields);
    }
    Shape collection = JdkShapes.of(base);
    if (collection == null || collection.blank().get() == null) {
      throw new IllegalArgumentException("It extends " + base.getName() + ".");
    }
    Constructor<?> empty = baseConstructor();
    return new Shape(
        type,
        object -> parts(object, collection.parts().apply(object)),
        () -> newInstance(empty),
        (blank, parts) ->
            collection.builder().apply(setFields(cast(blank), parts), inherited(parts)));
  }

  private @Nullable Object[] parts(Object object, @Nullable Object... inherited) {
    @Nullable Object[] parts = new Object[1 + 2 * fields.size() + inherited.length];
    int next = 0;
    parts[next++] = fields.size();
    for (Map.Entry<String, Field> field : fields.entrySet()) {
      parts[next++] = field.getKey();
      parts[next++] = ReflectionUtils.getField(field.getValue(), object);
    }
    System.arraycopy(inherited, 0, parts, next, inherited.length);
    return parts;
  }

  private static List<@Nullable Object> inherited(List<@Nullable Object> parts) {
    return parts.subList(1 + 2 * Shape.<Integer>cast(parts.get(0)), parts.size());
  }

  private static Map<String, @Nullable Object> values(List<@Nullable Object> parts) {
    Map<String, @Nullable Object> values = new HashMap<>();
    for (int i = 0; i < Shape.<Integer>cast(parts.get(0)); i++) {
      values.put(cast(parts.get(1 + 2 * i)), parts.get(2 + 2 * i));
    }
    return values;
  }

  private Object setFields(Object object, List<@Nullable Object> parts) {
    values(parts)
        .forEach(
            (name, value) -> {
              Field field = fields.get(name);
              if (field != null) {
                ReflectionUtils.setField(field, object, value);
              }
            });
    return object;
  }

  private Object newRecord(List<@Nullable Object> parts) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Map<String, @Nullable Object> values = values(parts);
    return BeanUtils.instantiateClass(
        ThrowingSupplier.of(() -> type.getDeclaredConstructor(types)).get(),
        Arrays.stream(components).map(component -> values.get(component.getName())).toArray());
  }

  /**
   * Returns a constructor that makes the type but runs only the JDK class's code. The factory is
   * exported for libraries like this one, but javac warns of any direct use.
   */
  private Constructor<?> baseConstructor(Class<?>... parameters) {
    try {
      Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
      return cast(
          factory
              .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
              .invoke(
                  factory.getMethod("getReflectionFactory").invoke(null),
                  type,
                  base.getConstructor(parameters)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("It extends " + base.getName() + ".", e);
    }
  }

  private static Object newInstance(Constructor<?> constructor, @Nullable Object... arguments) {
    return ThrowingSupplier.<Object>of(() -> constructor.newInstance(arguments)).get();
  }
}
