package io.oneheap.runtime.collections;

import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.maps.AccessedMap;
import io.oneheap.runtime.collections.maps.EnumSlotMap;
import io.oneheap.runtime.jvm.PrivateFields;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Constructor;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Makes empty collections and copies, with what only a constructor can set: an enum map's enum, or
 * access order. A shell's superclass knows those even once it is shared.
 */
final class Blanks {
  private static final VarHandle KEY_TYPE = PrivateFields.find(EnumMap.class, "keyType");
  private static final VarHandle ACCESS_ORDER =
      PrivateFields.find(LinkedHashMap.class, "accessOrder");
  private static final int CAPACITY = 16;
  private static final float LOAD_FACTOR = 0.75f;

  private Blanks() {}

  static Class<?> keyTypeOf(Shell map) {
    return (Class<?>) KEY_TYPE.get(map);
  }

  static boolean keepsAccessOrder(Shell shell) {
    return shell instanceof LinkedHashMap && (boolean) ACCESS_ORDER.get(shell);
  }

  /** Returns a shell for a collection from elsewhere. */
  static Object shellFor(Substitute substitute, Slots version) {
    Class<?> plain = substitute.plainType();
    if (plain == EnumMap.class) {
      return enumMap(substitute.shellType(), EnumSlotMap.keyType(version));
    }
    return plain == LinkedHashMap.class && AccessedMap.keepsAccessOrder(version)
        ? accessOrdered(substitute.shellType())
        : substitute.create();
  }

  /** Returns an unshared copy in the shell's class, or in the JDK's. Generated code calls this. */
  static Object copy(Shell shell, Class<?> type) {
    if (shell instanceof EnumMap || keepsAccessOrder(shell)) {
      Map<Object, Object> copy =
          shell instanceof EnumMap ? enumMap(type, keyTypeOf(shell)) : accessOrdered(type);
      ((Map<?, ?>) shell).forEach(copy::put);
      return copy;
    }
    Class<?> source = ((Substitute) shell.oneheapSubstitute()).copySource();
    return ReflectiveCalls.construct(ReflectiveCalls.constructor(type, source), shell);
  }

  private static Map<Object, Object> enumMap(Class<?> type, Class<?> keyType) {
    return Contents.cast(
        ReflectiveCalls.construct(ReflectiveCalls.constructor(type, Class.class), keyType));
  }

  private static Map<Object, Object> accessOrdered(Class<?> type) {
    Constructor<?> constructor =
        ReflectiveCalls.constructor(type, int.class, float.class, boolean.class);
    return Contents.cast(ReflectiveCalls.construct(constructor, CAPACITY, LOAD_FACTOR, true));
  }
}
