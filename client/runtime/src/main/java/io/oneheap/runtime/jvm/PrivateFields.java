package io.oneheap.runtime.jvm;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads what no method tells of a lambda, or of a class in {@code java.util}. Not for programs. */
public final class PrivateFields {
  private PrivateFields() {}

  public static VarHandle find(Class<?> owner, String name) {
    return handleOf(field(owner, name));
  }

  public static Field field(Class<?> owner, String name) {
    try {
      return owner.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new LinkageError("Java " + Runtime.version() + " has changed " + owner.getName(), e);
    }
  }

  /** Returns the instance fields that a class declares. A lambda's are what it has captured. */
  public static List<VarHandle> of(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .map(PrivateFields::handleOf)
        .toList();
  }

  public static @Nullable Object[] read(List<VarHandle> fields, Object instance) {
    return fields.stream().map(field -> (Object) field.get(instance)).toArray();
  }

  /** Returns a lookup with private access to a class. */
  public static Lookup lookupIn(Class<?> owner) throws IllegalAccessException {
    Lookup allowed =
        owner.getClassLoader() == null ? Installation.get().insider() : MethodHandles.lookup();
    return MethodHandles.privateLookupIn(owner, allowed);
  }

  private static VarHandle handleOf(Field field) {
    try {
      return lookupIn(field.getDeclaringClass()).unreflectVarHandle(field);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }
}
