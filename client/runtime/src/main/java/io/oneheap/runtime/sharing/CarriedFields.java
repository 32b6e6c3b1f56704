package io.oneheap.runtime.sharing;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Slots;
import io.oneheap.runtime.jvm.WeakIdentityMap;
import io.oneheap.runtime.sharing.Graph.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Graph} that also has the fields which objects of a session's copy have from other
 * releases. Their values follow the roots that were asked for. Not for programs.
 */
public final class CarriedFields {
  private static final WeakIdentityMap<Supplier<List<Unknown>>> KEPT =
      new WeakIdentityMap<>(gone -> {});

  private final int rootCount;
  private Map<Object, Carried> byInstance = Map.of();
  private Graph graph;
  private @Nullable Object[] encoded = {};

  /** A field that this node's class lacks. */
  public record Unknown(
      String name, @Nullable Object value, int slot, @Nullable Object slotValueOfNull) {}

  private record Carried(List<Unknown> fields, int firstRoot) {}

  @SuppressWarnings("IdentityHashMapUsage") // Most stores need no map.
  CarriedFields(@Nullable Object[] roots, String where) {
    rootCount = roots.length;
    graph = new Graph(roots, where);
    if (!KEPT.isEmpty()) {
      byInstance = new IdentityHashMap<>(0);
      List<@Nullable Object> all = new ArrayList<>(Arrays.asList(roots));
      while (addValuesTo(all)) {
        graph = new Graph(all.toArray(), where);
      }
    }
  }

  /** Asks {@code fields} if the object is shared. That must not refer to the object. */
  public static void keep(Object instance, Supplier<List<Unknown>> fields) {
    KEPT.put(instance, fields);
  }

  private boolean addValuesTo(List<@Nullable Object> roots) {
    int before = roots.size();
    for (Member member : graph.members()) {
      Supplier<List<Unknown>> kept = KEPT.get(member.instance);
      if (kept == null || byInstance.containsKey(member.instance)) {
        continue;
      }
      List<Unknown> fields = kept.get();
      byInstance.put(member.instance, new Carried(fields, roots.size()));
      for (Unknown field : fields) {
        requireShareable(member.instance, field);
        roots.add(field.value());
      }
    }
    return roots.size() > before;
  }

  private static void requireShareable(Object owner, Unknown field) {
    try {
      new Graph(new @Nullable Object[] {field.value()}, field.name());
    } catch (UnshareableException e) {
      throw new UnshareableException(
          ("This %s, from a copied session attribute, has another release's field %s, which sharing"
                  + " would lose. Share a new object in its place. %s")
              .formatted(owner.getClass().getTypeName(), field.name(), e.getMessage()));
    }
  }

  Graph graph() {
    return graph;
  }

  /** Does {@link Graph#encodeRoots}, for those that were asked for. */
  @Nullable Object[] encodeRoots() {
    encoded = graph.encodeRoots();
    return byInstance.isEmpty() ? encoded : Arrays.copyOf(encoded, rootCount);
  }

  /** Fills the slots that a member's class lacks. It follows {@link #encodeRoots}. */
  Slots addTo(Slots image, Object instance) {
    Carried carried = byInstance.isEmpty() ? null : byInstance.get(instance);
    Slots whole = image;
    for (int i = 0; carried != null && i < carried.fields.size(); i++) {
      Unknown field = carried.fields.get(i);
      Object value = encoded[carried.firstRoot + i];
      whole = whole.with(field.slot(), value != null ? value : field.slotValueOfNull());
    }
    return whole;
  }
}
