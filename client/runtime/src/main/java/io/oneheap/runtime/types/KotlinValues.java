package io.oneheap.runtime.types;

import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.spi.Catalog;
import io.oneheap.runtime.spi.ValueKind;
import java.lang.reflect.Field;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The empty collections that Kotlin's functions return. Each is the one instance of its class. */
public final class KotlinValues implements Catalog {
  private static final Set<String> NAMES =
      Set.of(
          "kotlin.collections.EmptyList",
          "kotlin.collections.EmptyMap",
          "kotlin.collections.EmptySet");

  @Override
  public @Nullable ValueKind valueKindOf(Class<?> type) {
    return valueKindNamed(type.getName());
  }

  @Override
  public @Nullable ValueKind valueKindNamed(String name) {
    return NAMES.contains(name) ? new Singleton(name) : null;
  }

  private record Singleton(String name) implements ValueKind {
    @Override
    public @Nullable Object[] parts(Object value) {
      return new Object[0];
    }

    @Override
    public Object make(@Nullable Object[] parts) {
      try {
        Field instance = Installation.get().load(name).getField("INSTANCE");
        instance.setAccessible(true); // EmptyMap is not a public class.
        return instance.get(null);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("Kotlin's " + name + " has changed", e);
      }
    }
  }
}
