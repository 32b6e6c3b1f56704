package io.oneheap.runtime.boot;

import io.oneheap.FrameworkHooks;
import io.oneheap.runtime.collections.Substitute;
import io.oneheap.runtime.fields.AddedFields;
import io.oneheap.runtime.fields.CopiedFields;
import io.oneheap.runtime.fields.LazyEntities;
import io.oneheap.runtime.fields.LocalClasses;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.jvm.Renames;
import io.oneheap.runtime.sharing.StaticConstants;
import io.oneheap.runtime.types.Kinds;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells the store of web sessions of renames, and of what the JDK's collections hide. */
final class KnownClasses implements FrameworkHooks.Classes {
  private static final VarHandle ACCESS_ORDER =
      PrivateFields.find(LinkedHashMap.class, "accessOrder");
  private static final VarHandle WRAPPED_COLLECTION =
      PrivateFields.find(Collections.unmodifiableCollection(List.of()).getClass(), "c");
  private static final Class<?> LIST_OF_ARRAY = Arrays.asList().getClass();
  private static final VarHandle WRAPPED_ARRAY = PrivateFields.find(LIST_OF_ARRAY, "a");
  private static final VarHandle WRAPPED_MAP =
      PrivateFields.find(Collections.unmodifiableMap(Map.of()).getClass(), "m");
  private static final Class<?> LOCKED_COLLECTION =
      Collections.synchronizedCollection(List.of()).getClass();
  private static final Class<?> LOCKED_MAP = Collections.synchronizedMap(Map.of()).getClass();
  private static final VarHandle IN_LOCKED_COLLECTION = PrivateFields.find(LOCKED_COLLECTION, "c");
  private static final VarHandle IN_LOCKED_MAP = PrivateFields.find(LOCKED_MAP, "m");

  private final Renames renames = Installation.get().renames();

  @Override
  public String storedName(String typeName) {
    return renames.ofType(typeName);
  }

  @Override
  public List<String> namesNow(String storedName) {
    return renames.typesCalled(storedName);
  }

  @Override
  public Map<String, String> storedNames(Class<?> type, Collection<String> members) {
    return renames.ofMembers(type, members);
  }

  @Override
  public Object wrappedBy(Object view) {
    if (LIST_OF_ARRAY.isInstance(view)) {
      return WRAPPED_ARRAY.get(view);
    } else if (LOCKED_COLLECTION.isInstance(view)) {
      return IN_LOCKED_COLLECTION.get(view);
    } else if (LOCKED_MAP.isInstance(view)) {
      return IN_LOCKED_MAP.get(view);
    }
    return (view instanceof Map ? WRAPPED_MAP : WRAPPED_COLLECTION).get(view);
  }

  @Override
  public boolean isShareable(Class<?> type) {
    return !(Kinds.of(type) instanceof Kinds.Refusal);
  }

  @Override
  public void requireSameOrigin(Class<?> type) {
    LocalClasses.requireSameOrigin(type, storedName(type.getTypeName()), renames);
  }

  @Override
  public @Nullable Object initialValue(Class<?> type, Field field) {
    return AddedFields.valueInCopy(type, field);
  }

  @Override
  public void describe(Class<?> type, Map<String, Class<?>> fields) {
    CopiedFields.describe(type, fields);
  }

  @Override
  public void keepUnknown(Object instance, List<@Nullable Object> namesAndValues) {
    CopiedFields.keep(instance, namesAndValues);
  }

  @Override
  public Class<?> substituteFor(Class<?> collection) {
    return Substitute.shellTypeOf(collection);
  }

  @Override
  public boolean keepsAccessOrder(Map<?, ?> linkedHashMap) {
    return (boolean) ACCESS_ORDER.get(linkedHashMap);
  }

  @Override
  public void requireLoaded(Object instance) {
    LazyEntities.requireLoaded(instance);
  }

  @Override
  public void requireNoChangeableConstant(Object instance) {
    StaticConstants.requireStorable(instance);
  }
}
