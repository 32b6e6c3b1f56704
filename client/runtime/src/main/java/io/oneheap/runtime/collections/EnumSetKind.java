package io.oneheap.runtime.collections;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.collections.contents.Contents;
import io.oneheap.runtime.collections.early.Early;
import io.oneheap.runtime.collections.maps.EnumSlotMap;
import io.oneheap.runtime.collections.maps.SharedSet;
import io.oneheap.runtime.jvm.PrivateFields;
import io.oneheap.runtime.spi.ExecutorThread;
import io.oneheap.runtime.spi.Kind;
import java.lang.invoke.VarHandle;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An {@link EnumSet}, which cannot be extended. It is found by identity, and the agent has the
 * JDK's own class forward to the keys of an {@link EnumSlotMap}. Its real fields stay as they were.
 */
final class EnumSetKind implements Kind {
  static final EnumSetKind INSTANCE = new EnumSetKind();

  private static final ClassValue<List<VarHandle>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<VarHandle> computeValue(Class<?> type) {
          return List.of(
              PrivateFields.find(EnumSet.class, "elementType"),
              PrivateFields.find(type, "elements"));
        }
      };

  private EnumSetKind() {}

  static <E extends Enum<E>> SharedSet<E> back(Handle handle) {
    return new SharedSet<>(new EnumSlotMap<E, Boolean>(new Contents(handle, INSTANCE.name())));
  }

  static <E extends Enum<E>> EnumSet<E> copyOf(Handle handle) {
    SharedSet<E> shared = back(handle);
    EnumSet<E> copy = EnumSet.noneOf(EnumSlotMap.<E>keyType(shared.contents().read()));
    copy.addAll(shared);
    return copy;
  }

  @Override
  public String name() {
    return EnumSet.class.getName();
  }

  @Override
  public @Nullable Object[] contents(Object instance) {
    JdkCollectionHooks.watch(EnumSet.class);
    Early.announce();
    @Nullable Object[] fields = PrivateFields.read(FIELDS.get(instance.getClass()), instance);
    Class<?> type = Contents.cast(fields[0]);
    long[] words = fields[1] instanceof Long word ? new long[] {word} : Contents.cast(fields[1]);
    Object[] constants = type.getEnumConstants();
    List<Object> elements = BitSet.valueOf(words).stream().mapToObj(bit -> constants[bit]).toList();
    return EnumSlotMap.values(type, SharedSet.pairs(elements));
  }

  @Override
  public void shared(Object instance, Handle handle, @Nullable Object[] values) {
    Early.requireUnchanged(name(), contents(instance), values);
  }

  @Override
  @SuppressWarnings({"unchecked", "rawtypes"})
  public Object newShell(Slots version) {
    JdkCollectionHooks.watch(EnumSet.class);
    ExecutorThread.using(EnumSlotMap.keyType(version));
    return EnumSet.noneOf((Class) EnumSlotMap.keyType(version));
  }
}
