package io.oneheap.runtime.sharing;

import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.node.object.Slots;
import io.oneheap.protocol.Body;
import io.oneheap.protocol.Composite;
import io.oneheap.protocol.Ref;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.KindWithFields;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.types.Kinds;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the classes that a value leads to. It looks into every unshared object. Shared ones may
 * lead to the whole heap, so it looks into only a few of each class, or a fixed number in all.
 */
public final class Reach {
  private static final int OBJECTS_OF_A_CLASS = 8;
  private static final int SLOTS_OF_A_COLLECTION = 64;
  private static final int PARTS_OF_A_WHOLE = 1 << 15;

  /** Hears of what the walk meets. */
  public interface Visitor {
    /** The walk has met an object of this kind. */
    default void object(Kind kind) {}

    /** It is about to look into this shared object. */
    default void opening(Kind kind, Handle shared) {}

    default void value(ValueKind kind, Object value) {}

    /** The walk leaves out a shared object, or the rest of a shared collection. */
    default void skipped() {}

    /** This node cannot read a part, or cannot store it. The walk goes on with the rest. */
    default void refused() {}
  }

  private final Visitor visitor;
  private final boolean isWhole;
  private final Deque<Object> next = new ArrayDeque<>();
  private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Map<Integer, Integer> openedByType = new HashMap<>();

  private Reach(Visitor visitor, boolean isWhole) {
    this.isWhole = isWhole;
    this.visitor = visitor;
  }

  /** None of the program's writes rests on the reads that this makes. */
  public static void walk(Object value, Visitor visitor) {
    new Reach(visitor, false).walkFrom(value);
  }

  /** The same, but it leaves out nothing unless the value has very many parts. */
  public static void walkWhole(Object value, Visitor visitor) {
    new Reach(visitor, true).walkFrom(value);
  }

  private void walkFrom(Object value) {
    add(value);
    if (!next.isEmpty()) {
      Places.unnoted(this::visitAll);
    }
  }

  private void add(@Nullable Object value) {
    if (value != null && !Shared.isSlotValue(value)) {
      Handle handle =
          value instanceof Ref ? Shared.node().walks.resolve(value) : Shared.handleOf(value);
      Object part = handle != null ? handle : value;
      if (seen.add(part)) {
        next.add(part);
      }
    }
  }

  private boolean visitAll() {
    while (!next.isEmpty()) {
      if (isWhole && seen.size() > PARTS_OF_A_WHOLE) {
        visitor.skipped();
        break;
      }
      try {
        visit(next.remove());
      } catch (UnshareableException e) {
        visitor.refused();
      }
    }
    return true;
  }

  private void visit(Object part) {
    if (part instanceof Handle handle) {
      visitShared(handle);
      return;
    }
    Object value = part instanceof Composite ? requireNonNull(Shared.load(part)) : part;
    Object verdict = Graph.kindOf(value);
    if (verdict instanceof Kind kind) {
      visitor.object(kind);
      Arrays.stream(kind.contents(value)).forEach(this::add);
    } else if (verdict instanceof ValueKind kind && !Graph.isConstant(kind)) {
      visitor.value(kind, value);
      Arrays.stream(kind.referents(value)).forEach(this::add);
    }
  }

  private void visitShared(Handle handle) {
    if (handle.type() == 0) {
      Shared.read(handle); // That tells its type. The inner parts of a collection may have none.
    }
    Kind kind = handle.type() > 0 ? Kinds.kindOf(handle.type()) : null;
    if (kind != null) {
      visitor.object(kind);
    }
    if (!isWhole && openedByType.merge(handle.type(), 1, Integer::sum) > OBJECTS_OF_A_CLASS) {
      visitor.skipped();
      return;
    } else if (kind != null) {
      visitor.opening(kind, handle);
    }
    if (isWhole && kind != null && kind.hasPendingEntries()) {
      addEntries(requireNonNull(Shared.load(handle)));
      return;
    }
    Slots version = Shared.read(handle);
    int slots =
        isWhole || kind instanceof KindWithFields
            ? version.length()
            : Math.min(version.length(), SLOTS_OF_A_COLLECTION);
    if (version.width() == Body.VALUES) {
      if (slots < version.length()) {
        visitor.skipped();
      }
      Shared.prefetch(version, 0, Math.min(slots, PARTS_OF_A_WHOLE));
      for (int slot = 0; slot < slots; slot++) {
        add(version.get(slot));
      }
    }
  }

  /** A concurrent map or key set does not refer to its entries. */
  private void addEntries(Object concurrent) {
    Collection<?> entries =
        concurrent instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) concurrent;
    int count = 0;
    for (Object each : entries) {
      if (++count > PARTS_OF_A_WHOLE) {
        visitor.skipped();
        return;
      } else if (concurrent instanceof Map && each instanceof Map.Entry<?, ?> entry) {
        add(entry.getKey());
        add(entry.getValue());
      } else {
        add(each);
      }
    }
  }
}
