package io.oneheap.runtime.fields;

import io.oneheap.Heap;
import io.oneheap.node.api.Node;
import io.oneheap.node.object.Creation;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.sharing.Shared;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches unshared objects for one that has been shared, but that no batch has saved. */
final class UnsavedObjects {
  /** These lead to nearly everything. */
  private static final List<Class<?>> HUBS =
      List.of(Class.class, ClassLoader.class, Module.class, Thread.class, Heap.class, Node.class);

  private UnsavedObjects() {}

  /** Starts at a body's result, what it captures, and the statics of the class that has it. */
  static boolean areReachedFrom(@Nullable Object result, Object body) {
    List<@Nullable Object> left = new ArrayList<>();
    Collections.addAll(left, body, result);
    for (Field field : body.getClass().getNestHost().getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
        left.add(JdkInternals.peekStatic(field));
      }
    }
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!left.isEmpty()) {
      Object next = left.remove(left.size() - 1);
      if (next == null || Shared.isSlotValue(next) || !seen.add(next)) {
        continue;
      }
      Handle handle = next instanceof Handle bare ? bare : Shared.handleOf(next);
      if (handle != null && handle.creation == Creation.PRIVATE) {
        return true;
      } else if (handle == null && HUBS.stream().noneMatch(hub -> hub.isInstance(next))) {
        addParts(next, left);
      }
    }
    return false;
  }

  private static void addParts(Object object, List<@Nullable Object> parts) {
    if (object instanceof Object[] elements) {
      Collections.addAll(parts, elements);
    }
    for (Class<?> type = object.getClass(); type != null; type = type.getSuperclass()) {
      for (Field field : type.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers()) && !field.getType().isPrimitive()) {
          parts.add(JdkInternals.get(object, field));
        }
      }
    }
  }
}
