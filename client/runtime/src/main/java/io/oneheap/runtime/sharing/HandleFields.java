package io.oneheap.runtime.sharing;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.spi.HandleHolder;
import io.oneheap.runtime.spi.Shareable;
import io.oneheap.runtime.spi.Woven;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds an object's handle without calling any of its methods. A mock would record the call, and
 * make a weak reference to itself as it does so.
 */
final class HandleFields {
  private static final ClassValue<Optional<VarHandle>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Optional<VarHandle> computeValue(Class<?> type) {
          try {
            VarHandle own = declaredIn(type);
            return own != null || type.getSuperclass() == null
                ? Optional.ofNullable(own)
                : get(type.getSuperclass());
          } catch (ReflectiveOperationException e) {
            throw new LinkageError(type + " is shareable, but has no handle", e);
          }
        }
      };

  private HandleFields() {}

  static @Nullable Handle handleOf(Object object) {
    if (!(object instanceof Shareable)) {
      return Shared.handleOf(object);
    }
    VarHandle field = FIELDS.get(object.getClass()).orElse(null);
    Object state = field == null ? null : (Object) field.getVolatile(object);
    if (state instanceof HandleHolder holder) {
      return holder.heldHandle();
    }
    return state instanceof Handle handle ? handle : null;
  }

  /** Replaces the state of a woven object, unless another thread has just done so. */
  static void replaceState(Object object, @Nullable Object expected, Object state) {
    FIELDS.get(object.getClass()).orElseThrow().compareAndSet(object, expected, state);
  }

  private static @Nullable VarHandle declaredIn(Class<?> type) throws ReflectiveOperationException {
    if (type.isAnnotationPresent(Woven.class)) {
      return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
          .findVarHandle(type, Woven.STATE_FIELD, Object.class);
    } else if (type.getName().startsWith("io.oneheap.runtime.")) {
      for (Field field : type.getDeclaredFields()) {
        if (field.getType() == Handle.class || field.getName().equals(HandleHolder.FIELD)) {
          return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
              .unreflectVarHandle(field);
        }
      }
    }
    return null;
  }
}
