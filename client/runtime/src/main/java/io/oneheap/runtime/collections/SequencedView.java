package io.oneheap.runtime.collections;

import io.oneheap.runtime.collections.contents.Backing;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.contents.ReflectiveCalls;
import io.oneheap.runtime.collections.contents.Shell;
import io.oneheap.runtime.collections.early.Early;
import io.oneheap.runtime.collections.maps.LinkedMap;
import io.oneheap.runtime.collections.maps.LinkedSet;
import io.oneheap.runtime.collections.maps.MapViews;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Collection;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A linked map or one of its collections, in either direction, behind one of the interfaces that
 * Java 21 added. Code for Java 17 cannot name those, so this is a proxy.
 *
 * @param part gives the map itself, or that collection of it
 */
record SequencedView(LinkedMap<?, ?> map, Function<LinkedMap<?, ?>, Object> part)
    implements InvocationHandler {
  private static final String PREFIX = "java.util.Sequenced";

  /** Puts the proxy in this package, where the agent lets its exceptions through. */
  interface Own {}

  static boolean isSequenced(Class<?> type) {
    return type.getName().startsWith(PREFIX);
  }

  /** Runs a shell's method that returns such a view. Generated code calls this. */
  static Object of(Object backing, String method) {
    SequencedView whole =
        backing instanceof LinkedSet<?> set
            ? new SequencedView(set.linked, linked -> new LinkedSet<>(Contents.cast(linked)))
            : new SequencedView((LinkedMap<?, ?>) backing, linked -> linked);
    return whole.view(method);
  }

  private Object view(String method) {
    SequencedView view =
        switch (method) {
          case "reversed" -> new SequencedView(map.turned(), part);
          case "sequencedKeySet" -> new SequencedView(map, Map::keySet);
          case "sequencedValues" -> new SequencedView(map, Map::values);
          case "sequencedEntrySet" -> new SequencedView(map, Map::entrySet);
          default -> throw Early.notOnceShared(method);
        };
    Object target = view.part.apply(map);
    String shape = target instanceof Map ? "Map" : target instanceof Set ? "Set" : "Collection";
    Class<?>[] interfaces = {Class.forName(Map.class.getModule(), PREFIX + shape), Own.class};
    return Proxy.newProxyInstance(Shell.class.getClassLoader(), interfaces, view);
  }

  @Override
  public @Nullable Object invoke(Object proxy, Method call, @Nullable Object[] arguments)
      throws NoSuchMethodException {
    Object target = part.apply(map);
    String name = call.getName();
    if (target instanceof MapViews.Values && name.equals("equals")) {
      return proxy == arguments[0];
    } else if (target instanceof MapViews.Values && name.equals("hashCode")) {
      return System.identityHashCode(proxy);
    } else if (!isSequenced(call.getDeclaringClass())) {
      return ReflectiveCalls.invoke(target, call, arguments);
    } else if (isSequenced(call.getReturnType())) {
      return view(name);
    } else if (target instanceof Backing) {
      return ReflectiveCalls.invoke(
          target, target.getClass().getMethod(name, call.getParameterTypes()), arguments);
    } else if (name.startsWith("add")) {
      throw new UnsupportedOperationException();
    }
    Object fromThatEnd = name.endsWith("First") ? target : part.apply(map.turned());
    Iterator<?> elements = ((Collection<?>) fromThatEnd).iterator();
    Object element = elements.next();
    if (name.startsWith("remove")) {
      elements.remove();
    }
    return element;
  }
}
