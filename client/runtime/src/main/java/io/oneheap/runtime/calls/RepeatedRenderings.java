package io.oneheap.runtime.calls;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.section.ReadView;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.PlainData;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Starts a sealed rendering again after a fault has cost it its moment. Nobody can tell, since it
 * has changed nothing, and its output is all in a result that is dropped.
 */
final class RepeatedRenderings {
  private static final System.Logger LOG = System.getLogger("io.oneheap.renderings");

  private RepeatedRenderings() {}

  /** Returns the second result, or the first if a repetition could be noticed. */
  static @Nullable Object repeat(ReadView view, @Nullable Object[] call, @Nullable Object first)
      throws Throwable {
    List<@Nullable Object> arguments = Arrays.asList(call).subList(1, call.length);
    Object top = arguments.get(arguments.size() == 1 ? 0 : 1);
    if (top == null || !view.hasLocksOfRenderingsCaller() || !PlainData.mayBeRenderedTwice(top)) {
      return first;
    }
    MethodHandle method;
    try {
      method = find((String) requireNonNull(call[0]), requireNonNull(arguments.get(0)));
    } catch (IllegalAccessException inClosedModule) {
      return first;
    }
    view.dropRendering();
    LOG.log(System.Logger.Level.DEBUG, "A rendering starts again, since a fault ended its moment");
    return method.invokeWithArguments(arguments);
  }

  /** Finds just the method that ran, and no override that may have called it. */
  private static MethodHandle find(String signature, Object receiver)
      throws IllegalAccessException, NoSuchMethodException {
    String[] words = signature.split(" ", -1);
    Class<?> owner = receiver instanceof Object[] ? Arrays.class : receiver.getClass();
    while (!owner.getName().equals(words[0])) {
      owner = owner.getSuperclass();
    }
    MethodType type = MethodType.fromMethodDescriptorString(words[2], owner.getClassLoader());
    return owner == Arrays.class
        ? MethodHandles.lookup().findStatic(owner, words[1], type)
        : PrivateFields.lookupIn(owner).findSpecial(owner, words[1], type, owner);
  }
}
