package io.oneheap.runtime.calls;

import static java.util.Objects.requireNonNull;

import io.oneheap.HeapUnavailableException;
import io.oneheap.node.section.ReadView;
import io.oneheap.node.section.Seal;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.sharing.PlainData;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a sealed rendering again if it has read more than one moment. Nobody can tell, since it has
 * changed nothing, and its output is all in a result that is dropped.
 */
final class RepeatedRenderings {
  private static final System.Logger LOG = System.getLogger("io.oneheap.renderings");

  /** Beside several locks whose exposed blocks never pause, no run might keep its moment. */
  private static final int MAX_FURTHER_SPLITS = 8;

  private RepeatedRenderings() {}

  /** Returns a later result, or the first if a repetition could be noticed. */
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
    Seal seal = view.seal;
    for (int splits = 0; !seal.isSplitByFault(); splits += seal.avoidableSplits()) {
      if (splits >= MAX_FURTHER_SPLITS) {
        return first;
      }
      // The last moment was taken under the lock that needed it, so that lock splits no more.
      seal.runAgain(view.isOpen());
      try {
        Object result = method.invokeWithArguments(arguments);
        if (!seal.isUnbroken() || seal.avoidableSplits() == 0) {
          return result;
        }
      } catch (HeapUnavailableException e) {
        if (seal.isUnbroken() && !view.isUnderLock()) {
          return first; // The failed run has left no trace, and has failed no section.
        }
        throw e;
      }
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
