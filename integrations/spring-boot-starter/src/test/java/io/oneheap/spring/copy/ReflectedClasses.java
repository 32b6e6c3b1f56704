package io.oneheap.spring.copy;

import io.oneheap.FrameworkHooks;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.springframework.beans.DirectFieldAccessor;

/** Stands in for the agent, in a JVM that opens {@code java.util}. */
record ReflectedClasses(Map<String, String> renames) implements FrameworkHooks.Classes {
  @Override
  public String storedName(String typeName) {
    return renames.getOrDefault(typeName, typeName);
  }

  @Override
  public List<String> namesNow(String storedName) {
    return renames.keySet().stream().filter(now -> renames.get(now).equals(storedName)).toList();
  }

  @Override
  public Map<String, String> storedNames(Class<?> type, Collection<String> members) {
    return members.stream()
        .collect(
            Collectors.toMap(
                name -> name, name -> renames.getOrDefault(type.getName() + "#" + name, name)));
  }

  @Override
  public Object wrappedBy(Object view) {
    String field = JdkShapes.isListOfArray(view.getClass()) ? "a" : view instanceof Map ? "m" : "c";
    return new DirectFieldAccessor(view).getPropertyValue(field);
  }

  @Override
  public boolean isShareable(Class<?> type) {
    return false; // Nothing is woven.
  }

  @Override
  public void requireSameOrigin(Class<?> type) {} // Only a heap knows earlier releases.

  @Override
  public void describe(Class<?> type, Map<String, Class<?>> fields) {} // There is no heap.

  @Override
  public void keepUnknown(Object instance, List<Object> namesAndValues) {}

  @Override
  public Class<?> substituteFor(Class<?> collection) {
    return collection;
  }

  @Override
  public boolean keepsAccessOrder(Map<?, ?> linkedHashMap) {
    return (boolean) new DirectFieldAccessor(linkedHashMap).getPropertyValue("accessOrder");
  }

  @Override
  public void requireLoaded(Object instance) {} // These tests have no entities.

  @Override
  public void requireNoChangeableConstant(Object instance) {} // Only the agent knows constants.

  @Override
  public Object initialValue(Class<?> type, Field field) {
    return Array.get(Array.newInstance(field.getType(), 1), 0);
  }
}
