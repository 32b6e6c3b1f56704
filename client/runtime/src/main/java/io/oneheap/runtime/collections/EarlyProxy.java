package io.oneheap.runtime.collections;

import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.early.Early;
import io.oneheap.runtime.collections.early.EarlyEntries;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.RandomAccess;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards a sorted or sequenced view of a plain collection, or a copy-on-write list's sublist,
 * whatever interface the running JDK gives it. Once the collection is shared, it asks for the same
 * view again and forwards to that.
 */
final class EarlyProxy implements InvocationHandler {
  /** Makes serialization ask the proxy what to write. */
  interface Replaced {
    Object writeReplace();
  }

  /** Looking up a proxy's class costs several times more than making one. */
  private static final ClassValue<Constructor<?>> PROXIES =
      new ClassValue<>() {
        @Override
        protected Constructor<?> computeValue(Class<?> type) {
          Class<?>[] interfaces =
              type == List.class
                  ? new Class<?>[] {type, Replaced.class, RandomAccess.class}
                  : new Class<?>[] {type, Replaced.class};
          ClassLoader loader = Replaced.class.getClassLoader();
          Object sample = Proxy.newProxyInstance(loader, interfaces, (proxy, call, given) -> null);
          Constructor<?> constructor = sample.getClass().getConstructors()[0];
          constructor.setAccessible(true); // The class is private to this package, like Replaced.
          return constructor;
        }
      };

  private final Object plain;
  private final Shell shell;
  private final Supplier<?> again;
  private final boolean ofEntries;

  private EarlyProxy(Object plain, Shell shell, Supplier<?> again, boolean ofEntries) {
    this.plain = plain;
    this.shell = shell;
    this.again = again;
    this.ofEntries = ofEntries;
  }

  /** Guards what {@code shell} returned from {@code call}. Generated code calls this. */
  static Object guard(Object plain, Shell shell, Method call, @Nullable Object[] arguments) {
    if (Proxy.isProxyClass(plain.getClass())) {
      return plain; // The JDK's method got it from another of the shell's.
    }
    Object view = plain;
    if (shell instanceof NavigableMap<?, ?> map && plain instanceof NavigableSet) {
      // This set would ask the shell for ranges, and cast the proxies. A range's keys do not.
      EarlyProxy reversed = (EarlyProxy) Proxy.getInvocationHandler(map.descendingMap());
      view = ((NavigableMap<?, ?>) reversed.plain).descendingMap().navigableKeySet();
    }
    return guard(view, shell, call, () -> ReflectiveCalls.invoke(shell, call, arguments), false);
  }

  private static Object guard(
      Object plain, Shell shell, Method call, Supplier<?> again, boolean ofEntries) {
    boolean entries = ofEntries || call.getName().endsWith("ntrySet");
    Class<?> type = call.getReturnType();
    if (plain instanceof NavigableMap) {
      type =
          plain instanceof ConcurrentNavigableMap
              ? ConcurrentNavigableMap.class
              : NavigableMap.class;
    } else if (plain instanceof NavigableSet) {
      type = NavigableSet.class;
    }
    // A sublist is a pair of positions in the old state.
    Supplier<?> onceShared = call.getName().equals("subList") ? EarlyProxy::outdated : again;
    return ReflectiveCalls.construct(
        PROXIES.get(type), new EarlyProxy(plain, shell, onceShared, entries));
  }

  private static Object outdated() {
    throw Early.outdated();
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method call, @Nullable Object[] arguments)
      throws Throwable {
    if (call.getDeclaringClass() == Replaced.class) {
      return serialForm(proxy);
    } else if (call.getName().equals("equals") && arguments[0] == proxy) {
      return true;
    } else if (shell.oneheapBacking() != null) {
      return ReflectiveCalls.invoke(again.get(), call, arguments);
    } else if (call.getName().equals("stream") || call.getName().equals("parallelStream")) {
      return InvocationHandler.invokeDefault(proxy, call, arguments);
    } else if (ofEntries && call.getDeclaringClass().isAssignableFrom(Set.class)) {
      return ReflectiveCalls.invoke(
          new EarlyEntries<>(Contents.cast(plain), shell, again), call, arguments);
    }
    Object result = ReflectiveCalls.invoke(plain, call, arguments);
    Class<?> type = call.getReturnType();
    Early.fence(null);
    if (shell.oneheapBacking() != null) {
      throw Early.sharedDuring(call.getDeclaringClass().getSimpleName() + "." + call.getName());
    } else if (result == null) {
      return null;
    } else if (type == Iterator.class) {
      return Early.iterator((Iterator<?>) result, shell);
    } else if (type == Spliterator.class) {
      return Early.spliterator((Spliterator<?>) result, shell);
    } else if (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type)) {
      return guard(
          result,
          shell,
          call,
          () -> ReflectiveCalls.invoke(again.get(), call, arguments),
          ofEntries);
    }
    return ofEntries ? new EarlyEntries.Entry<>((Map.Entry<?, ?>) result, shell) : result;
  }

  private Object serialForm(Object proxy) {
    if (proxy instanceof NavigableMap<?, ?> map) {
      return map instanceof ConcurrentNavigableMap
          ? new ConcurrentSkipListMap<>(map)
          : new TreeMap<>(map);
    }
    return proxy instanceof NavigableSet<?> set ? new TreeSet<>(set) : plain;
  }
}
