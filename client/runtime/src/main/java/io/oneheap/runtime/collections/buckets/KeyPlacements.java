package io.oneheap.runtime.collections.buckets;

import io.oneheap.BatchRefusedException;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.types.JoinedHeap;
import io.oneheap.runtime.types.Kinds;
import io.oneheap.runtime.types.TypeTable;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Lists in the type table each way in which some version of the program has placed the keys of a
 * class. With two ways, a map that is right for this node now can get a foreign key at any time, as
 * in a rolling deploy.
 */
final class KeyPlacements {
  private static final ClassValue<TypeTable.Watch> WAYS =
      new ClassValue<>() {
        @Override
        protected TypeTable.Watch computeValue(Class<?> type) {
          String name = "keys of " + Kinds.heapNameOf(type);
          TypeTable types = JoinedHeap.get().types();
          types.register(name, List.of(new Field(wayOf(type), "placement")));
          return types.watch(name);
        }
      };

  private KeyPlacements() {}

  /** Adds this node's way for each class, and tells whether any has had another. */
  static boolean isAnyDisputed(List<Class<?>> classes) {
    boolean isDisputed = false;
    for (Class<?> type : classes) {
      try {
        isDisputed |= WAYS.get(type).fields().size() > 1;
      } catch (BatchRefusedException full) {
        isDisputed = true; // A full store takes no new way, but must still be read and emptied.
      }
    }
    return isDisputed;
  }

  private static String wayOf(Class<?> type) {
    Equality equality = Equality.of(type);
    if (equality.accessors() == null) {
      return equality.isIdentity() ? "identity" : "own equals";
    }
    List<String> names =
        Arrays.stream(type.getRecordComponents()).map(RecordComponent::getName).toList();
    Map<String, String> heapNames = Installation.get().renames().ofMembers(type, names);
    return "components " + names.stream().map(heapNames::get).toList();
  }
}
