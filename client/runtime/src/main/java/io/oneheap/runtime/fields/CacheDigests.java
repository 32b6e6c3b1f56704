package io.oneheap.runtime.fields;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.StableHash;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Has nodes agree on a cached number or text. The first to fill it saves a digest in its object.
 */
final class CacheDigests {
  private CacheDigests() {}

  static void requireAgreed(
      Object instance, @Nullable Object value, Class<?> declarer, String name) {
    if (!Shared.isSlotValue(value) || Shared.isDefault(value)) {
      return;
    }
    Handle handle = requireNonNull(Shared.handleOf(instance));
    String type = Installation.get().soleHeapNameOf(instance.getClass().getName());
    List<Field> wanted = List.of(new Field("[digest]" + name, "long"));
    int slot = JoinedHeap.get().types().register(type, wanted).slots().get(0);
    Object own = StableHash.ofText(String.valueOf(value));
    Object saved = Shared.read(handle).get(slot);
    if (saved == null) {
      LateObjects.Place place = new LateObjects.Place(handle, slot, name);
      saved = LateObjects.offer(Map.of(place, own)).get(place);
    }
    if (!own.equals(saved)) {
      throw LocalFields.refusal(
          declarer, name, "Another node has worked out another value for the transient field %s.");
    }
  }
}
