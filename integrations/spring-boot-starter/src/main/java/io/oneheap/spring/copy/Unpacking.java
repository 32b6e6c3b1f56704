package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;
import static java.util.Objects.requireNonNull;

import io.oneheap.UnshareableException;
import io.oneheap.spring.copy.Watch.Seen;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds a graph from its tokens. */
final class Unpacking {
  private static final String IN_A_CYCLE =
      "It is in a cycle with a record, an array, or a sorted or read-only collection. Use a plain"
          + " class or an ArrayList there.";

  private final Shapes shapes;
  private final UnknownFields unknown;
  private final Iterator<@Nullable Object> tokens;

  /** By number. Null while an object that is made from its parts still waits for them. */
  private final List<@Nullable Object> objects = new ArrayList<>();

  private final BitSet finished = new BitSet();
  private final List<Built> built = new ArrayList<>();

  /** The tokens that stand for themselves: shared objects and values. */
  private final Set<Object> leaves = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Set once some part has referred to an object that was not finished. */
  private boolean cyclic;

  /** Sets and maps that may have hashed a key while it was not finished. */
  private final List<Built> doubtful = new ArrayList<>();

  private final Object root;

  /** An object, and the parts that it was given. */
  record Built(Object object, Shape shape, List<@Nullable Object> parts) {}

  Unpacking(Shapes shapes, @Nullable Object[] tokens, UnknownFields unknown) {
    this.shapes = shapes;
    this.unknown = unknown;
    this.tokens = Arrays.asList(tokens).iterator();
    root = cast(value());
    doubtful.forEach(each -> requireNonNull(each.shape.refill()).accept(each.object, each.parts));
  }

  Object root() {
    return root;
  }

  List<Built> built() {
    return built;
  }

  /** Walks the finished graph, since a record's constructor may keep other objects than it got. */
  Watch watch() {
    IdentityHashMap<Object, Shape> known = new IdentityHashMap<>();
    built.forEach(each -> known.put(each.object, each.shape));
    Set<Object> passed = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Seen> seen = new ArrayList<>();
    Deque<Object> left = new ArrayDeque<>(List.of(root));
    boolean opened = false;
    for (Object object = left.poll(); object != null; object = left.poll()) {
      if (leaves.contains(object) || !passed.add(object)) {
        continue;
      }
      Shape shape = known.get(object);
      if (shape == null) {
        if (!opened) {
          opened = true;
          addContentsOfLeaves();
        }
        shape = shapes.toWatch(object);
      }
      if (shape != null) {
        Seen next = new Seen(object, shape);
        seen.add(next);
        for (Object part : next.parts) {
          if (part != null && !Watch.isPlain(part)) {
            left.add(part);
          }
        }
      }
    }
    return new Watch(root, seen);
  }

  /** A constructor's copy of a shared collection holds shared objects. */
  private void addContentsOfLeaves() {
    for (Object leaf : leaves.toArray()) {
      if (Containers.isContainer(leaf)) {
        Collections.addAll(leaves, Containers.contents(leaf));
      }
    }
  }

  private @Nullable Object value() {
    Object token = tokens.next();
    if (token instanceof Character mark) {
      return switch (mark) {
        case Copier.OBJECT -> object(cast(tokens.next()), cast(tokens.next()));
        case Copier.AGAIN -> again(cast(tokens.next()));
        default -> tokens.next();
      };
    } else if (token != null && !Watch.isPlain(token)) {
      leaves.add(token);
    }
    return token;
  }

  private Object object(String name, Integer count) {
    try {
      Shape shape = shapes.named(name);
      int number = objects.size();
      Object blank = shape.blank().apply(count);
      objects.add(blank);
      List<@Nullable Object> parts = new ArrayList<>();
      while (parts.size() < count) {
        parts.add(value());
      }
      Fields fields = shape.fields();
      List<@Nullable Object> lacking = fields == null ? List.of() : fields.removeUnknown(parts);
      Built made = new Built(build(shape, blank, parts), shape, parts);
      objects.set(number, made.object);
      finished.set(number);
      built.add(made);
      unknown.keep(made.object, lacking);
      if (fields != null && !lacking.isEmpty()) {
        fields.keepUnknown(made.object, lacking);
      }
      if (cyclic && shape.refill() != null && Containers.isKeyed(made.object)) {
        doubtful.add(made);
      }
      return made.object;
    } catch (IllegalArgumentException e) {
      UnshareableException refusal =
          new UnshareableException("Cannot rebuild a copied " + name + ". " + e.getMessage());
      refusal.initCause(e);
      throw refusal;
    }
  }

  private Object build(Shape shape, @Nullable Object blank, List<@Nullable Object> parts) {
    try {
      return shape.builder().apply(blank, parts);
    } catch (NullPointerException e) {
      if (!cyclic) {
        throw e;
      } else if (!Containers.isKeyed(blank)) {
        throw new IllegalArgumentException(IN_A_CYCLE, e);
      }
      return cast(blank); // A key's hash read a field that is not yet set. It is filled again.
    }
  }

  private Object again(Integer number) {
    Object object = objects.get(number);
    if (object == null) {
      throw new IllegalArgumentException(IN_A_CYCLE);
    }
    cyclic |= !finished.get(number);
    return object;
  }
}
