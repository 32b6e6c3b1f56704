package io.oneheap.runtime.collections;

import io.oneheap.node.object.Handle;
import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.monitors.Monitors;
import io.oneheap.runtime.monitors.Unwinding;
import io.oneheap.runtime.sharing.BlockExposure;
import io.oneheap.runtime.spi.Shareable;
import java.io.Serializable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Synchronized} wrapper, or a view of one. It takes the wrapper's monitor as woven code
 * would, which the JDK's wrappers cannot, so once shared it excludes other nodes too.
 */
final class SynchronizedProxy implements InvocationHandler {
  /** The methods that run their last argument under the lock. */
  private static final Set<String> RUNS_FUNCTION =
      Set.of(
          "forEach",
          "removeIf",
          "replaceAll",
          "sort",
          "compute",
          "computeIfAbsent",
          "computeIfPresent",
          "merge");

  final Object target;
  private final Class<?> type;

  /** The wrapper that this is a view of, or null if this is the wrapper. */
  private final @Nullable Object owner;

  private volatile @Nullable Handle handle;

  private SynchronizedProxy(Class<?> type, Object target, @Nullable Object owner) {
    this.type = type;
    this.target = target;
    this.owner = owner;
  }

  static Object around(Class<?> type, Object target, @Nullable Object owner) {
    List<Class<?>> interfaces =
        new ArrayList<>(List.of(type, Serializable.class, EarlyProxy.Replaced.class));
    if (type == List.class && target instanceof RandomAccess) {
      interfaces.add(RandomAccess.class);
    }
    if (owner == null) {
      interfaces.add(Shareable.class);
    }
    return Proxy.newProxyInstance(
        Shell.class.getClassLoader(),
        interfaces.toArray(Class<?>[]::new),
        new SynchronizedProxy(type, target, owner));
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method call, @Nullable Object[] arguments) {
    if (call.getDeclaringClass() == Shareable.class) {
      if (call.getParameterCount() == 1) {
        handle = (Handle) arguments[0];
      }
      return handle;
    }
    String name = call.getName();
    if (name.equals("equals") && (type == Collection.class || arguments[0] == proxy)) {
      return arguments[0] == proxy;
    } else if (name.equals("hashCode") && type == Collection.class) {
      return System.identityHashCode(proxy);
    }
    Object wrapper = owner == null ? proxy : owner;
    Object monitor = Objects.requireNonNull(Monitors.monitorFor(wrapper));
    Object result;
    try {
      synchronized (monitor) {
        Monitors.entered(monitor);
        if (RUNS_FUNCTION.contains(name)) {
          BlockExposure.calling(arguments[arguments.length - 1]);
        }
        result = forward(wrapper, call, arguments);
      }
    } catch (Throwable thrown) {
      Unwinding.exitedBy(thrown, monitor);
      throw thrown;
    }
    Monitors.exited(monitor);
    return result;
  }

  private @Nullable Object forward(Object wrapper, Method call, @Nullable Object[] arguments) {
    if (call.getDeclaringClass() == EarlyProxy.Replaced.class) {
      Object copy = target instanceof Shell shell ? shell.writeReplace() : target;
      return Synchronized.nearestTo(type).jdk().apply(copy);
    }
    Object result = ReflectiveCalls.invoke(target, call, arguments);
    Class<?> declared = call.getReturnType();
    boolean view =
        Collection.class.isAssignableFrom(declared) || Map.class.isAssignableFrom(declared);
    return view
        ? around(typeOfView(declared, result), Objects.requireNonNull(result), wrapper)
        : result;
  }

  /** As in the JDK, a navigable wrapper's ranges are navigable even where the method says less. */
  private Class<?> typeOfView(Class<?> declared, @Nullable Object view) {
    if (type != NavigableMap.class && type != NavigableSet.class) {
      return declared;
    } else if (view instanceof NavigableMap) {
      return NavigableMap.class;
    }
    return view instanceof NavigableSet ? NavigableSet.class : declared;
  }
}
