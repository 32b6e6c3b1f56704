package io.oneheap.runtime.fields;

import static java.lang.invoke.MethodType.methodType;

import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.monitors.Monitors;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls when it makes a method handle. One that leads to the JDK or to native code
 * gets a guard on its arguments, which holds however it is adapted and called. Not for programs.
 */
public final class GuardedHandles {
  private static final MethodType ON_ARGUMENT = methodType(void.class, Object.class, String.class);
  private static final MethodHandle REFUSE = hook(ArrayCalls.class, "refuseIfShared", ON_ARGUMENT);
  private static final MethodHandle GIVE_TO_NATIVE = hook(NativeCalls.class, "give", ON_ARGUMENT);
  private static final MethodHandle REFUSE_SUBSTITUTE =
      hook(JdkMembers.class, "refuse", ON_ARGUMENT);
  private static final MethodHandle READ_SUBSTITUTE =
      hook(JdkMembers.class, "reading", ON_ARGUMENT.changeReturnType(boolean.class))
          .asType(ON_ARGUMENT);
  private static final MethodHandle INVOKING =
      hook(
          Invocations.class,
          "invoking",
          methodType(void.class, Executable.class, Object.class, Object[].class));
  private static final MethodHandle INVOKED =
      hook(Invocations.class, "invoked", methodType(Object.class, Object.class, Executable.class));

  /** What each guarded handle was made from. */
  private static final Map<Object, MethodHandle> ORIGINALS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private GuardedHandles() {}

  private static MethodHandle hook(Class<?> owner, String name, MethodType type) {
    try {
      return MethodHandles.lookup().findStatic(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(owner + " lacks " + name, e);
    }
  }

  /** Guards what a constant's descriptor has been resolved to, if that is a handle. */
  public static @Nullable Object resolved(@Nullable Object constant)
      throws ReflectiveOperationException {
    if (constant instanceof VarHandle variable && variable.coordinateTypes().size() == 1) {
      variable
          .describeConstable()
          .ifPresent(it -> Lookups.updating(variable.coordinateTypes().get(0), it.constantName()));
    }
    if (!(constant instanceof MethodHandle handle)) {
      return constant;
    }
    int kind =
        handle.describeConstable().orElse(null) instanceof DirectMethodHandleDesc direct
            ? direct.refKind()
            : 0;
    return switch (kind) {
      case MethodHandleInfo.REF_getField ->
          Lookups.getter(handle, MethodHandles.reflectAs(Field.class, handle));
      case MethodHandleInfo.REF_putField ->
          Lookups.setter(handle, MethodHandles.reflectAs(Field.class, handle));
      case MethodHandleInfo.REF_getStatic, MethodHandleInfo.REF_putStatic -> handle;
      default -> guardDirect(handle);
    };
  }

  /** Guards a direct handle to a method or a constructor. */
  public static MethodHandle guardDirect(MethodHandle direct) {
    MethodHandle guarded;
    try {
      guarded = guard(direct, MethodHandles.reflectAs(Executable.class, direct));
    } catch (IllegalArgumentException | LinkageError e) {
      // An invoker, an array's clone, or a method of a class whose dependency is absent.
      return guardArrays(direct);
    }
    return remember(guarded, direct);
  }

  private static MethodHandle guard(MethodHandle direct, Executable callee) {
    boolean isJdk = Invocations.isJdk(callee);
    if (!isJdk && !Modifier.isNative(callee.getModifiers())) {
      return direct;
    } else if (Invocations.reflects(callee)) {
      return guardReflection(direct, callee, null);
    }
    MethodHandle onMonitor = monitorHook(callee);
    if (onMonitor != null) {
      return onMonitor.asType(direct.type());
    }
    // The receiver, if there is one, comes before the parameters.
    int first = Math.max(0, direct.type().parameterCount() - callee.getParameterCount());
    MethodHandle guarded =
        first > 0 && JdkMembers.isInternal(callee)
            ? guardReceiver(direct, JdkMembers.onlyReads(callee))
            : direct;
    for (int i = 0; i < direct.type().parameterCount(); i++) {
      Class<?> type = direct.type().parameterType(i);
      if (!isJdk && !type.isPrimitive()) {
        guarded = guard(guarded, i, GIVE_TO_NATIVE, Invocations.nameOf(callee));
      } else if (type.isArray()
          || (type == Object.class && i >= first && Invocations.looksInside(callee))) {
        guarded = guard(guarded, i, REFUSE, Invocations.nameOf(callee) + " by a method handle");
      }
    }
    return guarded;
  }

  /** Returns what stands in for a method that uses a monitor, or null for any other. */
  private static @Nullable MethodHandle monitorHook(Executable callee) {
    String name = Invocations.monitorHookFor(callee);
    if (name == null) {
      return null;
    }
    MethodType type = methodType(((Method) callee).getReturnType(), callee.getParameterTypes());
    boolean isStatic = Modifier.isStatic(callee.getModifiers());
    return hook(Monitors.class, name, isStatic ? type : type.insertParameterTypes(0, Object.class));
  }

  /** Has a handle to the JDK's reflection make the checks of a call by reflection. */
  private static MethodHandle guardReflection(
      MethodHandle target, Executable callee, @Nullable Object boundReceiver) {
    MethodType type = target.type();
    MethodHandle check = INVOKING.bindTo(callee);
    if (type.parameterCount() == callee.getParameterCount()) {
      check = check.bindTo(boundReceiver);
    }
    check = check.asCollector(Object[].class, callee.getParameterCount());
    MethodHandle guarded =
        MethodHandles.foldArguments(target, check.asType(type.changeReturnType(void.class)));
    Class<?> result = type.returnType();
    if (!result.isPrimitive()) {
      guarded =
          MethodHandles.filterReturnValue(
              guarded,
              MethodHandles.insertArguments(INVOKED, 1, callee).asType(methodType(result, result)));
    }
    return guarded.withVarargs(target.isVarargsCollector());
  }

  /** Guards a handle from {@link Lookup#bind}, which does not tell what it calls. */
  public static MethodHandle bind(Lookup lookup, Object receiver, String name, MethodType type)
      throws ReflectiveOperationException {
    MethodHandle guarded = lookup.bind(receiver, name, type);
    for (Method callee : receiver.getClass().getMethods()) {
      if (callee.getName().equals(name)
          && List.of(callee.getParameterTypes()).equals(type.parameterList())) {
        MethodHandle onMonitor = monitorHook(callee);
        if (onMonitor != null) {
          return onMonitor.bindTo(receiver);
        }
        return Invocations.reflects(callee)
            ? guardReflection(guarded, callee, receiver)
            : guard(guarded, callee);
      }
    }
    return guarded;
  }

  /** Guards a handle that may use the elements of its first argument, if that is an array. */
  public static MethodHandle guardArrays(MethodHandle handle) {
    return handle.type().parameterCount() > 0 && handle.type().parameterType(0).isArray()
        ? remember(guard(handle, 0, REFUSE, "a method handle"), handle)
        : handle;
  }

  /** Guards a handle to a private member of the JDK's. There may be no such member. */
  public static @Nullable MethodHandle guardIfPresent(@Nullable MethodHandle handle) {
    return handle == null ? null : guardReceiver(handle, true);
  }

  static MethodHandle guardReceiver(MethodHandle handle, boolean onlyReads) {
    MethodHandle check = onlyReads ? READ_SUBSTITUTE : REFUSE_SUBSTITUTE;
    return remember(guard(handle, 0, check, "a method handle"), handle);
  }

  /** Stands in for {@link VarHandle#toMethodHandle}. */
  public static MethodHandle toMethodHandle(VarHandle variable, VarHandle.AccessMode mode) {
    MethodHandle handle = variable.toMethodHandle(mode);
    return variable.coordinateTypes().stream().anyMatch(JdkMembers::mayHaveSubstitute)
        ? guardReceiver(handle, false)
        : guardArrays(handle);
  }

  /** Takes the guard off a handle, or off those in an array, for a call that needs them direct. */
  public static @Nullable Object direct(@Nullable Object value) {
    if (value instanceof Object[] values) {
      @Nullable Object[] copy = values.clone();
      Arrays.setAll(copy, i -> values[i] instanceof MethodHandle ? direct(values[i]) : values[i]);
      return copy;
    }
    MethodHandle original = ORIGINALS.get(value);
    return original != null ? original : value;
  }

  private static MethodHandle guard(MethodHandle target, int at, MethodHandle hook, String callee) {
    MethodType type = methodType(void.class, target.type().parameterType(at));
    return MethodHandles.foldArguments(
            target, at, MethodHandles.insertArguments(hook, 1, callee).asType(type))
        .withVarargs(target.isVarargsCollector());
  }

  private static MethodHandle remember(MethodHandle guarded, MethodHandle direct) {
    if (guarded != direct) {
      ORIGINALS.put(guarded, direct);
    }
    return guarded;
  }
}
