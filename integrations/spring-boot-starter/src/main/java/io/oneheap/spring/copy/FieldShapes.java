package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.lang.invoke.MethodType.methodType;

import io.oneheap.FrameworkHooks.Classes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.BeanUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.util.function.ThrowingSupplier;

/** Takes objects apart by their {@link Fields}. No constructor of theirs runs, but a record's. */
final class FieldShapes {
  private final Class<?> type;
  private final Fields fields;
  private final Class<?> base;

  /** Throws {@link IllegalArgumentException}, with the reason, if fields do not tell all. */
  FieldShapes(Class<?> type, Classes classes) {
    this.type = type;
    this.fields = new Fields(type, classes);
    this.base = fields.base();
  }

  Shape shape() {
    if (base == Record.class) {
      return Shape.made(type, object -> fields.parts(object), this::newRecord).with(fields);
    } else if (Throwable.class.isAssignableFrom(base)) {
      // The cause and the stack trace stay behind: they can reach anything.
      Constructor<?> withMessage = baseConstructor(String.class);
      return Shape.<Throwable>made(
              type,
              thrown -> fields.parts(thrown, thrown.getMessage()),
              parts -> fields.set(newInstance(withMessage, Fields.inherited(parts).get(0)), parts))
          .refilledBy(fields::set)
          .with(fields);
    } else if (base == Object.class) {
      Constructor<?> plain = baseConstructor();
      return Shape.filled(
              type, object -> fields.parts(object), () -> newInstance(plain), fields::set)
          .with(fields);
    }
    Shape inherited = JdkShapes.of(base);
    if (!Containers.isJdkContainer(base)
        || inherited == null
        || inherited.blank().apply(0) == null) {
      throw new IllegalArgumentException("It extends " + base.getName() + ".");
    }
    Constructor<?> empty = baseConstructor();
    return container(() -> newInstance(empty));
  }

  /** For a subclass of {@code LinkedHashMap}. */
  Shape inAccessOrder() {
    Constructor<?> ordered = baseConstructor(int.class, float.class, boolean.class);
    return container(() -> newInstance(ordered, 0, JdkShapes.LOAD_FACTOR, true));
  }

  /** Fills by the JDK's own methods, since the fields already show what overriding ones did. */
  private Shape container(Supplier<Object> blank) {
    boolean isMap = Map.class.isAssignableFrom(base);
    MethodHandle clear = baseMethod("clear", methodType(void.class));
    MethodHandle add =
        isMap
            ? baseMethod("put", MethodType.genericMethodType(2))
            : baseMethod("add", methodType(boolean.class, Object.class));
    return Shape.filled(
            type,
            object -> fields.parts(object, Containers.contents(object)),
            blank,
            (object, parts) -> {
              fields.set(object, parts); // A map's removeEldestEntry may read them.
              List<@Nullable Object> contents = Fields.inherited(parts);
              try {
                clear.invoke(object);
                for (int i = 0; i < contents.size(); i++) {
                  if (isMap) {
                    add.invoke(object, contents.get(i), contents.get(++i));
                  } else {
                    add.invoke(object, contents.get(i));
                  }
                }
              } catch (Throwable e) {
                ReflectionUtils.rethrowRuntimeException(e);
              }
              fields.set(object, parts);
            })
        .with(fields);
  }

  private MethodHandle baseMethod(String name, MethodType signature) {
    try {
      return MethodHandles.privateLookupIn(fields.top(), MethodHandles.lookup())
          .findSpecial(base, name, signature, fields.top());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("It extends " + base.getName() + ".", e);
    }
  }

  private Object newRecord(List<@Nullable Object> parts) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Map<String, @Nullable Object> values = new HashMap<>();
    fields.values(parts).forEach((field, value) -> values.put(field.getName(), value));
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
