package io.oneheap.runtime.fields;

import io.oneheap.Heap;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.JdkInternals;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.HeldValues;
import io.oneheap.runtime.sharing.Shared;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Searches unshared objects for one that has been shared, but that no batch has saved. */
final class UnsavedObjects {
  /** These lead to nearly everything. */
  private static final List<Class<?>> HUBS =
      List.of(Class.class, ClassLoader.class, Module.class, Thread.class, Heap.class);

  private UnsavedObjects() {}

  /**
   * Returns what is noted for one of the objects, if a body may have left it within the program's
   * reach: in its result, what it captures, a thread-local, or a static of the named packages.
   */
  static <T> @Nullable T findAny(Map<Handle, T> sought, @Nullable Object result, Object body) {
    List<@Nullable Object> left = new ArrayList<>();
    Installation installation = Installation.get();
    for (Class<?> type : installation.rewriter().loadedClasses()) {
      if (installation.packages().contain(type) || type == body.getClass().getNestHost()) {
        HeldValues.staticFields(type).forEach(field -> left.add(JdkInternals.peekStatic(field)));
      }
    }
    for (String locals : List.of("threadLocals", "inheritableThreadLocals")) {
      left.add(JdkInternals.get(Thread.currentThread(), PrivateFields.field(Thread.class, locals)));
    }
    Collections.addAll(left, body, result);
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!left.isEmpty()) {
      Object next = left.remove(left.size() - 1);
      if (next == null || Shared.isSlotValue(next) || !seen.add(next)) {
        continue;
      }
      Handle handle = next instanceof Handle bare ? bare : Shared.handleOf(next);
      if (handle != null && sought.containsKey(handle)) {
        return sought.get(handle);
      } else if (handle == null && !isHub(next)) {
        addParts(next, left);
      }
    }
    return null;
  }

  /** The node's own records of a thread lead to all that it has touched. */
  private static boolean isHub(Object object) {
    return object.getClass().getName().startsWith("io.oneheap.node.")
        || HUBS.stream().anyMatch(hub -> hub.isInstance(object));
  }

  private static void addParts(Object object, List<@Nullable Object> parts) {
    if (object instanceof Object[] elements) {
      Collections.addAll(parts, elements);
    }
    for (Field field : HeldValues.referenceFieldsOf(object)) {
      // A reference's other fields are the collector's lists.
      if (field.getDeclaringClass() != Reference.class || field.getName().equals("referent")) {
        parts.add(JdkInternals.get(object, field));
      }
    }
  }
}
