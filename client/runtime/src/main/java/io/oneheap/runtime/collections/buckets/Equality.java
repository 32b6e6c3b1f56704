package io.oneheap.runtime.collections.buckets;

import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.jvm.OwnCode;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Currency;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/**
 * What a class's {@code equals} compares.
 *
 * @param accessors of a record whose {@code equals} the compiler wrote; otherwise null
 */
record Equality(boolean isIdentity, @Nullable List<Method> accessors) {
  private static final ClassValue<Equality> OF_CLASS =
      new ClassValue<>() {
        @Override
        protected Equality computeValue(Class<?> type) {
          if (type.isRecord() && hasGeneratedEquals(type)) {
            Method[] accessors =
                Arrays.stream(type.getRecordComponents())
                    .map(RecordComponent::getAccessor)
                    .toArray(Method[]::new);
            Method.setAccessible(accessors, true);
            return new Equality(false, List.of(accessors));
          }
          // A currency is a value, though it has no equals: there is only one of each.
          return new Equality(OwnCode.comparesByIdentity(type) && type != Currency.class, null);
        }
      };

  static Equality of(Class<?> type) {
    return OF_CLASS.get(type);
  }

  /** Returns a record's components, or null if they are not what makes two equal. */
  @Nullable Object @Nullable [] components(Object record) {
    if (accessors == null) {
      return null;
    }
    @Nullable Object[] components = new Object[accessors.size()];
    for (int i = 0; i < components.length; i++) {
      components[i] = ReflectiveCalls.invoke(record, accessors.get(i));
    }
    return components;
  }

  /** Reflection cannot tell, but only the compiler's method calls {@code ObjectMethods}. */
  private static boolean hasGeneratedEquals(Class<?> type) {
    return OwnCode.of(type)
        .methods()
        .filter(method -> method.name.equals("equals"))
        .flatMap(OwnCode::stepsOf)
        .anyMatch(
            step ->
                step instanceof InvokeDynamicInsnNode call
                    && call.bsm.getOwner().equals("java/lang/runtime/ObjectMethods"));
  }
}
