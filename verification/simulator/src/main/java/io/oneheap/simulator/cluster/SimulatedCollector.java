package io.oneheap.simulator.cluster;

import io.oneheap.node.engine.cache.LocalCollector;
import io.oneheap.node.engine.cache.WeakHandle;
import io.oneheap.node.object.Handle;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ids;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the collector of a node's JVM, so that the real one decides nothing. It keeps every
 * watched handle alive until a walk over the node's objects finds that nothing else does.
 */
public final class SimulatedCollector implements LocalCollector {
  /** An object of a program's, through which it holds objects of the node's. */
  public interface Holder {}

  private record Watched(Handle handle, WeakHandle reference) {}

  /** The walk stays within the node's own classes, and each {@link Holder}. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          boolean ours =
              Holder.class.isAssignableFrom(type)
                  || Census.moduleOf(type).equals(Census.moduleOf(Handle.class));
          return ours ? Census.referenceFields(type) : List.of();
        }
      };

  private final List<Watched> watched = new ArrayList<>();
  private final IdentityHashMap<@Nullable Handle[], WeakReference<?>> groups =
      new IdentityHashMap<>();
  private final List<Object> roots = new ArrayList<>();
  private boolean hasRun;

  /** Takes an object of the node's, or a collection of them, that the program holds for good. */
  public void addRoot(Object root) {
    roots.add(root);
  }

  @Override
  public WeakHandle watch(Handle handle, ReferenceQueue<Handle> queue) {
    WeakHandle reference = new WeakHandle(handle, queue);
    watched.add(new Watched(handle, reference));
    return reference;
  }

  @Override
  public WeakReference<@Nullable Handle[]> watchGroup(@Nullable Handle[] members) {
    WeakReference<@Nullable Handle[]> reference = new WeakReference<>(members);
    groups.put(members, reference);
    return reference;
  }

  @Override
  public boolean hasRun() {
    boolean answer = hasRun;
    hasRun = false;
    return answer;
  }

  /** Only gardeners declare what they hold, and only they use mortal ids. */
  @Override
  public void suggestRun(long gainBytes) {
    if (watched.stream()
        .noneMatch(each -> Ids.isMortal(each.handle.id()) && !each.handle.isCached())) {
      return;
    }
    Set<Object> reached = reach();
    hasRun = true;
    groups.forEach(
        (members, reference) -> {
          if (!reached.contains(members)
              && Arrays.stream(members).allMatch(one -> one == null || Ids.isMortal(one.id()))) {
            reference.clear();
          }
        });
    watched.removeIf(
        each ->
            Ids.isMortal(each.handle.id())
                && !reached.contains(each.handle)
                && each.reference.enqueue());
  }

  private Set<Object> reach() {
    Set<Object> reached = Collections.newSetFromMap(new IdentityHashMap<>(1 << 10));
    for (ArrayDeque<Object> open = new ArrayDeque<>(roots); !open.isEmpty(); ) {
      Object next = open.remove();
      if (reached.add(next)) {
        for (Object part : partsOf(next)) {
          if (part != null && !(part instanceof Number || part instanceof String)) {
            open.add(part);
          }
        }
      }
    }
    return reached;
  }

  private static Collection<? extends @Nullable Object> partsOf(Object object) {
    if (object instanceof Collection<?> items) {
      return items;
    } else if (object instanceof Map<?, ?> map) {
      return List.of(map.keySet(), map.values());
    } else if (object instanceof Object[] array) {
      return Arrays.asList(array);
    } else if (object instanceof Composite composite) {
      return composite.parts();
    }
    List<@Nullable Object> parts = new ArrayList<>();
    for (Field field : FIELDS.get(object.getClass())) {
      parts.add(Census.valueOf(field, object));
    }
    return parts;
  }
}
