package io.oneheap.spring.copy;

import static io.oneheap.spring.copy.Shape.cast;

import io.oneheap.UnshareableException;
import io.oneheap.spring.copy.Watch.Seen;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a graph of objects into tokens that the heap can hold, and back. Whatever in the graph can
 * be shared is its own token, so it keeps its identity and the heap tracks it. Thread-safe.
 *
 * <pre>
 * value = OBJECT class-name count value...  | AGAIN object-number | CHARACTER char | other token
 * </pre>
 */
public final class Copier {
  private static final char OBJECT = 'o';
  private static final char AGAIN = 'a';
  private static final char CHARACTER = 'c';
  private static final String SPRING = "org.springframework";

  private final Shapes shapes;

  /** The tokens of a graph, and a watch on the graph as it was packed. */
  @SuppressWarnings("ArrayRecordComponent") // The heap stores the array as it is.
  public record Packed(@Nullable Object[] tokens, Watch watch) {}

  /** Copies classes of Spring, of Jakarta EE and of these packages. */
  public Copier(Collection<String> packages, ClassLoader loader) {
    shapes =
        new Shapes(Stream.concat(Stream.of(SPRING, "jakarta"), packages.stream()).toList(), loader);
  }

  /**
   * Takes {@code root} apart.
   *
   * @param share shares an object, or returns false
   * @throws UnshareableException if some object can be neither shared nor copied
   */
  public Packed pack(Object root, Predicate<Object> share) {
    Packing packing = new Packing(share);
    packing.addObject(root, root.getClass().getTypeName());
    @Nullable Object[] tokens = packing.tokens.toArray();
    unpack(tokens); // What another node could not read fails here, in the request that stores it.
    return new Packed(tokens, new Watch(root, packing.objects));
  }

  /** Builds the graph that {@link #pack} was given. */
  public Watch unpack(@Nullable Object[] tokens) {
    Unpacking unpacking = new Unpacking(Arrays.asList(tokens).iterator());
    Object root = cast(unpacking.value());
    return new Watch(
        root,
        unpacking.objects.stream()
            .<Object>map(Shape::cast)
            .map(object -> new Seen(object, shapes.of(object.getClass())))
            .toList());
  }

  private final class Packing {
    final List<@Nullable Object> tokens = new ArrayList<>();
    final List<Seen> objects = new ArrayList<>();
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
    private final Predicate<Object> share;

    Packing(Predicate<Object> share) {
      this.share = share;
    }

    void addObject(Object object, String owner) {
      String name = object.getClass().getTypeName();
      Shape shape;
      try {
        shape = shapes.of(object.getClass());
      } catch (IllegalArgumentException e) {
        String place = objects.isEmpty() ? "" : " in a " + owner;
        throw new UnshareableException("Cannot copy the " + name + place + ". " + e.getMessage());
      }
      Seen seen = new Seen(object, shape);
      numbers.put(object, objects.size());
      objects.add(seen);
      Collections.addAll(tokens, OBJECT, shape.type().getTypeName(), seen.parts.length);
      for (Object part : seen.parts) {
        if (part instanceof Character) {
          Collections.addAll(tokens, CHARACTER, part);
        } else if (numbers.containsKey(part)) {
          Collections.addAll(tokens, AGAIN, numbers.get(part));
        } else if (part == null || Watch.isPlain(part) || (mayShare(part) && share.test(part))) {
          tokens.add(part);
        } else {
          addObject(part, name);
        }
      }
    }

    /** A library may hand its own arrays to the JDK, which a shared array does not always allow. */
    private static boolean mayShare(Object part) {
      return !part.getClass().isArray() && !part.getClass().getName().startsWith(SPRING);
    }
  }

  private final class Unpacking {
    final List<@Nullable Object> objects = new ArrayList<>();
    private final Iterator<@Nullable Object> tokens;

    Unpacking(Iterator<@Nullable Object> tokens) {
      this.tokens = tokens;
    }

    @Nullable Object value() {
      Object token = tokens.next();
      if (!(token instanceof Character mark)) {
        return token;
      }
      return switch (mark) {
        case OBJECT -> object(cast(tokens.next()), cast(tokens.next()));
        case AGAIN -> again(cast(tokens.next()));
        default -> tokens.next();
      };
    }

    private Object object(String name, Integer count) {
      try {
        Shape shape = shapes.named(name);
        int number = objects.size();
        objects.add(shape.blank().get());
        List<@Nullable Object> parts = new ArrayList<>();
        while (parts.size() < count) {
          parts.add(value());
        }
        Object object = shape.builder().apply(objects.get(number), parts);
        objects.set(number, object);
        return object;
      } catch (IllegalArgumentException e) {
        UnshareableException refusal =
            new UnshareableException("Cannot rebuild a copied " + name + ". " + e.getMessage());
        refusal.initCause(e);
        throw refusal;
      }
    }

    private Object again(Integer number) {
      Object object = objects.get(number);
      if (object == null) {
        throw new IllegalArgumentException(
            "It is in a cycle with a record, an array, or a sorted or read-only collection.");
      }
      return object;
    }
  }
}
