package io.oneheap.runtime.fields;

import io.oneheap.UnshareableException;
import io.oneheap.runtime.arrays.ArrayCalls;
import io.oneheap.runtime.sharing.Identities;
import io.oneheap.runtime.sharing.MonitorLocks;
import io.oneheap.runtime.sharing.StandIns;
import io.oneheap.runtime.sharing.Unwoven;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls around a call by reflection. That may lead to the JDK, to native code, or
 * to more reflection, which then has no woven caller. Not for programs.
 */
public final class Invocations {
  /** The methods of {@link Field} that use its value. */
  public static final Pattern FIELD_ACCESS =
      Pattern.compile("[gs]et(Boolean|Byte|Char|Short|Int|Long|Float|Double)?");

  private static final Map<String, String> MONITOR_HOOKS =
      Map.of("wait", "await", "notify", "signal", "notifyAll", "signalAll");

  private Invocations() {}

  /** Precedes the call. Arguments that the JDK will reject are left to it. */
  public static void invoking(
      @Nullable Executable callee,
      @Nullable Object receiver,
      @Nullable Object @Nullable [] arguments) {
    if (callee == null) {
      return;
    }
    @Nullable Object[] given = arguments == null ? new Object[0] : arguments;
    if (given.length != callee.getParameterCount()) {
      return;
    } else if (isJdk(callee)) {
      if (JdkMembers.isInternal(callee) && JdkMembers.onlyReads(callee)) {
        JdkMembers.reading(receiver, "reflection");
      } else if (JdkMembers.isInternal(callee)) {
        JdkMembers.refuse(receiver, "reflection");
      }
      checkMonitor(callee, receiver, given);
      checkReflection(callee, receiver, given);
      checkArrays(callee, given);
    } else if (Modifier.isNative(callee.getModifiers())) {
      NativeCalls.give(Modifier.isStatic(callee.getModifiers()) ? null : receiver, nameOf(callee));
      for (Object argument : given) {
        NativeCalls.give(argument, nameOf(callee));
      }
    }
  }

  /** Follows the call, and guards a method handle that it has looked up, or filters a listing. */
  public static @Nullable Object invoked(@Nullable Object result, Executable callee) {
    if (callee.getDeclaringClass() == Class.class
        && result instanceof Object[] listed
        && Listings.METHODS.contains(callee.getName())) {
      return Listings.asWritten(listed, callee.getName());
    }
    return result instanceof MethodHandle handle && reflects(callee)
        ? GuardedHandles.guardDirect(handle)
        : result;
  }

  /** Tells whether a method is one of the JDK's that reach a member which their caller chooses. */
  static boolean reflects(Executable callee) {
    Class<?> declarer = callee.getDeclaringClass();
    String name = callee.getName();
    return (declarer == Method.class && name.equals("invoke"))
        || (declarer == Constructor.class && name.equals("newInstance"))
        || (declarer == Field.class && FIELD_ACCESS.matcher(name).matches())
        || (declarer == Lookup.class && (name.startsWith("find") || name.startsWith("unreflect")))
        || (name.equals("newUpdater") && isJdk(callee));
  }

  /** Returns the name in {@code Monitors} of a method that uses a monitor, or else null. */
  static @Nullable String monitorHookFor(Executable callee) {
    if (callee.getDeclaringClass() == Thread.class) {
      return callee.getName().equals("holdsLock") ? "holdsLock" : null;
    }
    return callee.getDeclaringClass() == Object.class ? MONITOR_HOOKS.get(callee.getName()) : null;
  }

  private static void checkMonitor(
      Executable callee, @Nullable Object receiver, @Nullable Object[] arguments) {
    if (monitorHookFor(callee) != null) {
      Object monitor = Modifier.isStatic(callee.getModifiers()) ? arguments[0] : receiver;
      String call = nameOf(callee) + " by reflection. Call it directly, or by a method handle";
      Unwoven.refuse(monitor, call);
      if (monitor != null
          && (StandIns.monitorOf(monitor) != monitor || MonitorLocks.of(monitor) != null)) {
        throw new UnshareableException(
            "Equal boxed numbers or times, and the copies of a stored value or a constant, share one monitor, which is out of reach of "
                + call
                + ".");
      }
    }
  }

  private static void checkReflection(
      Executable callee, @Nullable Object receiver, @Nullable Object[] arguments) {
    if (callee.getDeclaringClass().getName().endsWith(".Unsafe")
        && arguments.length > 1
        && arguments[1] instanceof Long offset) {
      Lookups.usingOffset(arguments[0], offset);
    } else if (!reflects(callee)) {
      return;
    } else if (receiver instanceof Method inner) {
      invoking(inner, arguments[0], arguments[1] instanceof Object[] array ? array : null);
    } else if (receiver instanceof Constructor<?> inner) {
      invoking(inner, null, arguments[0] instanceof Object[] array ? array : null);
    } else if (receiver instanceof Field) {
      Unwoven.refuse(
          arguments[0], nameOf(callee) + " by reflection. Call it directly, or use an accessor");
    } else if (arguments[0] instanceof Field field) {
      Lookups.reachDirectly(field);
    } else if (arguments[0] instanceof Class<?> owner) {
      for (Object argument : arguments) {
        if (argument instanceof String name && namesField(callee)) {
          Lookups.updating(owner, name);
        }
      }
    }
  }

  /** A field is looked up with its class, and a method with a method type. */
  private static boolean namesField(Executable lookup) {
    return lookup.getName().equals("newUpdater") || lookup.getParameterTypes()[2] == Class.class;
  }

  private static void checkArrays(Executable callee, @Nullable Object[] arguments) {
    for (int i = 0; i < arguments.length; i++) {
      if (Identities.findArray(arguments[i]) != null
          && (looksInside(callee) || callee.getParameterTypes()[i].isArray())) {
        ArrayCalls.refuseIfShared(arguments[i], nameOf(callee) + " by reflection");
      }
    }
  }

  static boolean isJdk(Executable callee) {
    Class<?> declarer = callee.getDeclaringClass();
    ClassLoader loader = declarer.getClassLoader();
    return declarer.getModule().isNamed()
        && (loader == null || loader == ClassLoader.getPlatformClassLoader());
  }

  /** Tells whether a JDK method may use the elements of an array that it takes as an object. */
  static boolean looksInside(Executable callee) {
    return Modifier.isNative(callee.getModifiers())
        || callee.getName().equals("deepEquals")
        || callee.getDeclaringClass().getName().endsWith(".Unsafe");
  }

  static String nameOf(Executable callee) {
    String name = callee instanceof Constructor ? "<init>" : callee.getName();
    return callee.getDeclaringClass().getName() + "." + name;
  }
}
