package io.oneheap.runtime.fields;

import static java.util.Objects.requireNonNull;

import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.TypeTableFormat.Field;
import io.oneheap.runtime.jvm.Installation;
import io.oneheap.runtime.sharing.DroppedFrames;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Woven;
import io.oneheap.runtime.types.JoinedHeap;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets one node use an unlisted transient field that the field's own class never uses. The first
 * node to give it data saves its claim in the object, and any other node's use then throws. So the
 * data stays on its node, and nobody reads a stale value. Not for programs.
 */
public final class FieldOwners {
  private static final Long THIS_NODE = UUID.randomUUID().getLeastSignificantBits();

  /** Each class's fields in the type table, as last read. A claim's slot is added when needed. */
  private static final ClassValue<AtomicReference<List<Field>>> STORED =
      new ClassValue<>() {
        @Override
        protected AtomicReference<List<Field>> computeValue(Class<?> type) {
          return new AtomicReference<>(List.of());
        }
      };

  /** The fields of a class and its superclasses that can have an owner. */
  private static final ClassValue<List<String>> NAMES =
      new ClassValue<>() {
        @Override
        protected List<String> computeValue(Class<?> type) {
          return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
              .flatMap(each -> declaredIn(each).stream())
              .toList();
        }
      };

  private FieldOwners() {}

  private static List<String> declaredIn(Class<?> type) {
    Woven woven = type.getAnnotation(Woven.class);
    return woven == null ? List.of() : List.of(woven.unusedFields());
  }

  static boolean covers(Class<?> declarer, String name) {
    return declaredIn(declarer).contains(name);
  }

  /** Precedes a use of a transient field, and throws if another node has claimed it. */
  public static void using(@Nullable Object instance, String name) {
    Handle handle = Shared.handleOf(instance);
    if (instance != null && handle != null && NAMES.get(instance.getClass()).contains(name)) {
      isClaimed(instance.getClass(), name, Shared.read(handle));
    }
  }

  /** Does {@link #using} for a clone, which reads every field of one version. */
  static void usingAll(Class<?> type, Slots version) {
    NAMES.get(type).forEach(name -> isClaimed(type, name, version));
  }

  /** Claims a shared object's field for this node. Returns false if it can have no owner. */
  static boolean claim(Object instance, Class<?> declarer, String name) {
    Handle handle = requireNonNull(Shared.handleOf(instance));
    return covers(declarer, name)
        && (isClaimed(instance.getClass(), name, Shared.read(handle))
            || DroppedFrames.watch(() -> saveClaim(instance.getClass(), name, handle)));
  }

  private static boolean saveClaim(Class<?> type, String name, Handle handle) {
    int slot =
        JoinedHeap.get().types().register(heapName(type), List.of(claimOn(name))).slots().get(0);
    try (Guard guard = Guard.take(handle, type.getName() + "." + name)) {
      if (!isClaimed(type, name, guard.version())) {
        guard.set(slot, THIS_NODE);
      }
    }
    return true;
  }

  /** Throws if the claim is another node's. */
  private static boolean isClaimed(Class<?> type, String name, Slots version) {
    List<Field> stored = requireNonNull(STORED.get(type).get());
    if (version.length() > stored.size()) {
      stored = JoinedHeap.get().types().watch(heapName(type)).fields();
      STORED.get(type).set(stored);
    }
    int slot = stored.indexOf(claimOn(name));
    Object owner = slot < 0 ? null : version.get(slot);
    if (owner != null && !owner.equals(THIS_NODE)) {
      throw LocalFields.refusal(
          type,
          name,
          "Another node has given data to the transient field %s, which this node cannot see.");
    }
    return owner != null;
  }

  private static Field claimOn(String name) {
    return new Field("[owner]" + name, "long");
  }

  private static String heapName(Class<?> type) {
    return Installation.get().soleHeapNameOf(type.getName());
  }
}
