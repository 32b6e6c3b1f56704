package io.oneheap.runtime.cache;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.oneheap.UnshareableException;
import io.oneheap.node.object.Handle;
import io.oneheap.runtime.fields.DroppedFields;
import io.oneheap.runtime.fields.Layout;
import io.oneheap.runtime.sharing.DoubtedResults;
import io.oneheap.runtime.sharing.Reach;
import io.oneheap.runtime.sharing.Shared;
import io.oneheap.runtime.spi.Kind;
import io.oneheap.runtime.spi.ValueKind;
import io.oneheap.runtime.stored.Cached;
import io.oneheap.runtime.types.EnumKind;
import io.oneheap.runtime.types.Kinds;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Tells whether a cached result was made with this node's version of its classes. Thread-safe.
 *
 * <p>A <i>shape</i> lists the program's classes and enum constants that a result leads to, as its
 * writer had them. It goes by the heap's numbers for types and fields, so a listed rename changes
 * nothing. Each has a line: {@code o12:0.1} is a class with two fields, and {@code v7:GOLD} a
 * constant.
 */
final class Shapes {
  /** Results differ in their sets of constants, so there can be any number of shapes. */
  private static final int MOST_KEPT = 4096;

  private static final Set<String> OWN = ConcurrentHashMap.newKeySet();

  /** For each line of this node's shapes, all the lines that have been in a shape with it. */
  private static final Map<String, Set<String>> COMPANIONS = new ConcurrentHashMap<>();

  /** The entries with no shape in which this node has found nothing missing. */
  private static final Set<Handle> WHOLE =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  /** Gathers the lines of a shape. */
  private static class Listing implements Reach.Visitor {
    private final Set<Kind> kinds = new HashSet<>();
    final Set<String> parts = new TreeSet<>();
    boolean hasSkipped;

    @Override
    public void skipped() {
      hasSkipped = true;
    }

    @Override
    public void object(Kind kind) {
      if (kinds.add(kind) && isProgramsOwn(kind.name())) {
        parts.add("o" + Kinds.typeOf(kind) + ":" + fieldsOf(kind));
      }
    }

    @Override
    public void value(ValueKind kind, Object value) {
      if (isProgramsOwn(kind.name())) {
        String constant =
            kind instanceof EnumKind constants ? constants.heapNameOf((Enum<?>) value) : "";
        parts.add("v" + Kinds.typeOf(kind.forInstance(value)) + ":" + constant);
      }
    }
  }

  /** Also looks for a part that lacks one of this node's fields, or that it cannot read. */
  private static final class Inspection extends Listing {
    boolean lacksAny;

    @Override
    public void opening(Kind kind, Handle shared) {
      if (kind instanceof Layout layout && isProgramsOwn(kind.name())) {
        Object instance = requireNonNull(Shared.load(shared));
        lacksAny |=
            IntStream.range(0, layout.fieldTypes().size())
                .anyMatch(field -> layout.isOlderThanField(instance, field));
      }
    }

    @Override
    public void refused() {
      lacksAny = true;
    }
  }

  private Shapes() {}

  static String of(Object result) {
    Listing listing = new Listing();
    DroppedFields.forCachedResult(() -> Reach.walk(result, listing));
    Set<String> parts = listing.parts;
    if (listing.hasSkipped) {
      // What it has left out may be from another cached result, whose shape this node has seen.
      List.copyOf(parts).forEach(part -> parts.addAll(COMPANIONS.getOrDefault(part, Set.of())));
    }
    String shape = String.join("\n", parts);
    if (!OWN.contains(shape)) {
      noteOwn(shape);
    }
    noteDoubts(result, shape);
    return shape;
  }

  /** This node must have all the shape's classes. */
  private static void noteDoubts(Object result, String shape) {
    if (DoubtedResults.mayExist()) {
      for (String part : shape.lines().filter(line -> line.startsWith("o")).toList()) {
        if (Kinds.kindOf(typeIn(part)) instanceof Layout layout) {
          DoubtedResults.notePart(result, layout.javaClass());
        }
      }
    }
  }

  private static int typeIn(String part) {
    return Integer.parseInt(part.substring(1, part.indexOf(':')));
  }

  private static void noteOwn(String shape) {
    List<String> parts = shape.lines().toList();
    for (String part : parts) {
      COMPANIONS.computeIfAbsent(part, any -> ConcurrentHashMap.newKeySet()).addAll(parts);
    }
    if (OWN.size() >= MOST_KEPT) {
      OWN.clear();
    }
    OWN.add(shape);
  }

  private static boolean isProgramsOwn(String kindName) {
    return !kindName.startsWith("java.") && !kindName.startsWith("io.oneheap.");
  }

  /** The kind must be registered. */
  private static String fieldsOf(Kind kind) {
    return kind instanceof Layout layout
        ? Arrays.stream(layout.slots()).sorted().mapToObj(Integer::toString).collect(joining("."))
        : "";
  }

  /** Throws {@link UnshareableException} if this node lacks one of the classes. */
  static boolean fits(Cached<Object> entry, Object result) {
    String shape = entry.shape();
    if (shape == null) {
      return lacksNothing(entry, result);
    } else if (!shape.isEmpty() && !OWN.contains(shape)) {
      if (!shape.lines().allMatch(Shapes::isOwn)) {
        return false;
      }
      noteOwn(shape);
    }
    noteDoubts(result, shape);
    return true;
  }

  private static boolean isOwn(String part) {
    int type = typeIn(part);
    String members = part.substring(part.indexOf(':') + 1);
    if (part.startsWith("o")) {
      return fieldsOf(Kinds.kindOf(type)).equals(members);
    }
    return !(Kinds.valueKindOf(type) instanceof EnumKind constants)
        || constants.heapNames().containsValue(members);
  }

  /** An agent before 0.3.1 stores no shape, nor does the cache's map. So this reads the result. */
  private static boolean lacksNothing(Cached<Object> entry, Object result) {
    Handle handle = Shared.handleOf(entry);
    if (Shared.isSlotValue(result) || WHOLE.contains(handle)) {
      return true;
    }
    Inspection inspection = new Inspection();
    Reach.walkWhole(result, inspection);
    if (inspection.lacksAny || inspection.hasSkipped) {
      return false;
    }
    noteOwn(String.join("\n", inspection.parts)); // It may become a part of another result.
    WHOLE.add(handle);
    return true;
  }
}
